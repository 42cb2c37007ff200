# One corrected bit made a mote `behind` a window later

**Who found it.** An independent test of [the fix for noise](noise-passes-for-a-flipped-bit.md), with real daemons.

**How it showed.** One bit of an outcome flipped on four motes of six, while they ran. They were `current` for a window, then `behind` for another, and sixteen hours that had been `complete` turned `unconfirmed`.

**The cause.** A correction was dated by the moment of the read. An outcome is next read when its round leaves the window, and a visit scrubs just after it has sampled the clock. Also, only the first correction in a block was noticed.

**The fix.** Each correction is dated by its record's round, as a lost codeword is. No visit after the damage comes before that. A corrected reading is checked against its digest in RAM.

**The tests.** `test_a_correction_is_dated_by_its_round_however_late_it_is_read` and `test_a_reading_that_was_corrected_wrongly_is_not_given` in `tests/mote/test_noise.py`.

**What it cost.** Nothing. A mote that boots after such damage still dates it by the boot ([A25](a25-behind-past-the-deadline.md)).

**Since 0.3.0.** The same file tells both histories, in `test_a_correction_is_dated_by_the_visit_after_its_round_however_late_it_is_read` and `test_a_reading_that_was_corrected_wrongly_does_not_come_home`.
