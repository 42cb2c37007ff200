# `plan` tried other batches than the devices get, and refused a route for an empty leg

**Found by** two independent tests of the plan.

**How it showed.** A plan of 30 motes had room for 150 hours, and the survey that was made from it for 104. An L-shaped layout was refused for want of endurance, though each mote was near a take-off.

**Cause.** Only `survey new`, and a scenario that adds motes, chose batches that allow the basin to grow. Each sortie had to follow the route, also where it crosses ground with no mote in range.

**Fix.** The plan chooses its batches as `survey new` does. A sortie begins where the route next comes in range of a mote.

**Tests.** `test_the_batches_are_those_of_the_survey_that_is_made_from_it` and `test_no_sortie_is_refused_for_a_leg_that_has_no_mote`.

**Cost.** None. A run or a live mesh of the plan's `scenario.toml` still has the usual batches, unless it adds motes.
