# Where a reading's fate is kept

## The problem
A fate was kept in four places: the flags on the flash, the receipts, the daemon's file, and the ranges that stand in for that file. Each answer was taken from whichever was nearest. The file's `held` was a last word though being held ends ([M70](bugs/m70-held-for-good.md)), the stall watch saw only the flash ([M71](bugs/m71-a-full-source-hid-a-stall.md)), and old answers took a search of the file ([M72](bugs/m72-each-question-read-the-file.md)).

## The design
`sealed` and `fetched` never end, so the file has them. `held` ends, so only a receipt gives it, and the same receipt is the only proof for an erasure. One step makes both end: the position from which receipts count moves on. `device/fate_answers.py` puts the answer together.

An erased reading whose receipt has lapsed is `pending` and `erased` on the socket, and `unknown` to `Sensor`. So a wait ends, and a logger's row is offered again. If the archive does have it, the next visit makes it `fetched`.

These options for dating a receipt were weighed on paper.

| option | why it lost |
| --- | --- |
| the age by which pages are erased | It is a lower bound, and stands still on a source that is cut off. This needs an upper one |
| the stamp of the receipt's segment | A segment can stay open for days |
| the time in the page's name | It is the leader's. One wrong clock would lapse everybody's receipts, or none |
| the reading's own time | A backlog is held long after it was taken |
| a time in each receipt | 0.6.0 would misread it, and it doubles a receipt |
| **a record that dates the receipts before it** | Kept. 0.6.0 passes over it, and that release's own receipts are dated at the first start |

A receipt lapses between a quarter of an hour and an hour and three quarters after the window, by the larger of the mote's monotonic and wall times. A step of the clock forward can be an outage that was put right, so it counts. A board that loses the time of an outage learns of it only at the next visit, and [trusts no receipt until then](bugs/m70-held-for-good.md).

The daemon names erased readings to the drone by number and time. A checksum of their ids was planned, but one lost reading would then have spoilt the answer for its whole range, and the ranges on the flash have no ids.

A range of numbers cannot leave out a reading that was struck out, so [no number is used twice](bugs/m69-a-struck-reading-called-sealed.md).

## The time of a question
`python -m benchmarks.fates` gives the median of 300 questions, without the socket. These are single runs on a busy machine.

| readings | fate | 0.6.0 | now |
| --: | --- | --: | --: |
| 100 | sealed | 3 µs | 5 µs |
| 100,000 | sealed | 1,564 µs | 6 µs |
| 100 | fetched | 51 µs | 46 µs |
| 100,000 | fetched | 14,842 µs | 83 µs |

A fetched reading is also looked up on the flash, which goes through its segments, of which there are 64 at most.
