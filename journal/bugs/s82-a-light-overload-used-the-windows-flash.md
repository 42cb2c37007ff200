# S82: a load of under twice k used up the window's flash

## How it showed
An independent test of the round offered eight motes 1.9 times k for 38 hours, and then 0.9 times k. For about 14 hours after that, no reading sealed or was stored on another mote.

## The cause
With nothing to spare, each page could still take two periods' worth of flash, in round after round. The guard against overload needed rounds that were offered over twice k and left readings behind, and these did neither.

## The fix
A mote already counts the new readings since each segment of its flash was opened. If that count is ahead of its clock, the load has been over k (`Ages.is_over_k`). A leader then lets pages use the spare room but for a reserve, and after that takes only what k gives between two rounds (`Closing._rationed`). If that lasts, a source refuses readings before its pending ones take the window's room.

Two other designs were not built. A balance that every page must ask would also slow the mesh after failed rounds at loads under k. Lowering the guard's threshold from twice k to k would do nothing, since these rounds left no reading behind.

Three mistakes were made on the way. At first only fresh readings had the ration, so young ones that a flight had fetched never sealed. And sources at first refused readings after any rationed round, which a single upload caused. Last, an upload's source took the reserve for room to spare, and its old rows kept a cut-off mote's backlog from sealing.

## The cost
What is offered beyond k now waits, or is refused, once the spare room has gone. Before, it sealed at the expense of later readings. The backlog seals only as room comes free, or is fetched by a flight. If sources were refusing when the overload ends, they may refuse a few readings in the next hour.

## The test
`test_an_earlier_overload_makes_no_reading_late`, in `tests/mote/pages/test_bystanders.py`.
