# S71: no mote refilled at the highest rates

## How it showed
In `frostline torture --aimed --rounds --seeds 12`, 160 motes log 3,000 records an hour, and 16 of them were down for half an hour. Each then tried six times to copy the pages that it had missed, and none copied any.

## The cause
A refill left rounds half of what a relay needs for an hour's batches, and 100 frames more. That reserve grows with k, and a mote has about 1,400 frames for bulk in an hour.

| survey | reserve, in frames |
| --- | --: |
| 3,000 motes at k = 800 | 547 |
| at 2,100 | 1,227 |
| at 3,700 | 2,065 |
| at 6,600 records of 28 bytes | 3,583 |

So above about 2,400 readings an hour no mote could ask or answer. No seal counts on copies, so no reading was at risk, but the promise of a refill within three hours was broken. No torture had such a rate.

## The mend
That part of the reserve is now at most 600 frames. A mote that answers on a sleeping radio still keeps 800.

For six hours after a boot, a gap in its clock, a late key or damage, a mote asks under the new reserve. One that has only missed a page keeps the old one, since some motes do so in any round, and the highest rates were measured without those copies.
Calm runs at k = 800 and at the highest rates are therefore unchanged. In the seed above, most of the 16 had their four pages within half an hour of their boot.

The test is in `tests/mote/test_refill_frames.py`.
