# A63: a visit that a flash did not take passed for another flash

**Found by** an independent test of the core.

**How it showed.** A mote's flash took no writes during a visit, and the mote then restarted. It was said to have another flash, and was `behind` for a window.

**Cause.** It no longer remembered that visit, which is the sign of a rollback or of a second board.

**Mend.** A mote says so when its flash has not taken a visit. The drone then keeps the visit before, and expects no more than that.

**Wrong guess.** The mark for a setting that is only in RAM was to serve. A clock that needs no correction never has it.

**Test.** `tests/device/test_forgotten_visits.py`.

**Cost.** One bit of a reply.
