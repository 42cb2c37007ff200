# T30: `--follow` lost rows without a word

**Found by** an independent test of the clients.

**How it showed.** Rows were lost at each rotation, while the daemon was down, and after a wipe. One line that was cut within its quotes stopped it for good, and a later file's bad row went unnamed.

**Cause.** It knew the file only by its name, and did not look at it while it waited for the mote. It took any fate for `taken`, and kept one list of what it had said for all files.

**Fix.** `inputs/loggers/followed.py` holds each file open and reads it to its end, with a list of messages for each. `cli/logger_follow.py` never waits for room or for a daemon, and keeps each payload until it has sealed.
A note on disk has a digest of each unfinished file. By that a later run finds a rotated file, as this one finds the copy of a file that was emptied in place. Both cases are told as a possible loss, since nothing proves that no rows came between.
A line with an open quote is one bad row.

**Wrong guesses, and what is left.** To offer an expired row again at once would fill a cut-off mote with copies, and hold new rows up. It waits until another seals. A file that is begun and deleted within ten seconds, while `--follow` is held up, leaves no sign.

**Cost.** Unsealed rows stay in memory, and up to four files stay open. The oldest pending reading's fate is asked every five seconds. The note is synced once for each change of the file.

**Tests.** `tests/inputs/test_follow_histories.py` draws 100 histories. With plain rotations every whole row must come home once, each other must be named, and no loss may be told.

**An independent test of this mend** found that a file which was left with only its header passed for any later one. That is now told as a possible loss, and the old file is found by its inode and name.

**A third independent test** found three more, each with a test in `tests/inputs`.
- A message such as `RTC lost power, setting the time` passed for another header, and stopped the file. A line is now a header only if it has the same heading of times, or the next row fits it. Otherwise it is a bad row.
- After a restart, the old `TH-1.csv` with no rows was found again in `TH-10.csv`, which had got its inode, and those rows went into the wrong series. With no row to know it by, a file is now read only if its name differs in nothing but a suffix. Otherwise the command says that rows may have been missed.
- A copy over the file that ended within one look dropped the old part twice, in a traceback.

**A fourth such test** showed that I had put the burden of proof on the wrong side. One wider row after a second header made that a bad row, and all under it were read by the first.
Now any line that could be a header refuses the file, unless the next row has no time under its word for one, or it is too narrow and is cut or has no depth, zone or heading. So does a header behind `#` or with no heading for its times, one that lacks the row of units that the first had, and a title that names another zone.
A message as wide as the table that begins with a word for time therefore still stops a file, aloud.

**A later test of the clients** found that one stale handle, as on a network's share, failed every look for the new file. Such a handle is now passed over, or opened again (`test_a_handle_that_has_gone_stale_stops_no_later_row`).
It also found expired rows waiting for a whole backlog, which seals its fresh readings first. The follower now asks after its newest too.
