# A45: lost and refused readings lay outside every named stretch

**Found by** an independent recorded history, and a test of the operator's tools. K3, K14 and A31 are of the same kind.

**How it showed.** A mote booted with a clock three hours behind, which was then put right, and its outage was named nowhere. Refusals under a wrong clock were misplaced, or counted twice. Readings that damage took from the archive were not named. Nor was anything of a mote that was never heard, or was wiped before the first flight.

**Cause.** Numbers prove that nothing lies between two readings. The archive took their stamps for the true times of that, whatever the reports said of the clock. It believed a spell of refusals likewise. And a report vouched for what its visit had fetched, even once that was gone.

**Mend.**
- `drone/placing.py` judges each interval between two dated reports. If the clock stepped in it, only the boot that the first visit had set proves anything. So it is if a later boot's stamps go back, or overlap another's. A lead that is found after a restart no longer costs the boot before it (A31).
- A lead is also noted for a mote that was met before the drone's clock was trusted. Drawn histories found that.
- `drone/refused.py` names the counter's stretch wherever the clock was wrong, and takes that many from the spells.
- Damaged hours are a silence of every source, until its next report or its numbers cover them.
- Every listed mote has an account, and the time before it is known to have run is named.

**What cannot be mended.** A clock may jump ahead after a mote's last visit, and the mote then die. Its stamps look just like those of a mote that took no readings for that long, so its silence begins late by the jump. A jump back that a longer loss hides is alike.
The one answer that is never false is to call every mote silent since its last visit. But promise 4 lets numbers prove a period whole, and allows a time to be out by its source's own jumps. Routine flights pass only some motes, so all others would be silent for good. This rest of K3 keeps a test that is expected to fail.

**Wrong guess.** To trust no boot that no visit had seen. A board that loses power each night would then be silent from flight to flight.

**Tests.** `tests/device/test_named_stretches.py` and `tests/device/test_drawn_flights.py`.

**Cost.** A mote that restarts and also stalls between two visits cannot be told from one whose clock was put right, so it is silent from the restart to the visit. `missing.csv` has one more row for each mote that was switched on after hour 0, and `silent_sources` counts those.

**Refusals during a long visit** were still counted twice, as an independent test found. The counter was read at the visit's end and dated by its opening. It is now read at the opening too, if the mote has refused anything, which costs one request (`tests/device/test_long_visits.py`).
