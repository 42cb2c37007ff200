# One flight with a wrong clock expired pending readings at once

**Found by** an independent test of the mote's core, on real daemons, and by trying a suspicion from the list.

**How it showed.** A cut-off mote had one pending reading, and two flights met it. One had a confirmed clock that was over a window fast, or slow. The reading expired at an age of about an hour, and never sealed.

**Cause.** Expiry took the distance between two visits for time that had passed, to allow for outages. Promise 3 does not assume that the drone's clock is right.

**Mend.** The visits may add to a reading's age only what the hardware clock shows too, in its last gap or at the last boot. So neither clock alone can expire a reading early. If both are wrong alike, the mote sees just what a long sleep would show it.

**Test.** `test_a_flight_with_a_wrong_clock_expires_no_reading`, in `tests/mote/test_clock.py`.

**Cost.** Visits allow only for the last outage, so after several an expiry is later than it was, as promise 3 allows. Two more words of RAM. [A later mend](wrong-flight-after-1970.md) counts all gaps.
