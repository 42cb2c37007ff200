# A restart made a fresh reading 45 days old

**Who found it.** An independent test of the store, on real daemons.

**How it showed.** After a plain restart, one short flight turned every hour since hour 0 `undecodable`.

**The cause.** A reading's record has the minute of monotonic time, but to accept it did not save that time. A boot could resume from an earlier minute, and the age wrapped.

**The fix.** The state is saved before a reading is dated by a minute that is not yet on flash. For a flash of 0.4.0, or a state that is lost, a boot also resumes no earlier than its newest pending reading.

**The test.** `test_no_restart_puts_a_reading_in_the_future` in `tests/mote/test_evidence.py`.

**What it costs.** One more synced record in each minute that has an offer. Pages that 0.4.0 named with the age 255 keep that name.
