# M66: the time of two boards with one address was not named

**Who found it.** A review of the known limits against what 0.5.0 did.

**How it showed.** The drone met both boards, said only that the mote was replaced, and named no time in which the other may have had readings.

**The cause.** 0.6.0 no longer concluded anything from uptimes, since wrong clocks had made wipes look like second boards.

**The fix.** A board that was running all through a dated visit, and does not remember it, is a second board. That is concluded from two rows of `visits`, and only if the board's clock is sound. The time since the visit that both share is `SILENT` until a flash is erased.

**What it costs.** Nothing for a mote with one board.

**The test.** `test_once_both_are_met_the_time_since_they_parted_is_named` in `tests/device/test_perfect_clones.py`.

**What is left.** A second board that has restarted since the other's last visit, or whose clock is wrong, still looks like a rollback.
