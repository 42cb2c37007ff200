# T121: a restored mote forgot which rows other users had replaced

**Who found it.** An independent test of the fix of T80. No release had that fix.

**How it showed.** A second user's wrong file sealed, and the mote's disk then went back to a snapshot. The first user submitted the right file again, was told that the mote had every row, and `keep = "last"` gave the wrong values.

**The cause.** The only shared list of rows had been moved into the daemon's folder, and went back with it.

**The fix.** The list beside the site file is kept as well, and each user learns from both.

**The test.** `test_another_users_rows_are_known_after_the_motes_disk_has_been_restored` in `tests/sites/test_several_users.py`.
