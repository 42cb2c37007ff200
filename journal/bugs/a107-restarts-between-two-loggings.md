# A107: restarts in turn leave hours `unconfirmed` if the loggers are slow

**Who found it.** An independent recorded history of real daemons. It is open.

**How it showed.** Six motes logged twice a day. Between two loggings each was restarted, 75 minutes after the one before. Every hour between the two flights stayed `unconfirmed`, though five motes were always up.

**The cause.** The drone orders restarts only by the pages between them. A round with no reading stores no page, so all six restarts look like one blackout.

**What was tried.** `Closing.close` can store an empty page whenever a round that can seal has a newly booted mote, as it does for a round with a list: `self.can_seal and self._sums[NEW] and branch.wave.turn > 1`.
That makes the test pass. It changes every simulated run that has a restart, and has not been through the round's tests or been measured for flash, so it is not in.

**The test.** `tests/known/test_verdicts_of_flights.py`.
