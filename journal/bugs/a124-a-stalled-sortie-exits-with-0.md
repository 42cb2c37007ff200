# A124: a sortie says that nothing seals, and exits with 0

**Who found it.** An independent test of the fixes to flights and deadlines.

**How it showed.** A sortie that was not the last said `NOTHING IS SEALING` in the air. It exited with 0, and had no warning.

**The cause.** `has_fallen_short` does not look for a stoppage in a flight that goes on, and the facts of such a sortie have no `stalled`.

**The fix.** Such a sortie names its stalled motes, and exits with 1.

**The test.** `tests/drone/test_a_stalled_sortie.py`.
