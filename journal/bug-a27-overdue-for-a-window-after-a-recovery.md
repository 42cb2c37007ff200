# A27: flights on time were overdue for a window after a recovery

**Found by** an independent test of the drone, on real daemons, after [the first mend](bug-overdue-after-a-recovery.md).

**How it showed.** With flights every 1.5 hours and a window of 4, `fly` said `OVERDUE` once after a `--recover`, and three times if the archive had been lost.

**Cause.** Only a flight that was sure of its whole window put the next one off. For a window after a recovery none can be, since no mote vouches for the time before.

**Mend.** Meanwhile two kinds of flight put the next one off too. One is the flight that sees the lost rosters close, if it has heard a quorum. By then all but half a quorum of motes have been met since the recovery, or retired. The other is a flight whose covers reach back to within an hour of that closing. It bears on the deadline only, and on no verdict.

**The same after an upgrade.** An independent test of the operator's tools saw it for a window after all motes had restarted. So a flight over real motes also puts the next off if it has taken all from every mote in service, and none has had flash errors. A quorum would not do: the motes cannot tell a restart from a rollback, and one that was not met may hold what they lost. The deadline then stands, and so it does on a live mesh, whose flights do not ask for all (`test_a_flight_that_takes_all_from_every_mote_puts_the_next_off`, in `tests/device/test_restarts.py`).

**Tests.** `test_nor_does_the_recovery_of_a_lost_archive`, `test_each_flight_after_a_recovery_puts_the_next_off_by_a_window` and `test_but_not_one_that_may_have_left_readings_behind`, in `tests/device/test_lost_records.py`.

**Cost.** None is known. Until the recovery has met enough motes, `fly` may still say `OVERDUE`, and says how many it wants.
