# A mote among those of another release blamed the survey or the key

**Found by** [the check of an upgrade](../upgrade.md), on real daemons.

**How it showed.** An upgraded mote among five of 0.2.0 logged `wrong key`, and that "either it is of another survey than they are, or it has missed a change of key". Neither was so.

**Cause.** A frame's MAC binds the format too, so a mote cannot tell another format from another key. The message left that out.

**Mend.** It names another release as a third cause. Motes of 0.2.0 still say what they did.

**Test.** `test_a_mote_that_understands_no_hello_names_the_release_as_a_cause`, in `tests/device/test_upgrade.py`, and `make upgrade`.

**Cost.** None.
