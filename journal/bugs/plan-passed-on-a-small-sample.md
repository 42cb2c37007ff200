# `plan` passed a site by the luck of 32 landslides, and judged its flash by too few hours

**Found by** an independent test of the rehearsal, and the plan's own measurements.

**How it showed.** The README's own site passed with 122 motes, though 26 of 1,000 landslides cut off over a tenth of its survivors, and the worst 34 of 74. With k = 488 its flash failed at `--hours 3`, with 280 KB, and passed at 8.

**Cause.** Thirty-two draws miss a failure of that rate two times in five. Flash is metered in whole blocks, and a few hours of it, with the start-up, were scaled to a window.

**Fix.** The 32 must still all be withstood, and of 1,000 at most 1% may fail. The plan gives the share. To demand all 1,000 is a lottery, since the scattered deaths can cut any site: with 185 motes none fails on the cirque, with 195 three do.
The flash is reckoned from the batches' shape and a mote's own readings and records. That gives 201 and 220 KB for two surveys in which a whole window took 200 and 221. A run that lasts a window still goes by its meter, if that shows more.

**Tests.** `test_a_failure_that_the_simulated_landslides_miss_fails_the_plan` and `test_the_flash_budget_does_not_depend_on_how_many_hours_are_simulated`.

**Cost.** Some plans that passed now ask for more motes, and the README's takes 170. The sample takes 0.2 s at that size.
