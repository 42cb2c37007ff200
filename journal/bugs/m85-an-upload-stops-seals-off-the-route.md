# M85: after one upload, nothing sealed for hours, though flights came on time

## How it showed
An independent test of the fix of [M67](m67-a-window-lost-in-a-rollback.md) found it on real daemons. Seven motes restarted, took an upload of 1,000 rows, and then k readings an hour. A flight met the same three every three hours. Fifteen hours after the upload, all sealing stopped for six hours. 0.6.0 did not do that.

## The cause
After a restart, a mote kept the pages from before a load over k until the drone had met that very mote. Motes off the route were never met.

## The fix
The round already tells all motes the time of a visit. The visited mote now moves that time back by up to 250 seconds, so that its remainder by 251 shows the mote's window. A mote that has the same window has lost no longer one, and erases as usual. One that has lost it still waits, so [M80](m80-a-short-flight-freed-pages.md) stays fixed.

## What it costs
No frame changes, and pages are dated up to four minutes younger. Two windows that differ by a multiple of 250 hours have the same remainder, and the time that a mote of 0.6.0 tells has the right one by chance in one flight of 251. In those cases, after a rollback and under a load over k, M67 can return. A field of its own would end that, at the next change of the frames' format.

## The test
`test_news_of_a_visit_to_a_mote_that_is_sure_of_the_same_window_frees_pages` in `tests/store/test_unfetched_pages.py`.
