# T6: `plan` judged another survey than was asked for

**Found by** an independent test of planning.

| how it showed | cause | fix |
| --- | --- | --- |
| With k = 720 on 180 motes it passed, and the real load sealed only 95.7% in time | drawn traffic has one reading a mote at most. The landslide's run lost load from k above 60% of the motes | both runs draw k, evenly over the living motes |
| Degrees under `X,Y` along a valley were taken for metres, and the plan passed | the test was of the span over the root of the count | a spot under 10 across that lies far from 0,0 is refused too, also across the 180th meridian, and in a route |
| Half of an outline got no mote | polygons in a GeometryCollection were passed over. The lobes of one that crosses itself also counted against each other | every polygon is taken out of any collection, and made valid |
| `--buried-percent 40` ended in a traceback | the buried were rounded up, and the loss down | no more are buried than are lost |
| At 79° N a sortie of 40 minutes took 40.56 | 1% was allowed for a map that may be 5% out | the allowance is the map's worst scale on the route |

**Tests.** `tests/plan/test_what_was_asked.py`.

**Cost.** A plan with k above 60% of its motes takes longer, shows more energy, and may no longer pass. `sim` still draws one reading a mote at most, as docs/scenarios.md says, so that every seed keeps its season.
A bench of a few metres must be measured from near its corner. Runs and surveys that exist are read as they were made.
