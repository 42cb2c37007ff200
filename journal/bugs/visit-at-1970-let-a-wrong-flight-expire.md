# A visit to a board at 1970 let a wrong flight expire a young reading

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A mote took a reading, booted at 1970, and was visited. Its clock was then set, and a confirmed flight was 60 hours fast. The reading expired at under an hour.

**The cause.** Gaps count from the first visit after a reading. So the step back was left out, and the step forward passed for a sleep of 57 years, which bore out any flight.

**The fix.** A gap that is longer than a survey's ten years is no sleep.

**The test.** `test_nor_if_the_first_visit_found_it_at_1970` in `tests/mote/test_clock.py`.

**What it cost.** An outage beside such a step does not count, so that expiry is late by it. A shorter step forward and a wrong flight, each of over a window, still look like a sleep.
