# S3: a basin that had grown stopped sealing too soon

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Six motes were added to thirty, and ten died, which `survey new` had called safe. Nothing sealed.

**Cause.** The batch's shape was fitted to the number deployed. The largest blind set grows with the basin, and used up the margin.

**Mend.** `survey new`, and a scenario that adds motes, test the usual shape against half as many motes again. If it fails they take the shape of that larger basin, and the survey's file records it (`settings.shaped_to_grow`). Of 131 accepted settings from 6 to 10,000 motes, 30 got another shape, and all then had room. The survey of 3,000 motes at k = 800 keeps its own.

A running survey cannot change its shape, since that is in every mote's settings and every codeword. So those of earlier versions stay open as S3, as do settings for which no such shape holds the window. `fly` and `survey new` name the limit.

**Test.** `tests/device/test_growth.py`.

**Cost.** Where the new batches are narrower the flash holds less: 116 hours at most instead of 185, at 100 motes and k = 40. `plan` still plays the usual shape.
