# A torture that aims, and a monitor

## The problem
A thousand seeds of the first torture passed on commit d994524, and fifteen seasons made by hand broke it (`tests/audit/cases.py`). Those seeds draw
small, independent faults. The checker had blind spots too: it saw the motes only at flights, any skew excused any error of time, 40 absent motes
excused any count of holders, and it never opened an archive. [docs/checking.md](../docs/checking.md) has the rules as they now are.

## Does it find the old breaches?
The mote and drone of d994524 were played under the new checker and monitor. They have no `retire` or `briefs`, so those were left out, and
their window is always 48 hours. Each row is a version of the draw, and gives the first seed that showed each kind of breach.

| draw | seeds played | a sound clock misdates | blank flash passes for new | a rejoined mote vouches |
| --- | --- | --- | --- | --- |
| blows timed by roll calls and by each other; every season 58 hours or more | 139 | 29 | 14 | none |
| more blows on the motes that an earlier one spared; seasons as short as they are drawn | 450 | 17 | 25 | none |
| two seeds in five hit the two sides by turns | 296 | 17 | 17 | none |
| both sides most often a quorum (the present draw) | 186 | **9** | **24** | **91** |

In the last row, 14 of the 186 seeds misdated a reading or lost a sealed one. Those three were shrunk. Seed 91 came down to two faults: 47 of 120 motes frozen across one roll call
and up to the next, and the other 73 then rolled back to just before the first. In the other rows the kind was read from the seed's faults.

No draw has any of the fifteen seasons in it, but **the draw was changed three times because the rejoin breach had not appeared**, by someone who had read them.
So the last column shows that the ingredients suffice, and not that they would have been chosen blind. What was lacking was general. Independent blows, even on the same motes,
seldom line up with two roll calls in a row; going from roll call to roll call does that by construction. And a side that is just short of a quorum cannot vouch for anything, so sizes
have to be drawn against the protocol's thresholds and not as shares of the basin.

The monitor catches `check-excuses` on the old mote at hour 51.6, between its flights of hours 48 and 60. The codewords were still on flash, and the motes had only
dropped them from their tables. That is why the monitor reads both.

## What it found in the new code
FINDINGS

## Cost
COST

## Choices
- **Small basins, but not too small a k.** Below k = 30 a batch is one symbol, so nothing is coded and each mote stores every reading. That is both unlike a real basin and slow.
- **The monitor polls, and hooks only the ledger.** The compiled simulator cannot be patched from outside. A count of each chip's operations shows which to read again, and a block that has
  only grown is read from its old end.
- **A step of a round is found by playing up to it.** Injecting a fault into a running season would be cheaper. But a crash begins with a brown-out 30 seconds earlier, so the scenario
  left behind would not replay the run.
- **Seasons that break an assumption are not drawn.** The same model that would excuse them (`audit/knowledge.py`) is run on the scenario first.
