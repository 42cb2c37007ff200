# A47: sorties set no clock, and one mote undated them

**Found by** an independent test of the drone, on real daemons.

**How it showed.** Three sorties without `--trust-clock` never set a clock, and all hours between the first two flights were a gap. One mote with a wrong clock, met by two sorties, cost the flight its date and its roll call.

**Cause.** Each sortie waited for half of all the survey's motes to agree. And whether two sorties had one clock was put to the motes that both had met, however few.

**Mend.** Once most of its share of the motes agree, at least two, and most of those met so far, a sortie trusts its clock for each further mote that agrees. Two sorties that their motes uphold have one clock.

**Wrong guesses.** That trust was first for good. An independent test had two wrong motes by the camp uphold a wrong clock, which then set three sound ones.
And to carry the votes on from sortie to sortie. The computer may have been off in between, and the first sortie would still set nothing.

**Tests.** Three of `tests/device/test_wrong_clocks.py` have `sortie` in their names.

**Cost.** A mote that is out is still set only once half of all have agreed, or with `--trust-clock`.

**Routine flights.** A later independent test flew past four of nine motes, without `--trust-clock`. The first flight had told those no time, and had found no page, so nothing dated their runs and the hours up to the second flight were a gap for good.
A mote that has booted only once had begun its run when the drone first met it, so that now dates it (`test_routine_flights_leave_no_gap…` in `tests/device/test_forgotten_visits.py`).
To trust the clock once most of a *quorum* agree was built and undone. It set clocks in flights that the other motes then outvoted, which the contract forbids. So such a route still sets no clock on its way without `--trust-clock`, and warns of that.
After a restart of all, such a flight still dates no run, since only uptime could show that the next meets the same boot, and no mote's clock may date a loss. That is open under A14 (`tests/known/test_untold_time.py`). A mark of the visit with no time on it, which the drone dates afterwards, would mend it.
