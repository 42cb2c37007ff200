# A plan's scenario had other batches than the plan

**Found by** reading the plan.

**How it showed.** `sim` on a plan's `scenario.toml` played the usual batches, where the plan and `survey new` had those that leave room to grow. `up` makes its survey in the same way.

**Cause.** No key of a scenario could ask for them.

**Fix.** The key `may_grow`, which `plan` writes. Add it to an earlier plan's file.

**Tests.** `test_the_batches_are_those_of_the_survey_that_is_made_from_it`.
