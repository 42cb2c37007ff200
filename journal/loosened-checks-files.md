# Two rules of the black-box suite that raised false alarms

| rule | judgement | what it is now | evidence |
| --- | --- | --- | --- |
| `gaps_are_said_aloud` (K9) | Wrong. It knew whom a flight had called only from its report, which one that is killed after landing never prints | If the archive says that the flight landed, the rule counts the motes that it heard, and those that stand as silent. A silence has no date, so a killed flight that heard all others is taken to have called those too. My first mend counted every mote's latest state, and so excused flights that had stopped at a quorum | `tests/checks/test_black_box_rules.py`, and a new mutation in which the flight never landed |
| `at_most_1500_frames` | Wrong. Promise 6 counts "60 minutes of its own clock", and the rule counted true ones. In `clocks` at 4a52130b, all 16 rows over 1,500 were of motes that ran eleven times too fast. The most was 4,970, or about 450 for each of their hours | 1,500 for each hour, or part of one, that the mote's clock can have run in those 60 minutes. Any other mote has 1,500 as before, also after a wipe or a rollback | The same file, and a new mutation of a fast mote's row |

The meters keep no frame's own time. So a fast mote that sent 4,970 within one of its eleven hours would pass, as it does in `frostline check`.
