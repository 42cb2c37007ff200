# T56: a site was sized for fewer digits than its records keep

**Found by** reading, as a lead.

**How it showed.** A borehole of 40 depths and a sensor of 40 fields, with all their digits, took 11 readings an hour where the survey was sized for 7. The flash would then not have held the window.

**Cause.** Sizing took 3 bytes a depth and 5 a field. Six decimals take 4, and fifteen digits take 8. A logger that prints its floats whole writes that many.

**Fix.** A site file is sized for those. I did not round the values to fit instead, since the vault returns what it was given.

**Cost.** New surveys of loggers with few decimals are sized larger than they need be. The manual's network goes from 25 to 30 bytes a reading. A borehole of 14 to 18 depths, or a sensor of 7 to 11 fields, counts as two readings for one.
Surveys that exist keep their sizes.

**What is left.** `--thermistors` still means four decimals. I sized it for six beyond 18 too, and undid that: `survey change` then asked half as much again of surveys that had been made with it.

**Tests.** `test_a_site_is_sized_for_all_the_digits_that_its_records_keep` in `tests/sites/test_fine_values.py`.
