# A wrong flight expired a young reading after a boot at 1970, and right flights did not expire an old one

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A board booted at 1970 and was set right. A flight that was 60 hours fast then expired a reading at an age of under an hour. And a short restart after a long outage made an expiry two hours late, though visits lay on both sides.

**The cause.** [The earlier mend](wrong-flight-expires-pending.md) held the visits against the hardware clock's last gap alone.

**The fix.** They are held against all that the hardware clock has moved since the first visit after the reading. A boot finds that clock's time at each visit in the state which the visit saved.

**The test.** `test_nor_on_a_board_that_has_booted_at_1970_and_was_set` and `test_visits_count_all_the_outages_between_them` in `tests/mote/test_clock.py`.

**What it cost.** 54 bytes of RAM, and one more pass over the log at a boot with pending readings. An outage through which the clock stood still does not count, since the mote sees just what a wrong flight would show it. Nor does one after a visit whose state the log has dropped. The expiry is then late by the time down, as promise 3 allows.

**Since 0.3.0.** The first test stays. The second demanded an expiry by the drone's time, which promise 3 now forbids: no visit ages a reading.
