# A13: a killed flight forgot the flashes that it had met

**Found by** an independent test of the drone, on real daemons.

**How it showed.** A wiped mote that a killed flight had met stayed `behind` for a second window.

**Cause.** A flash's life was noted in memory, and saved only at a landing. The next flight dated the loss afresh.

**Mend.** A new life is saved before the mote is told the time. One that is met while the clock is in doubt is saved too, and dated once a clock is trusted.

**Test.** `test_a_killed_flight_remembers_the_flashes_that_it_met`, in `tests/device/test_flight_mishaps.py`.

**Cost.** The record of rosters is written once for each new flash, so at every visit of a survey's first flight.
