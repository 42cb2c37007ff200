# One unreadable sector hid the whole archive

**Found by** an independent test of the archive's checks.

**How it showed.** One block gave an I/O error, and `export` and `fly` both refused the file.

**Cause.** The archive was copied for checking in one piece.

**Mend.** A page that cannot be read is copied as zeros, which the checksums show as damage.

**Test.** `test_a_page_that_the_disk_cannot_read_is_damage_like_any_other`, in `tests/drone/test_damaged_archive.py`.

**Cost.** None.
