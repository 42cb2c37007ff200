# M15: a power cut just before a set-back is written

**It was open in 0.3.0.**

**Who found it.** A reading of `Store.note_set_back`. It was then shown on a lone mote in a test, and not on separate programs.

**How it showed.** A clock stepped 11 minutes forward across a boot, and then back. The power failed as the set-back was about to be written. A pending reading was reported expired before its window had passed.

**The cause.** A boot sees a set-back by comparing the clock with that of the last state. So a state that is saved after the clock went back, and before the `SetBackRecord`, hides it. Three things save one there:
a compaction within the record's own write, the transmit budget as it notes the same set-back, and the budget's `recall` at a boot. Each such cut ages pending readings by 12 minutes at most.

**What was tried.** Each of the three was shown by itself. With none of them, the same cut does no harm. No mend was written, and these were weighed:
- To owe the record before its write closes only the first way, and the budget of a mote that has sent anything saves its state earlier still.
- To write the record before any state, at a boot too, would close all three. It changes the order of writes at every set-back, with or without a cut, and so needs the torture and the black-box suite run anew.

**The test.** `test_a_power_cut_just_before_a_set_back_is_written_expires_no_reading_early` in `tests/mote/test_source.py`. Three of its four cases are expected to fail.

**Since 0.3.0.** There is no such record, and a reading ages only while its mote runs. `test_a_power_cut_as_the_clock_goes_back_expires_no_reading_early` in `tests/mote/test_ages.py` plays this history fifteen times in a row, and passes.
