# S86: rates were accepted that cannot seal

## How it showed
An independent test of the verdicts raised a survey's records from 12 bytes to 64 at 1,400 readings an hour. `survey change` accepted that, though `survey new` refuses it, and many readings were late. A stress test ran 25 motes at the highest rate that `survey new` accepted, on links that lose 30% of their frames, and over a quarter were late.

## The causes
- A change took the survey's own rate to be carried, even with longer records. So did the merge of two teams' changes.
- The limits of small sites were measured on the radio that sleeps, and left one that is always on no margin for repeats.
- `sim --radio board` checked a scenario's rate on the file's radio, before replacing that.

## The fix
Longer records now have their rate checked afresh. A change that was made already stands, since motes may have it. A scenario is checked on the radio that will play it.

On a radio that is always on, the round carries about twice as much where links lose half of their frames:

- A burst of fragments is followed by [parities](../lossy-links.md#parities), so it seldom needs repair, and several children share the repairs.
- A mote that has spent many frames waits its whole toll before it passes a flood on, and the leader's neighbourhood calls all its links that are about as good as the usual. Otherwise the same relays were chosen until they were dry.

What it still cannot carry is refused. A small site whose radio is always on may have 22,000 bytes an hour, and 750 more for each mote of its quorum. A quorum of two thirds of the motes allows a quarter more, and the most is 46,000. A reading counts for its record and 12 bytes. `survey new`, `survey change`, merges and `plan` keep to that. A scenario may begin with the earlier limit, since it has its own links.

That costs such sites a fifth to a half of the rate that 0.6.0 accepted. Parities cost a relay some sums, and only on links that deliver under three quarters.

## The measurements
The runs last five hours, on a grid where a mote hears the eight around it, and every link loses half. Records have 64 bytes. The share is of the readings that sealed within 90 minutes, with a figure for each seed.

| motes, quorum | readings an hour | before | with parities | and with whole tolls |
| --- | --: | --: | --: | --: |
| 25, 13 | 548 | 47.7% | 100%, 99.9%, 100% | |
| 6, 4 | 411, the limit | | 73.6%, 74.1% | 100%, 100% |
| 12, 6 | 348, the limit | | 66.3%, 100%, 100% | 100% in all three |
| 25, 17 | 571, the limit | | 100% | 100% |
| 40, 20 | 486, the limit | | 99.9% | 100% |
| 64, 32 | 605, the limit | | 100% | 99.6% |
| 12, 6 | 465 | | 61.0% | |
| 64, 32 | 773 | | 68.6% | |

Sites of 6 to 9 motes at 33,600 bytes an hour, which is over their limit, were late in 2 of 12 runs. Sparing small branches when the page is sized gained nothing.

The limits are fitted to such runs, and leave little margin. Before the tolls, 100 motes at 1,150 readings of 28 bytes had 98.7% in time, and that was not played again.

## What is still open
The board's limits are as in 0.6.0, and hold where links lose three frames in ten. Where they lose half, 25 boards kept up with 548 readings an hour and not with 712, and their limit is 861.

## The tests
They are in `tests/mote/test_accepted_rates.py`, and the open part's is in `tests/known/test_rates.py`.
