# Low-power listening and TSCH on the board

## The problem
Neither peer can run on [the board](../benchmarks/radio.md#the-board) as it was built. `lpl` fills its strobes with tones, which the board refuses. `tsch` acknowledges from the mote's code, 2 ms after the sender has stopped
listening. With 100 motes it sealed nothing in 3 hours, and spent 12,600 mJ an hour, nearly all on scanning. A comparison with those would say nothing about either design.

So both were ported to timed orders, as `lpl-timed` and `tsch-timed` in `rivals/timed/`. Each keeps its original's queues, schedule and constants. The orders needed nothing new.
The originals stay, since the figures on the `cc2420` are theirs.

| | the original | the port |
| --- | --- | --- |
| `lpl`: a call | tones and copies by turns, until the callee answers | wake-up frames over the same doubt, and then one copy. The radio's acknowledgement carries the callee's phase |
| `lpl`: a turn | at once, in two or three copies | 15 ms later, in one copy that the radio acknowledges. A train is announced first, so that the listener knows when it ends |
| `tsch`: an acknowledgement | has a pending bit, a time correction and a count, and is signed | is given before the sender is known. It says only whether the mote is active, and is not signed |
| `tsch`: an answer | is announced by that bit | is listened for once, in the slot after a burst |
| `tsch`: a keep-alive | is answered by the acknowledgement | is answered by another in the next slot |
| both: the crystal | its rate is learned | it is also corrected by the thermometer |

## The figures
The reference basins on rough ground, **300 motes**, 12 hours, start-up included, compiled, at commit 917bf8c. Energy is in mJ a mote-hour, for seeds 1 to 3.

| | radio | mean mote | busiest 1% | its median | sealed in 90 minutes | most frames in an hour |
| --- | --- | --- | --- | --: | --- | --: |
| `lpl` | cc2420 | 202, 205, 198 | 262, 271, 255 | 262 | all | 841 |
| `lpl-timed` | board | 192, 194, 191 | 239, 261, 241 | **241** | all | 830 |
| `tsch` | cc2420 | 192, 215, 199 | 234, 243, 232 | 234 | all, but 99.88% on seed 2 | 1,516 |
| `tsch-timed` | board | 205, 226, 219 | 236, 258, 259 | **258** | all | 1,201 |

`frostline check` is clean on all but `tsch` on seed 1, which passes the 1,500 frames. So neither port is crippled: each is within about a tenth of its original on the easier radio.
Low-power listening even gains. A mote that hears a wake-up frame sleeps until the call, and one for another costs it under a millisecond, where it used to listen through a tone.
TSCH pays about 8 more for keep-alives, and up to 10 more in its standby cell, whose purpose now includes the frames received there.

```sh
.venv/bin/python -m benchmarks.energy FOLDER --board --link-layer lpl-timed --link-layer tsch-timed --hours 12 --motes 300
```

At 3,000 motes, under the tree round of release 0.3.0, these are the first 30 hours on rough ground, as the median and range of three sites. A shorter run costs the busiest motes more, since they have had less time to take turns.

| link layer | busiest 1%, mJ an hour |
| --- | --: |
| `csl` | 134 (131 to 140) |
| low-power listening, as in ContikiMAC | 296 (287 to 302) |
| TSCH, as in Orchestra | 340 (308 to 387) |
| always on, by arithmetic | 203,000 |

    python -m benchmarks.energy runs/peers --board --hours 30

The two peers were not tuned for this radio, and both sent more than 1,500 frames an hour.

## Variants
300 motes, 6 hours, seed 1, one run each, while a woken radio still slept again after 0.33 ms of quiet. Differences of this size mean little.

| | mean | busiest 1% |
| --- | --: | --: |
| **`lpl-timed`, 15 ms between turns** | 225 | 305 |
| 55 ms, which outlasts an erase | 225 | 299 |
| **`tsch-timed`, a burst takes every slot** | 240 | 284 |
| every second slot | 246 | 300 |

A wrong guess: that slots of 10 ms would be too short. A long frame, its acknowledgement, the processor and waking take nine tenths of one, so two writes to flash can lose the next. But a burst survives two losses.

## What was not done
- No setting was tuned anew for the board, and neither port was run on harsh ground or through a torture. A test holds each to three reboots and two jumps of a clock.
- An `lpl-timed` call to a neighbour whose phase is unknown lasts a whole period. The original's ended with the answer, after half a period on average.
- A `tsch-timed` mote that scans hears only beacons and keep-alives for itself, since the radio drops frames for others. The original overheard any.
