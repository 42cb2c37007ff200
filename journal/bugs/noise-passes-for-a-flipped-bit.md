# Noise on flash could pass for one flipped bit, and the mote stayed `current`

**Who found it.** It was a stated limit of the log. The test below showed it, with noise that was chosen to pass.

**How it showed.** Twenty bytes of a codeword were overwritten. The mote changed one more bit, took the result for its codeword, and was `current`. No value was wrong, since a batch has a keyed digest, but a bare quorum with that mote was one short.

**The cause.** To correct one bit, the log accepts any of up to 1,640 checksums. So noise passes 4 times in 10⁷, and the promises allow 2⁻³². A write that a power cut had torn was corrected in the same way.

**The fix.** A corrected entry is still used, but counts as damage, at a boot and in a running mote. An entry that was never committed is not corrected. A longer checksum would have kept such a mote `current`, but takes flash from surveys that only just fit.

**The tests.** `test_a_codeword_that_was_corrected_wrongly_is_not_vouched_for` and `test_a_torn_write_is_never_corrected` in `tests/mote/test_noise.py`.

**What it cost.** No format changes. One flipped bit in a record now makes its mote `behind` for a window from the next visit, as two did. It loses nothing. A running mote [dates it by its round](corrected-bit-was-dated-late.md).

**Since 0.3.0.** The first test stays. An entry has no mark of commitment now, so a torn write that lacks just one bit is corrected, and like any corrected entry vouches for nothing. `test_a_power_cut_at_every_write_loses_nothing_that_was_confirmed` in `tests/store/test_streams.py` tears the writes.
