# A very large backlog was given no share at all

**Who found it.** A reading of `mote/round/pacing.py`.

**How it showed.** A root with room for one batch of backlog, and a report of 400, invited none of it in 1,000 decisions. It was not shown on a whole mesh.

**The cause.** A decision names the share in 127ths, rounded down. So at over 127 times the spare room no old reading went again, until enough had expired.

**The fix.** A share of under one 127th is drawn: one 127th with that chance, or else none. The spare room is then used on average, and no frame changes.

**The test.** `test_a_backlog_of_hundreds_of_times_the_spare_room_gets_that_room_on_average` in `tests/mote/test_necks.py`.

**What it cost.** The round that is invited one 127th is offered more than it has room for, and new readings that it turns away wait for the next.

**Since 0.3.0.** An owner rounds the chance up, and relays drop what a page cannot take. The test is `test_a_backlog_of_any_size_gets_the_room_that_fresh_readings_leave`, in the same file.
