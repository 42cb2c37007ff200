# The tortures of release 0.6.0

The release owed 100 seeds of each torture on its last source. **That was missed.** A seed takes about a minute of a busy core, so 900 take 15 core-hours. The last sources had about 30 seeds of each.
No seed lost a sealed reading or changed a payload. They found four new bugs, of which two are mended, and one gap in the checker.

## What the older tortures never reached
A probe counted what the motes did in the first hours of five seeds. The tortures play light traffic on the ideal radio.

| | in those five seeds | in `--aimed --rounds` |
| --- | --- | --- |
| lean shares | 13 of 247 rounds | 2 of 7 and 2 of 11 rounds of a quiet seed and a flicker seed |
| scouts | 30 sent | 326 in three hours of a flicker seed |
| quiet rounds | none, since they need a radio that sleeps | 5 of 7 rounds of a quiet seed |
| rounds that a source starts, or that a load hurries | none | 40 of 42 rounds of an urgent seed were hurried |
| a survey whose frames limit its pages | none | every fourth seed |

So `--aimed --rounds` was added. It plays the board, and times each fault by a frame of such a round. Most faults hit that frame's sender or those that heard it. Older seeds keep their scenarios.
Its busy seeds have 160 motes, the fewest tried whose leader would choose lean shares at 3,000 readings an hour. Every hundredth has 1,200 motes, so that rounds may overlap. That takes 11 minutes, and only seed 100 was played, which passed.

## What was played
Each cell gives the seeds that counted, and those of them that failed. Seeds were played in order, and every one that was begun was finished.

| kind | first seed | 0848abbe, from the first | c2649e86, from the twelfth |
| --- | --: | --: | --: |
| plain | 39001 | 9, 0 | 15, 1 |
| `--gateways` | 37001 | 10, 0 | 14, 0 |
| `--changes` | 38001 | 9, 1 | 15, 0 |
| `--aimed` | 32001 | 10, 1 | 16, 0 |
| `--aimed --upkeep` | 34001 | 10, 0 | 15, 0 |
| `--aimed --clocks` | 35001 | 10, 0 | 15, 0 |
| `--aimed --wear` | 33001 | 10, 1 | 16, 2 |
| `--aimed --backlog` | 31001 | 10, 1 | 16, 0 |
| `--aimed --rounds` | 36001 | 10, 0 | 15, 0 |

c2649e86 has the last change to the mote, but for a guard against a record of under three bytes. On the same mote, 0e840b91 then played 15 more seeds of each kind, from 51001, 52001 and so on to 59001 in the table's order. Only `--rounds` 59008 and 59012 failed.
Before all those, 57 seeds were played on 3d242448 and just after it, 22 of them with `--rounds`, and four failed.
Of the smaller tortures, c2649e86 passed 40 of 500 tiny surveys, 6 of 60 aimed overflights, 6 of 30 storms on relays, and 2 of 6 on fading links. None was played with `--branches`.
The storms must run on the source. On the compiled build their spies are never called, and every seal is reported as false.

`--gateways` and `--changes` were played without `--aimed`. With it, their outages and changes all fall at hour 0, since an aimed seed has no hour of healing. `--aimed --rounds` has one.

## Every seed that failed
| seed | promise | cause |
| --- | --- | --- |
| rounds 4, 20, 59008 and 59012 | 7 | [S70](bugs/s70-fetched-readings-seal-late.md), which was open then. Every late reading had been fetched |
| rounds 12 | a lone mote refills | [S71](bugs/s71-no-refill-at-the-highest-rates.md). Mended, and the seed passes |
| changes 38004, backlog 31005 | 1 | [S73](bugs/s73-a-flipped-bit-hides-a-late-seal.md). Mended, and both keep that promise |
| backlog 31005 | a lone mote refills | Most likely S4. The source copied five pages, and its own readings filled its flash six hours later. The erasure was not traced |
| clocks 25007, aimed 32008, wear 33003 and 33018 | 7 | S8: half of the motes were silent or had lost their flash |
| plain 39025 | a lone mote refills | S74, which is open (below) |
| wear 33026 | 4, and the archive | A clock's setting that no flash took (below) |

### A refill that gave up
Mote 24 lost two blocks and rebooted. It could not trust its count of frames, so it took its budget as spent for 65 minutes. A refill has six tries in vain, twenty minutes apart, which outlasts that.
But its neighbours had been damaged too, and each piece of news of their refills began another try. All six were gone after 47 minutes, and none had sent a request.
A try that could not ask should not count. That was found too late to change the mote, so it is S74, with a test in `tests/mote/test_refill_frames.py`.

### A setting that no flash took
Mote 24's flash failed every read from hour 6 to hour 12.2, so the mote wrote nothing. Its clock fell 57 minutes behind. The drone set it at hour 9.8, in RAM only, and the mote restarted at 11.2.
A reading of hour 13.38 was therefore stamped 12.43, with no mark. After the next visit the archive has it as in doubt, between hours 9.80 and 14.05, which is true.

The checker allows for a setting that is lost in this way if the fault is `unwritable`, but not if it is `unreadable`. The promise names only wipes and rollbacks. Both are unchanged, so **this seed still fails.**
It is the open bug M62, and that seed is its test. Once the flash can be read again, it looks just like one that was never set. So a mend would need the host to remember that it had failed. None was tried.
