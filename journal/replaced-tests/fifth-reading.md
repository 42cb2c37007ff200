# The fifth reading

This page judges every change to an existing test, checker, model or scenario from 3d242448 to 0e840b91. The syntax trees were compared commit by commit, without docstrings and imports, and every difference was read.
A test that was replaced must have been wrong, and its replacement must be as strict. New tests were read only where they replace an old one.

## Rightly changed
| commit | test or rule | verdict |
| --- | --- | --- |
| 801049e6 | M61's test is no longer expected to fail | Stricter. Its assertion and workload are the same |
| 7ce030ad | The torture's faults for a backlog, and its search for a step of a round, moved to shared code | As strict. The same draws come in the same order |
| c3f27469, 9ff74f2f | The weathers have more seasons, and the upgrade one more way | They only add |
| 158ff454 | Shared helpers moved to `tests/support` | Only paths changed |
| 7c842401 | `test_refill_frames`: a helper takes a survey | Its default is the old one |
| 7cddcff5 | `test_taking_turns`: a new test has the default quorum, for 30 | The old one was wrong. A quorum of 30 among 40 motes is refused, so it had never run |
| d659b965, 9334ab93 | `test_weather`: a sender that waits for a full receiver has a third case, which is expected to fail (S80) | As strict. The two old cases keep their limits, and have no mark |
| 83710ff4 | `test_hovering`: nine stops must be long, for eight | Stricter |

## Bounds that are lower
Both tests pinned an estimate of the plan's, which allowed for a quorum's whole shares at every stop. No promise asks for that, and the estimate was several times too long.

| commit | test | what changed | what stands in its place |
| --- | --- | --- | --- |
| 7da9e528 | `test_hovering`: the time over twelve boreholes | At least 500 s in all, for over 1,800, and 42 s near each mote, for over 300 | A new test flies one stop of twelve motes with the drone's own code, also with five dead, and must miss none |
| f36f9290 | `test_what_was_asked`: the time over 200 motes that stand together | At least 500 s, for 800 | The same |

That test flies only a first stop. [Plans for three sites](../waits.md#the-flight-that-a-plan-asks-for) of up to 50 motes were also flown, with their first motes dead, and missed none. So the first change is accepted.
**No stop over 200 motes was flown,** so the second bound is lower with only arithmetic behind it.

## The reader's own changes
Someone else read these.

| commit | rule | verdict |
| --- | --- | --- |
| 4f993dc7 | C34 of the recorded histories has a second case, C39, and there is a new fault | As strict. The conditions of C34 are the same |
| c4566fb4 | The black box's search for blind sets is faster | As strict. It found the same sets as the old code in 3,000 random searches, and in 16 from real records |
| 0848abbe | C16 dates a longer window by the first take-off of a flight of sorties, and not by the last sortie | Not literally as strict, but the old rule was wrong, since such a flight has the time of its first take-off (D16). The change took that time from the drone's own report, which the second reader pointed out. It now comes from the record of when the drone was started |
