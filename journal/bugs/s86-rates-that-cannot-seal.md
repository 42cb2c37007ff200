# S86: rates were accepted that cannot seal

## How it showed
An independent test of the verdicts raised a survey's records from 12 bytes to 64 at 1,400 readings an hour. `survey change` accepted that, though `survey new` refuses it, and many readings were late. A stress test ran 25 motes at the highest rate that `survey new` accepted, on links that lose 30% of their frames, and over a quarter were late.

## The causes
- A change took the survey's own rate to be carried, even with longer records. So did the merge of two teams' changes.
- The limits of small sites were measured on the radio that sleeps, and left one that is always on no margin for repeats.
- `sim --radio board` checked a scenario's rate on the file's radio, before replacing that.

## The fix
Longer records now have their rate checked afresh. A change that was made already stands, since motes may have it. A scenario is checked on the radio that will play it.

A small site of ten motes or more whose radio is always on may have 30,000 bytes an hour, and 900 more for each mote of its quorum. A quorum of two thirds of the motes allows a quarter more, and the most is 64,000. A reading counts for its record and 12 bytes. `survey new`, `survey change`, merges and `plan` keep to that. A scenario may begin with the earlier limit, since it has its own links.

The round was not changed to carry more. At 861 readings an hour a page alone fills about 600 frames an hour, and a relay that forks on such links needs more than its 1,500.

## The measurements
Each cell is one run of six hours on a grid, where a mote hears the eight around it and links lose 30%. The share is of the readings that sealed within 90 minutes.

| motes, quorum, bytes | the earlier limit | in time | the highest rate tried that kept up | the limit now |
| --- | --: | --: | --: | --: |
| 8, 4, 12 | 1,625 | 100% | 1,625 | 1,625 |
| 8, 4, 64 | 510 | 100% | 510 | 510 |
| 12, 6, 64 | 510 | 91.5% | 473 | 465 |
| 12, 6, 28 | 1,020 | 77.1% | 900 | 885 |
| 25, 8, 64 | 763 | 61.8% | 534 | 489 |
| 25, 13, 64 | 861 | 68.5% | 650 | 548 |
| 25, 13, 28 | 1,637 | 71.1% | 1,391 | 1,042 |
| 40, 20, 64 | 1,000 | 67.9% | 700 | 631 |
| 64, 32, 28 | 2,000 | 77.6% | 1,470 | 1,470 |
| 100, 50, 64 | 1,052 | 97.8% | 842 | 842 |

Eight sites of 12 to 45 motes with a quorum of two thirds kept up at their limits. The board kept up at its limits in such runs of 12, 25, 40 and 64 motes, so those stay.

## What is still open
Promise 7 counts links that lose half of their frames. On those, 25 motes whose radios are always on sealed only 57% in time at 300 readings an hour. The board kept up with 430, and not with 650. Limits so low would refuse most busy sites, so the round must first waste fewer frames on such links, as for S1.

## The tests
They are in `tests/mote/test_accepted_rates.py`, and the open part's is in `tests/known/test_rates.py`.
