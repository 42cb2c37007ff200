# `watch` called readings late that a run's own flights had brought

**Found by** an independent test of the clients.

**How it showed.** For a calm run of 56 hours with two flights, `report` had 557 readings home, and `watch` had 80 "lost or in doubt".

**Cause.** A scenario's flights are in no archive until they are replayed, and `watch` took what the archive lacked for unfetched.

**Fix.** What had sealed by such a flight is "not looked at", as in `report --quick`. The flights' gaps are shown as before.

**Tests.** `test_what_a_runs_own_flights_may_have_brought_is_not_called_late`.
