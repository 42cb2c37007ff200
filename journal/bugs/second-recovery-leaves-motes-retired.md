# A second `--recover` left retired the added motes that it named

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** A recovery with an old `survey.toml` stopped at ids that it did not know. The next named them, as the guide says, and they got no key.

**Cause.** The first had heard them, and retired them as unnamed. That looked like the operator's `--retire`.

**Mend.** The record notes which ids are retired only since they are new to it, and `--recover` takes in those that it names.

**Test.** `test_a_second_recovery_takes_in_the_named_motes_that_stopped_the_first`, in `tests/device/test_lost_records.py`.

**Cost.** None.
