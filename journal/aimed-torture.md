# A torture that aims, and a monitor

## The problem
A thousand seeds of the first torture passed on commit d994524, and fifteen seasons made by hand broke it (`tests/audit/cases.py`). Those seeds draw
small, independent faults. The checker had blind spots too: it saw the motes only at flights, any skew excused any error of time, 40 absent motes
excused any count of holders, and it never opened an archive. [checks/checker.md](../checks/checker.md) has the rules as they now are.

## Does it find the old breaches?
The mote and drone of d994524 were played under the new checker and monitor. They have no `retire` or `briefs`, so those were left out, and
their window is always 48 hours. Each row is a version of the draw, and gives the first seed that showed each kind of breach.

| draw | seeds played | a reading is misdated | blank flash passes for new | a rejoined mote vouches |
| --- | --- | --- | --- | --- |
| blows timed by roll calls and by each other; every season 58 hours or more | 139 | 29 | 14 | none |
| more blows on the motes that an earlier one spared; seasons as short as they are drawn | 450 | 17 | 25 | none |
| two seeds in five hit the two sides by turns | 296 | 17 | 17 | none |
| both sides most often a quorum (commit bcfd22d) | 186 | **9**, **78** | **24** | **91** |

In the last row, 14 of the 186 seeds misdated a reading or lost a sealed one. In seed 9 the source's own clock had jumped, by far less than the error; seed 78 is the first in which it had never been touched.
Seeds 9, 24 and 91 were shrunk. Seed 24 came down to a crash, a zeroed clock and a wipe of the same motes. Seed 91 came down to two faults: 47 of 120 motes frozen across one roll call
and up to the next, and the other 73 then rolled back to just before the first. In the other rows the kind was read from the seed's faults.
The present draw has since gained longer creeps and jumps that are undone, and was not played on the old code again.

No draw has any of the fifteen seasons in it, but **the draw was changed three times because the rejoin breach had not appeared**, and the seasons had been read by then.
So the last column shows that the ingredients suffice, and not that they would have been chosen blind. What was lacking was general. Independent blows, even on the same motes,
seldom line up with two roll calls in a row; going from roll call to roll call does that by construction. And a side that is just short of a quorum cannot vouch for anything, so sizes
have to be drawn against the protocol's thresholds and not as shares of the basin.

The monitor catches `check-excuses` on the old mote at hour 51.6, between its flights of hours 48 and 60. The codewords were still on flash, and the motes had only
dropped them from their tables. That is why the monitor reads both.

## What it found in the new code
| seeds | breach | cause |
| --- | --- | --- |
| about 1 in 4 | promise 1, with a roster of about 50 | Row 0 of the outer code was (1, 0, 0, …), so the motes due it held codewords with no weight on most readings. The old code had this too. Mended |
| 3 of about 390 | a flight left sealed readings behind | It did not ask sources for their sealed readings, nor keep a batch that only two motes gave. Mended |
| 1 of 281 | nothing sealed for 10 hours | Written-off motes stored codewords, but did not count towards the 40 holders. Mended |
| 2 of 3 loaded | a round was erased before an older one | The older was a copy, whose age a mote knows only as a lower bound. The monitor's rule now binds only what a mote has held since the seal |
| 2 of about 640 | 97.3% and 98.1% sealed in 90 minutes | Every clock in the basin stood still for an hour, or ran at half pace for two, so alarms rang late. The promises have no excuse for it, and no mote has another timer. The checker now takes such a clock for an outage |
| 2 of 986 | an expiry was reported an hour late | Lived time was not saved in a reading's first hour. Mended |
| 1 of 986, and 1 of the first torture's 495 | a mote never refilled | It gave up after two passes in which it was cut off. Mended |
| 1 of 1,014 | a mote stayed `behind` too long | A visit in the very second of a boot did not date it. Mended |
| 1 of 1,014 | 98.8% sealed in 90 minutes | A mote whose clock ran ten times fast ended healthy rounds at their time limit. The limit now runs from a round's last progress |
| 1 of 1,014 | a backlog was late | The checker was wrong: promise 7 says "unless it expires first", and a creeping source had reported the expiry. Promise 3 judges that |
| 1 of 1,014 | a flight over ten motes left a batch one rank short | A check overlooks one useful codeword in 256, and the drone went back for those only with a quorum. Mended |

These come from several versions of the draw and of the mote. On the last, 180 seeds had one failure, which was the second with slow clocks.

## Cost
179 seeds took 13.1 core-seconds each on a busy machine, with the compiled simulator, the monitor and the check. In single measurements, a seed with a short window took 5 to 10 seconds,
one with 48 hours about 38, and a loaded one 33 or more. Under coverage.py three short seeds took 31 seconds each.

## Choices
- **Small basins, but not too small a k.** Below k = 30 a batch is one symbol, so nothing is coded and each mote stores every reading. That is both unlike a real basin and slow.
- **The monitor polls, and hooks only the ledger.** The compiled simulator cannot be patched from outside. A count of each chip's operations shows which to read again, and a block that has
  only grown is read from its old end.
- **A step of a round is found by playing up to it.** Injecting a fault into a running season would be cheaper. But a crash begins with a brown-out 30 seconds earlier, so the scenario
  left behind would not replay the run.
- **Seasons that break an assumption are not drawn.** The same model that would excuse them (`audit/knowledge.py`) is run on the scenario first.
