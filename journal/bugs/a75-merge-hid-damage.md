# A75: a merge hid damage, or began a second archive

**Who found it.** An independent test of the operator's tools left two leads, and both repeated.

**How it showed.** A damaged archive took in two later flights of another team, and nothing said `DAMAGED` any more, though it was not healed. And a survey whose archive lay in `./drone`, as 0.2.0's guide had it, got a second one from a merge.

**The causes.** The word ends two flights after the damage, whoever flew them. And a merge had its own rule for where the archive is.

**The fix.** A merge says so if it leaves unhealed a damage that one of its archives was telling of. Later commands name only the gaps. It looks for the archive as `fly` does, but never takes one that it was given to read.

**The tests.** The last two of `tests/drone/test_merged_doubts.py`. The fixes cost nothing.
