# M85: after one upload, nothing sealed for hours, though flights came on time

## How it showed
An independent test of the fix of [M67](m67-a-window-lost-in-a-rollback.md) found it on real daemons. Seven motes restarted, took an upload of 1,000 rows, and then k readings an hour. A flight met the same three every three hours. Fifteen hours after the upload, all sealing stopped for six hours. 0.6.0 did not do that.

## The cause
After a restart, a mote kept the pages from before a load over k until the drone had met that very mote. Motes off the route were never met.

## The fix
The round already tells all motes the time of a visit. In the first of the two turns in which it does so, the visited mote now tells its window too. A mote whose own is no shorter has lost no longer one, and erases as usual. One that has lost it still waits, so [M80](m80-a-short-flight-freed-pages.md) stays fixed.
The first fix hid the window in the time's remainder by 251. That took some windows for others, and now and then found one in the time of a mote of 0.6.0.

## What it costs
Pages are dated up to four minutes younger. Motes of 0.6.0 understand only the second turn's news, and a window of over 330 days does not fit the message, so it is not told.

## The test
`test_only_news_of_a_mote_that_is_sure_of_no_longer_window_ends_the_doubt` in `tests/store/test_unfetched_pages.py`.
