# A visit that ends by itself

## The problem, and how we knew
At commit 5b7ad6f a mote kept a visit's challenge until the next visit, and its replies to the drone were outside the frame budget. An hour after the landing, 2,000 replays of one recorded request made a mote send 42,000 frames in 22 minutes.
That needs no key. Calls, which have no MAC, and openings, which have no challenge, could be replayed too, for a frame each.

## Requests
The options were weighed on paper, except where a test is named.

| option | verdict |
| --- | --- |
| end the visit after some idle minutes | Replays within that time are answered, and keep it from being idle |
| a fixed life from the opening | Replays are answered until it ends. A slow link, or a paused drone, must begin again |
| a rising serial number | No replay is answered. But whoever jams the drone's sixteen tries can play them at any later time |
| a serial number and an idle time | Those sixteen frames then prolong the visit sixteen times. The tests of a paused drone, which pause for an hour, would also fail |
| **a rising stamp of the time until which the request is valid** | Chosen. One field of three bytes makes a request both new and recent, and the mote needs no timer |

**A wrong guess.** The mote at first let any request be half an hour late, since testbeds run time hundreds of times too fast. A hunt played sixteen recorded tries 29 minutes after the drone had left, and drew 944 uncounted frames.
The drone now says how long each request is valid, which is five seconds on a real flight, and the mote has no constant for it.

## Calls and openings
Neither can prove that it is fresh, and the real drone must always get an answer.

| option | verdict |
| --- | --- |
| a counter or a time in the opening | A drone with a wrong clock, or an old archive, would lock itself out of every mote |
| remember old nonces | A recording of more flights than the mote remembers defeats it |
| an allowance outside the budget | Each boot would renew it |
| **count the replies in the budget, and take them off once a request follows** | Chosen. The budget is already on flash, and the mesh already left 20 of its frames unused |

A token bucket keeps such replies to a fifth of the budget, and calls may not take the last ten. Otherwise the drone's own calls could use up what its opening needs.

**What failed.** A boot counted up to 64 reserved frames as sent, which could put a busy relay over 1,500 and so keep it from answering. A mote now reserves no more than it has left.
The flash fuzzer then found a nonsense count with the same effect. A count over 1,500 is now taken as unknown, like a damaged one.

A hunt then hid a mote from the drone altogether, by replaying one old opening every five seconds: none of 720 visits succeeded. An opening's nonce now begins with the drone's time, and the last ten frames are kept
for a nonce that is greater than any before. A drone with a wrong clock loses only that preference.

**A wrong mend.** In aimed torture seed 278, sixteen motes whose clocks stood still did not answer the drone, since their budgets showed about 1,510 frames. That was taken for an overdraft by the link layer, and a new opening was
let past the cap. Two reviews then drew up to 3,843 frames in an hour, since each boot takes a jammed opening for new. A trace showed that the excess was no frames at all, but listening time, which is charged as frames.
The cap is back, and that time now waits as a debt until the budget has room.

**What is left.** A replayed opening that was answered broke off a visit in progress, until [M40](bugs/m40-openings.md). A mote whose budget is spent answers only ten calls, until some of it comes back.
