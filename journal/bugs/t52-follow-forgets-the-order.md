# T52: `--follow` forgot the order of dates

**Found by** an independent test of the clients.

**How it showed.** Daily files were passed over for eleven days of each month.

**Cause.** Each file was read with nothing learnt from the last.

**Fix.** The order that a logger's dates last showed settles a later file that leaves it open.

**Cost.** It is not kept through a restart, at which the command asks for `--dates`.

**Tests.** `tests/inputs/test_follow_histories.py`.

**An independent test of this mend** found that one slip in a new file's first row turned the order. It now takes two rows to show one, and three to overturn it.
