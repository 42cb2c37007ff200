# S101: a restart miscounted the frames of a mote whose radio sleeps

**Who found it.** An independent test of the round, before any release had the bug.

**How it showed.** A relay that was restarted at its budget either sent nothing for 65 minutes, or sent 1,539 frames in an hour, where 1,500 are allowed.

**The cause.** With a steady clock a frame had come to count for 62 minutes, but the count on flash still covered 65. It could therefore exceed an hour's budget. A boot took such a count for damage, or made it fit by forgetting frames that had been reserved and sent.

**The fix.** Frames that have ceased to count are left out of what is saved, so the saved count is within the budget again. It costs nothing.

**The test.** `test_a_restart_neither_forgets_frames_nor_silences_the_mote`, in `tests/mote/csl/test_budget_window.py`.
