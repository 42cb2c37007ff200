# S10: a backlog takes flash twice

It [is open](../../README.md#known-issues). [One cause](s5-traced-causes.md) is mended.

**How it shows.** Where the window nearly fills the flash, a backlog seals late, an upload is refused beyond 646 rows, and uploads to every mote hold up about 1% of later readings. Three tests are marked for it.

**The cause.** While nothing can seal, a reading is stored in pages that cannot seal. It is stored again in the page that seals it. Both stay for a window.

These were weighed on paper. The third was later [built](#an-attempt).

| option | why not |
| --- | --- |
| erase the pages that could not seal, once sealing resumes | A holder cannot tell whether their readings have sealed since, or their source has died. In the second case they are the only copy, which promise 3 owes |
| seal the first page after the fact | Its shares are on too few motes, and were never coded for the others |
| let the backlog take the window's room | Fresh readings would then wait for a window, or sealed shares be erased |
| take more rows of an upload | 672 rows need 58 KB, which the window is owed. Promise 6 says to refuse them aloud. [Short rows](m47-short-readings.md) now count for less |

[Top-ups](../no-top-ups.md) would only move the limit. So the readings wait, as the promises require where a safe seal and a timely one cannot both be had.

## An attempt
A backlog was let take any room that pages have free, and not only what the window spares (`Store.can_take_backlog`, `Closing._within_spare_room`). Nine cases of `tests/mote/test_room.py` were played.
`test_a_backlog_that_is_larger_than_the_spare_room_…` then passed. But after uploads to half of the motes, only 98.8% of later readings sealed, where that test had passed with at least 99%. Uploads to all still failed.
So it moves the wait from old readings to fresh ones, which promise 7 puts first. It was not kept.

**What it costs.** This page changed no code. The cost of [the cause that is mended](s5-traced-causes.md) was not measured apart.
