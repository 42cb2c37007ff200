# T7: a stalled host misdated readings, and half a record passed for a whole one

**Found by** an independent test of the hosts, and a check of the suspects.

| how it showed | cause | fix |
| --- | --- | --- |
| A host's gateway was paused through a flight, and its later readings were 48 minutes wrong | its motes' clock stood still while its threads carried the drone's visits. The clocks were set, and then leapt | a host passes a request on only once its motes' clock has reached the time at which the request came. After two seconds it answers nothing |
| With a CSV file cut in half, `check` passed or blamed the drone, and `report` counted half | nothing said how long a file should be | `run.json` has each file's lines, and its readers refuse a shorter one. Earlier runs' views are held against their logs |

The drone brackets a mote's clock between its request and the reply, so a request that is merely late does no harm, and no tolerance is needed.
The same cut misled `fly`, which replayed an earlier flight as the last; `watch`; `up`, which resumed on half the links; and `refresh`, which wrote half a log over whole views.

**Tests.** `test_the_drone_sets_no_clock_that_stands_still` in `tests/cluster/test_hosts.py`, and `tests/record/test_cut_short.py`.

**Cost.** The motes of a stalled host do not answer that flight, as a frozen mote does not. `run.json` gains `lines`.
A cut in `links.csv` of a run that an earlier release finished, or of one that never finished, cannot be known.
