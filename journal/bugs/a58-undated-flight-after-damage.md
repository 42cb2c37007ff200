# A58: after damage, an undated flight put the deadline off

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Damage brought the deadline forward to hour 49. A flight with a doubted clock fetched nothing, and it was hour 54 again.

**Cause.** Damage counted as mended once all had been fetched since a later flight's take-off. An undated flight is filed at the take-off before it, which was before the damage.

**Mend.** Only a dated flight counts there.

**Test.** The last of `tests/device/test_deadlines.py`.

**Cost.** None.
