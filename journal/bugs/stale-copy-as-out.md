# `fly` took a stale copy as `--out`, though `archives.txt` named a newer archive

**Found by** a review of the mends of the archive.

**How it showed.** The flight went ahead unless a mote showed that the copy was old, and the note then named the copy.

**Cause.** Any folder with flights was taken as the operator's choice.

**Mend.** A copy that lacks the noted archive's last flight is refused while that archive can be read. To fly with the copy, move the other away.

**Test.** `test_a_stale_copy_is_not_flown_with_while_the_noted_archive_is_there`, in `tests/device/test_lost_records.py`.

**Cost.** Such a flight first checks both archives.
