# A drone with a co-processor did not notice a pause

**Found by** an independent test of the drone's mends.

**How it showed.** `fly --roll-call` was stopped for 40 s, and wrote off the mote that was in reach meanwhile, with no word.

**Cause.** A pause counts only if the uptime and the link's clock both jump. The first report after it is from before it, so the two jumped at different uses of the radio.

**Fix.** After a jump of the uptime the drone fetches a fresh report before it compares.

**Tests.** `test_a_pause_shows_though_the_coprocessors_report_is_from_before_it`.

**Cost.** One more report after a pause.
