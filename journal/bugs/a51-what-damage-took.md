# A51, A55, A59: what the archive had lost was misjudged

**Found by** independent tests of the operator's tools, and of the core (A59).

| id | it showed as | cause | mend |
| --- | --- | --- | --- |
| A51 | Pending readings that damage took were never fetched again, though their mote was visited twice | Visits from before the damage were told by their times. An undated flight is filed early, and two teams' flights overlap | A visit counts only by its report, which names its flight |
| A55 | An hour stayed `complete` without sealed readings whose times had been corrected into it | Damage is noted by the hours of stamps | Those hours are also moved by each correction and each jump of a clock. That is done on reading, so it holds for archives of 0.4.0 |
| A59 | After a restore, one read error hid 30 readings from every later flight | A mote ignores the drone's notice after a failure, and so kept that of the lost archive | After a report with new flash errors, the next visit lists all the mote's readings |

`archive check --mend` also made an empty file into a whole archive with nothing in it. It now refuses.

**Tests.** In `tests/drone/test_two_teams.py`: `test_the_first_visit_after_damage…`, `test_damage_takes_the_verdict…`, `test_a_read_error_after_a_restore…` and `test_an_empty_file…`.

**Cost.** The archive cannot tell whose readings a lost page held. So any mote's wrong clock may take a verdict from an hour that lost nothing, until a flight confirms it again.
