# A link layer that a real board can run

[docs/design.md](../docs/design.md#how-the-radio-sleeps) describes what was built. Energy is in mJ a mote-hour, start-up included. "The busiest" are the busiest 1%.

## The problem
[`rendezvous`](rendezvous.md) spends 124 on the cc2420, but its protocol runs within the radio's turnaround of 192 µs. With replies 1 ms late nothing sealed, and no board that runs Python is that quick.
With about all of [the board's effects](../benchmarks/radio.md#the-board) patched in, 3,000 motes spent 484 and sealed 2% in time. The aim was one link layer for both radios, with at most 250 on the board and 135 on the cc2420.

## The design
| choice | in place of | why |
| --- | --- | --- |
| every step is an appointment, 1/64 s after the last, with the radio off between | staying on while the processor works | 2 ms of listening costs as much as four samples. With the radio off, [14 ms cost nothing](cliffs.md) |
| all on channel 0, until [links learnt their channels](channels.md) | a channel for each receiver | links differ by channel, and one estimate cannot serve several. With 3 dB between channels `rendezvous` spent 334, and 144 on one channel |
| each pair keeps time | one time for the mesh | [it is cheaper](keeping-time.md), and needs no round to succeed |
| the radio's own acknowledgement, and the reply as a new call | the reply in the acknowledgement | the radio must have an acknowledgement's bytes before the call comes |
| parts that share a `Station` | one object of 98 methods over nine levels of inheritance | each can be tested alone, in `tests/mote/csl/` |

## The figures
3,000 motes on the rough reference basins, for 50 hours, as the median of seeds 1 to 3. `git show a1ef43ab:docs/results.md` has each run, harsh ground and the peers.

| | commit | the busiest | aim | rounds | a round takes | frames that the mean mote sends an hour |
| --- | --- | --: | --: | --- | --: | --: |
| `csl` on the board | fcfafedc | **126** | 250 | 72 to 76 | 7.1 min | 158 |
| `csl` on the cc2420 | 055af68e | **168** | 135 | 75 to 104 | 7.7 min | 197 |
| `rendezvous` on the cc2420 | 055af68e | 124 | | 75 to 77 | 5.9 min | 119 |

### The roofline
A mote must sample every 8 s for the drone, which is 450 × 30.6 µJ an hour. Each frame takes 32 µs a byte, for its payload and 17 bytes more, at 52.2 mW to send and 56.4 mW to receive.
No link layer can carry the same frames for less than the sum of those, which is the *floor*. Each column is the median seed's busiest 1%.

| | `csl`, board | `csl`, cc2420 | `rendezvous`, cc2420 |
| --- | --: | --: | --: |
| the drone's samples | 13.8 | 13.8 | 13.8 |
| air time of the frames sent and received | 56.7 | 79.2 | 57.6 |
| **the floor** | **70.5** | **93.0** | **71.4** |
| further samples | 35.7 | 47.9 | 34.0 |
| waking, guards, turnarounds, and listening for frames that were lost | 19.8 | 27.4 | 18.5 |
| **measured** | **126.0** | **168.3** | **123.9** |
| times the floor | 1.8 | 1.8 | 1.7 |

The frames include acknowledgements, retransmissions and all that the round sends, so a round that sent less would lower the floor too.
Two thirds of what lies above it are samples. A mote takes them at up to four a second through the whole of a round, whether or not any of its own peers has anything to send.

### Why the cc2420 misses its aim
It is 33 over. **Today's round sets most of the cost, but it is not the only cause,** since `rendezvous` meets the aim under the same round.

- **The round's traffic and its samples are 141 of the 168:** the floor, and the further samples. With those as they are, even a link layer that had no other cost would miss 135.
- **The link layer makes both larger.** The mean mote sends two thirds more frames than with `rendezvous`, whose replies served as acknowledgements. A round takes 30% longer.
- **A mesh can stay in a dear mode for good.** In seed 1, rounds came every 24 minutes from hour 23 to the end, with no fault. That is the pace of [the mode for fading links](tree-round.md),
  which a few detours set off for the whole mesh. The mean mote went from about 100 to 145, and the busiest, who had spent 157 over the first 20 hours, ended at 198.
- **Rounds cannot simply come less often.** With the period held at 57 minutes, relays ran out of frames, and further rounds followed for what they had turned away. Over 20 hours there were still 29 to 31 rounds.
  The busiest spent 171, 192 and 169 in place of 157, 171 and 150, and two seeds sealed late.
- **The later mends show no gain here.** At fcfafedc the first 30 hours of seeds 2 and 3 cost 171 and 174, against 170 and 147 before. Those two runs were not finished or checked.

The board is the cheaper radio here. The likely reason is that its loss comes in bursts, so a call that arrives is mostly acknowledged too, where on the cc2420 each frame has its own draw. That has not been isolated.

**On harsh ground** the same costs break promise 7. On the cc2420 there were three rounds an hour, of 12 to 14 minutes each, and the mean mote spent 93 to 105 on sampling in them. On the board there were 2.1 to 2.5, of 8 minutes.
In all three late runs some mote spent its whole frame budget. What began the trouble in each has not been traced.

## What each part gains by itself
`python -m benchmarks.csl_parts --motes 3000` takes one part out at a time. These runs are on the board, on rough ground, at commit 055af68e. Each cell has seeds 1, 2 and 3.

| 3,000 motes, 10 hours, without | the busiest | mean mote | sealed in 90 minutes, % | so the part |
| --- | --: | --: | --: | --- |
| nothing | 151, 163, 151 | 90, 95, 92 | 100 | |
| samples for a reply, which then waits for a usual one | 347, 374, 347 | 223, 247, 236 | 98.3, 99.4, 99.7 | saves 56% |
| compensation for temperature; the filter is then the cc2420's | 214, 228, 225 | 141, 148, 146 | 100 | saves 33% |
| follow-up samples | 149, 166, 175 | 91, 99, 108 | 100, 100, 95.3 | keeps one seed in time |
| calls with no wake-up frames, where the guard is small | 156, 170, 157 | 95, 100, 96 | 100 | saves 4% |
| shared trains | 158, 166, 158 | 98, 101, 97 | 100 | saves 4% |
| the second sample for a reply | 163, 155, 151 | 99, 91, 93 | 100 | shows no gain |
| keep-alives on idle links | 156, 154, 153 | 91, 92, 94 | 100 | shows no gain |

The seeds differ by more than 4%, but both of those savings show in every seed.

| 300 motes, in [the trial](keeping-time.md#the-figures) | without | the busiest, with it | without it | sealed in 90 minutes, %, with it | without it |
| --- | --- | --: | --: | --: | --: |
| fair, 10 hours | guards from the filter; they are then as wide as crystals can drift | 73, 73, 80 | 585, 514, 530 | 100 | 99.9, 99.3, 99.4 |
| blackout | the neighbours' clocks in the hint | 98, 85, 88 | 373, 391, 427 | 100 | 99.7, 100, 98.0 |
| reboots | the same | 164, 160, 175 | 737, 730, 736 | 100, 100, 93.1 | 70.1, 74.9, 73.8 |
| partition-10 | partial sweeps | 151, 129, 146 | 121, 178, 124 | 88.6, 87.3, 88.7 | 89.0, 87.3, 88.7 |

So three parts show no gain in these trials: the second sample for a reply, idle keep-alives, and partial sweeps. The last two are for trouble that these trials may lack: a link that is needed after a day unused, and a neighbour whose clock is lost.
Each should show its worth there, or be deleted.

## What it took
These are of commits on the way, mostly one run each, and cannot be compared with the tables above.

| what was seen | what was done | what it gave |
| --- | --- | --- |
| The first run cost the busiest 109, at 300 motes on the board | The clock filter was fitted so that two standard deviations hold 95% of its errors | 78, at 200 motes for 8 hours. On the cc2420 it was 110, where `rendezvous` spent 92 |
| The sun made guards of about 450 ticks | The link clock is compensated for temperature | 77 ticks on the board. The cc2420 has no thermometer, and needs 116 |
| One set of the filter's parameters for both radios needed 123 ticks on the cc2420 and 166 on the board | A set for each, chosen by whether the radio tells a temperature | the figures of the row above |
| At 3,000 motes on the board, a round failed at sunrise in both seeds. Over 10 hours the busiest spent 174 and 195, and on the cc2420 189 and 198 | Guards allow for a thermometer's steps of a degree, and follow-up samples were added | 151 and 163 on the board, with the mends that followed, and every reading in time |
| An island spent 144 on searching | A mote that is cut off searches for a fifth as long as one that is connected | 72 |
| The tables were 9.7 KB over the 64 KB | A train that is being received lies in the room that open codewords leave | they fit |
| Links that a neighbour had not reported looked as if they had fallen | Acknowledgements report the link | not measured by itself |

The following were measured with 64 motes on the cc2420, at a loss of 10%, after commit 055af68e.

| what was seen | what was done | what it gave |
| --- | --- | --- |
| After a blackout of 4 hours all motes called at once, with windows of 330 ms. They collided, emptied their token buckets and swept | A try with a guard of over 20 ms first waits at random, for up to two minutes | by itself, no sweep in place of 10 on one seed, and 0 to 2 on five others |
| 54 links were still out of step 90 minutes after a partition of 4 hours healed | The bucket holds a sweep's price, and is filled only on evidence that neighbours are back. The mote then calls them within 3 minutes | together, 6 links at most in six seeds |
| A mote that was cut off for a day spent 77, where 38 is usual | A lost neighbour is called only when the bucket can pay for a useful guard | by itself, 68 |
| Two halves that one link joined never met again after a jump, and nothing sealed | A mote that is cut off also sweeps for a neighbour that it lost before the jump | they meet in all six seeds |
| A Join's last tries came after its parent had stopped waiting | The parent waits 6 s more | by itself, in 14 seeds of 12 hours, 1 mote left out of a round in place of 5, at the same energy |
| After hundreds of jumps a filter's rate was over 80 ppm wrong, so it refused every stamp. Its mote spent 223 for hours | A stamp is judged against the drift of crystals plus the filter's own rate | under 200 |
| A sweep missed a neighbour that lost one beacon | A mote that a sweep has woken listens for the next two | by arithmetic, 10% are missed in place of 19% |

## What did not work
- **Counting lost calls against a link.** A call also fails by its aim or by a collision, so a link that delivered 95% read as 90%. That was deleted.
- **Head starts and back-off** for callers that collide at a standby sample. The next sample is 7.5 s away, and they met there again. Follow-up samples cured it.
- **Metering all wake-up frames as one purpose.** That hid a sweep's 390 mJ from the tests that limit the cost of discovery ([replaced tests](replaced-tests/README.md#when-csl-met-the-whole-suite)).

A review found five defects, and all were mended. A replay kept a radio on for 105 s. Jamming with a reboot passed the limit on the radio's time. A mote could go for 15 s without listening for the drone.
Sequence numbers were used again. And some keep-alives never began.

## What is left
- The aim on the cc2420, and sealing in time on harsh ground. The largest saving in sight is a round in which a mote samples only while its own peers have work for it.
- The round still asks which kind of link layer it has, in about 40 lines. No lint rule forbids that yet.
- The heap and the processor's time have not been measured with `csl` ([small boards](../docs/porting.md#the-whole-mote-under-micropython)).
- It has run on no hardware. Six daemons on [emulated co-processors](coprocessor.md#measured) slept for 99.90% to 99.97% of the time.
