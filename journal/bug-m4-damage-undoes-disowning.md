# Damage made a twin forget that it was one

**Who found it.** An independent test of [the mend for a twin that is never sure](bug-m4-untold-twin.md).

**How it showed.** After a boot with one damaged block, a mote that had been sure of a twin voted again, and later became `current`.

**Cause.** A boot with damage took the present as the end of the mote's loss, in place of what its state said, which for a twin is later still.

**Mend.** It takes the later of the two (`Store.__init__`). A twin that loses that state itself still forgets, as after a rollback.

**Cost.** None.

**Test.** `tests/mote/test_twins.py::test_damage_does_not_make_a_twin_forget_that_it_is_one`.

The same check found that a roll call keeps such a mote on the roster. That is [the known issue M17](../README.md#known-issues).
