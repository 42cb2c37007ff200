# S3: a basin that had grown stopped sealing too soon

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Six motes were added to thirty, and ten died, which `survey new` had called safe. Nothing sealed.

**Cause.** The batch's shape was fitted to the number deployed. The largest blind set grows with the basin, and used up the margin.

**Mend.** `survey new`, and a scenario that adds motes, test the usual shape against half as many motes again. If it fails they take the shape of that larger basin, and the survey's file records it (`settings.shaped_to_grow`). Of 131 accepted settings from 6 to 10,000 motes, 30 got another shape, and all then had room. The survey of 3,000 motes at k = 800 keeps its own.

A running survey cannot change its shape, since that is in every mote's settings and every codeword. So those of earlier versions stay open as S3, as do settings for which no such shape holds the window. `fly` and `survey new` name the limit.

**A second attempt** looked for slack in the bound, since that needs no new shape. The failing case has 26 voters and three symbols over GF(65,536), and can afford a blind set of four. Five lie in one plane with a chance of C(26, 5) × 2⁻⁴⁸, which is 1.004 × 2⁻³², so even that basin is at the limit of what a seal may risk, and each further mote is beyond it.
No sound bound would seal, and only narrower batches would: two symbols for three there, four for five at 100 motes, and 27 for 29 at 300. A width for each round would change the assignment, the flash, repair and both decoders, and was not built. The surveys of 1,000 and 3,000 motes have room as they are.

**Test.** `tests/device/test_growth.py`.

**Cost.** Where the new batches are narrower the flash holds less: 116 hours at most instead of 185, at 100 motes and k = 40. `plan` still plays the usual shape.
