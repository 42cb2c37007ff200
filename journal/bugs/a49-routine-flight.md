# A49: after a routine flight, `status` said that nothing seals

**Found by** independent tests that followed the tutorial, and of the drone.

**How it showed.** The plan's routine route passes a quorum and a few more. `status` took all the others for dead, said `NOT SEALING`, and listed them to be replaced. Apart from that, the wear of a 4 MB flash was 16 times too high.

**Cause.** The drone does not know its route, and notes as silent each mote that it has not met. The page took that for death. Wear was divided by the usual flash's size.

**Mend.** `watch/off_route.py` asks what else speaks against such a mote. It stays silent if the flight met no quorum, if it has missed a roll call, if its neighbours on the route have lost it, or if no links join it to the route. Otherwise it is `unvisited`.
No mote is spared while readings wait and none seals. The first mend overlooked that, and an independent test showed it.
Another showed that a logger off the route was called stopped while its last rows waited for a round. Rows since its mote's last visit now count only once they are three hours old (`tests/sites/test_risks.py`).
A third found two more. A dead mote's own old link still joined it to the route, so of a landslide only the rim was named; now the later report of a link's two ends stands.
And `fly` had a second copy of the test for readings that have waited long, which took a reading that was lost in a wipe for one. Both now use `drone/waits.py`.
Each flight notes the survey's quorum and flash in the record.

**Options.** To spare every mote of a flight that called no roll would never show a death to a team that seldom calls one. Fresh seals alone say nothing of a mote that logs once a day.

**A short visit.** One to fewer motes than a quorum still counted all the others as silent. For some hours it cannot be told from a flight over what a landslide has left, so the alarm had been kept. But only the operator knows the route, and `--roll-call` is how they say that it was the whole basin.
Now the same signs decide after any flight. Links are followed from the last quorum of motes to report, since one mote may know of none. A flight over few survivors with no roll call says that they are no quorum, and names the dead once readings have waited three hours.
That also spared motes that had never reported, after a first flight that met no quorum. A replay of an earlier release's scripts showed it, since one could no longer set up its alert. Now none is spared until a quorum has reported.

**Tests.** `tests/watch/test_routine_flights.py`.

**Cost.** Neighbours report a dead link for seven hours, so without a roll call a death shows that much later. An archive of 0.4.0 is judged as before until its next flight.
