# T50: rows counted as taken wrongly, or as new

**Found by** an independent test of the clients.

**How it showed.** A rename offered a whole file again. A new live mesh passed over what an old one had sealed. Rows that went with a live mote's blocks were never offered again.

**Cause.** A row was known by its payload under the present name. One true seal vouched for the whole record. Only wipes and rollbacks counted as losses.

**Fix.** A row that was taken under a former name keeps that payload, and records join across names. The record's newest seal is tested before anything is added, and if it is unknown none is trusted. Any fault that loses data makes a live mote's pending rows due again.

**An independent test of this mend** found that one flipped bit then had every pending row taken twice. After such a fault the client now looks for the reading on the mote's flash (`testbed/live/kept.py`).

**Tests.** `tests/sites/test_own_rows.py`, `tests/inputs/test_follow_histories.py` and `tests/live/test_waits.py`.

**A test of the manual's commands** found that only rows of a file counted as lost after damage. `reading` now says so too, and its wait ends (`tests/live/test_waits.py`).
