# A17: a backup's refused `--new-key` locked the true archive out

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** The backup first met a wiped mote, and gave it a next key. It was then refused, but the true archive said `OLD ARCHIVE` too, and that mote could not be given the key in use.

**Cause.** Any key that an archive had not made was proof that it was old, and a mote never gave up a next key for a lower one.

**Mend.** A key comes with its maker's roster and key in use. If either is older than the archive's, the maker had missed one of its roll calls, and can never put that key to use. The drone then withdraws it, by a grant with no body, and goes on.

Two copies that differ only by a waiting key each are alike in all that a mote can show. Either may be the one that knows of a theft, so both say `OLD ARCHIVE`, and `--recover` goes on.

**Test.** `test_a_backup_that_is_refused_does_not_make_the_true_archive_look_old`, in `tests/device/test_lost_records.py`.

**Cost.** `KeyReport` has the epoch in use too (format 3).
