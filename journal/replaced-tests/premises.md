# Two tests whose premises the faster mesh undid

| test | what went | what replaces it |
| --- | --- | --- |
| `test_processor.py::test_a_run_of_another_scenario_is_not_metered` | Its other scenario differed by 1 ms in the time of a reply. With channels that gives the very same first hour, row for row, so there was nothing to refuse. | The replies differ by 8 ms, which changes the rows. The assertions are the same. |
| `test_flying_as_planned.py::test_the_plan_allows_for_the_waits…` | It showed that visits had waits by their taking over 0.5 s. With leaner shares they take 0.48 s, and 0.35 s with no loss. | They must take a quarter longer than the same flight's with no loss. The plan's own bound, and that no mote is missed, are asserted as before. |

## A test that now shows an open bug
`test_sleeping_mesh.py::test_two_halves_that_heal_out_of_phase_meet_across_one_link` passed at 6c925632 and fails at 6bb5135c, with the same season. The halves heal at hour 6, and first seal at 7.47, in a round that the one link's budget cuts short.
Three of 138 readings, from hours 6.03 to 6.19, then miss two rounds and seal at 8.06. Which commit tipped it was not traced. The test is unchanged but for its mark, S48, which excuses only promise 7.
