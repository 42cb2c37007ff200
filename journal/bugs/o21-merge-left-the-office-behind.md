# O21: a merge into a new folder left the running office behind

**Found by** an independent test of gateways, the office and their clients, on real daemons.

**How it showed.** `archive merge --out` made another folder the survey's, while the office went on acknowledging into the old one.

**Cause.** The merge did not look at the office's lock.

**Fix.** Such a merge takes that lock, and is refused while an office runs. With the office stopped, it takes the office's file along.

**Cost.** None.

**Tests.** `test_no_merge_moves_the_archive_away_from_a_running_office` in `tests/office/test_guards.py`.
