# A first flight's window kept the time of a clock that was ahead

**Who found it.** A reading of the code.

**How it showed.** When a later flight showed that the first one's clock had been days ahead, the record still had that flight's window in the future. `watch` would then count the hours before the first flight as gaps.

**The cause.** `Rosters.bring_back_to` lowered `unwatched_s`, and not `first_window_s`.

**The fix.** It lowers both by as much.

**The test.** `test_a_first_flight_that_proves_fast_has_its_window_brought_back_too` in `tests/device/test_lost_setting.py`.

**What it cost.** Nothing.

**Since 0.3.0.** The record no longer has that window. `test_a_first_flight_that_proves_fast_excuses_no_later_hour`, in the same file, holds the field that is left.
