# One drone protocol

## The problem
There were two. `frostline fly` paid visits in radio frames, and every scenario's flight took one whole answer and then gave a briefing. So the tortures tested a protocol that could not fly, and each rule about
clocks and rosters was written twice. The whole answer was also built in a mote's RAM, and at k = 800 is twice as large as that RAM.

## Options
| | verdict |
| --- | --- |
| Make every flight a thrifty one, which stops at a quorum | No. The checker needs all that every mote holds |
| Take everything with `Fetch`, one round at a time | No. It takes at least one request for each round held, and on many hosts each is a round trip |
| Add a paged `Sweep`, and keep the rest of the visit | Chosen. A mote of the calm season takes 23 requests at hour 50 |
| A thread for each visit, on processes and hosts | No. A visit written as a generator of frames runs unchanged on one radio, in the simulator, and 512 at a time over sockets |

## What it costs
The calm season in the compiled simulator, 3,000 motes, on a machine that was busy with other work. `python -m benchmarks.visits` measures it.

| flight | processor time | bursts | bytes | steps of 512 motes |
| --- | --: | --: | --: | --: |
| whole answers, hour 49.9 (commit 2a6be16) | 11.5 s | | | |
| visits, hour 49.9 | 35.6 s | 69,546 | 353 MB | 145 |
| visits, hour 61.9 | 52.8 s | 81,547 | 434 MB | 169 |

So a testbed's flight costs three times what it did. Every frame is now tagged and checked, and each visit scrubs the flash and writes the time to it. It was not measured on 3,000 processes.

A thrifty flight pays for one more exchange with each mote, and two if it fetched anything. [results.md](../docs/results.md#the-drone) has the figures.

## What became simpler
- A visit used to end after 20 minutes, and the time could be set only once, lest a late frame turn a clock back. Now the drone tells the time *of the hail*, which stays true, so both rules have gone.
- Stand-ins used to work the roster out again from who had answered each roll call. Now an answer's file has the horizon that the drone found, and the flight's folder has the drone's record.
- A mote's standing is asked for twice, by two kinds of request. With one kind, the first reply could be replayed as the second, and hide damage that was found in between.

## Wrong guesses
- Hails first took their nonces from the testbed's seeded randomness. A destroyed mote then used up a draw, and a torture's replay differed from its run in the next flight's nonce. They come from the system now, and no file depends on them.
