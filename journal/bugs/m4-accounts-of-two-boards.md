# M4: one board's report accounted for another's readings

**Found by** the project's own list of known issues.

**How it showed.** With two boards under one id, readings that only one had were in no row of `missing.csv`. That was so even after the drone had dismissed a board, and after a false `--moved-to`.

**Cause.** An account was by id, and what the drone knew of boards never reached it.

**Mend.** The record keeps the stretches in which an id may have had two boards (`drone/rival_boards.py`).

| what the drone saw | the row | until |
| --- | --- | --- |
| a board with another radio | `silent` from the last visit that both may have shared | it is dismissed |
| a board that was running while another flash was met, by either team | `silent` from its own last visit | a third flash is met |
| a flash that was replaced has come back | `unchecked` from its last visit | a third flash is met |
| a mote that knows of a twin | `silent` from the last visit, and `unchecked` before | a new flash is met |
| `--moved-to` | `unchecked` from the last visit | the old radio is met and dismissed |

Nor does a report of the wrong board put the deadline off any more.

**Wrong guesses.** Uptime alone was to show the second row. After a flight with a fast clock, a wiped mote then passed for two. Such a row now counts only while both its visits have dates.
An independent test, and `make history`, then broke this mend in plain use. It had taken every report for a visit that the mote must remember, but a visit that tells no time leaves nothing. So a wiped mote early on the route was `silent` for good, and true twins there were missed, or never ended.
A change of `life` is now the sign, whether or not a time was told, and `test_one_board_never_passes_for_two` draws such histories. A refusal that waited for room had rested on the same mistake.

**Still open.** A copy with the same radio address, or none, whose original the drone never meets again. [All that it says](../late-binding.md#what-no-device-can-tell) a restarted mote says too. `tests/known/test_two_boards.py` shows it. Moves and dismissals that 0.4.0 recorded have no such row.
A second independent test found more. Two are mended: a merge took a wipe and a broken visit for two boards, and a slow clock ended a silence too early. The others are [mended too](m4-sightings.md), which changes the ends in this table.

**Test.** `tests/device/test_rival_boards.py`.

**Cost.** A true move leaves an `unchecked` row with no end. A mote that has missed a visit is asked one more question.
