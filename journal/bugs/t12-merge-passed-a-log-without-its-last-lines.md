# T12: `merge` passed a log that lacked its last few lines

**Found by** an independent test of the operator's tools.

**How it showed.** With the last one to eight lines cut off, `merge` and `check` exited 0, and a seal of the last minutes could be `pending`.

**Cause.** A lost event shows by a later number of its host, and a host's last events have none. Nothing marked the log's end.

**Fix.** The observer waits for its fetchers, and then writes `ObserverEnded`. Without that `merge` leaves the run unfinished, unless it is given `--stopped-early`. To start the observer again does not make a cut log whole: one that had seen the run's end must itself have ended.

**Cost.** An observer that is stopped between the last hour and its exit takes that word too. An earlier release cannot read the new logs, and its own have no mark to miss.

**Tests.** `test_a_log_that_lacks_only_its_last_lines_is_not_judged`.
