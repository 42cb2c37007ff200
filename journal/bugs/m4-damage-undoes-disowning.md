# Damage made a twin forget that it was one

**Who found it.** An independent test of [the mend for a twin that is never sure](m4-untold-twin.md).

**How it showed.** After a boot with one damaged block, a mote that had been sure of a twin voted again, and later became `current`.

**Cause.** A boot with damage took the present as the end of the mote's loss, in place of what its state said, which for a twin is later still. And a young mote has all its states in one block, so the damage took the mark itself.

**Mend.** The first mend only took the later of the two times (`Store.__init__`), and the case that had shown the bug still failed. Now the mark is also kept in two blocks, as the clock's setting is, and a boot that finds damage makes the second copy again.
A twin that loses every block with the mark at once still forgets. That is a wipe or a rollback, and a wipe is how the operator ends it.

**Cost.** The rest of one block, once.

**Test.** `tests/mote/test_twins.py::test_damage_does_not_make_a_twin_forget_that_it_is_one` and `test_no_one_block_holds_that_a_young_mote_is_a_twin`.

The same check found that a roll call kept such a mote on the roster. That was [M17](m17-roll-call-keeps-twins.md).
