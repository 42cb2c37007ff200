# T66: a lost file's gap was put down to the logger

**Found by** an independent test of the clients.

**How it showed.** A mote took an older file that filled a gap, and was wiped before those rows sealed. The gap's only cause was `not_offered_then`, so nothing told the team to submit it again.

**Cause.** `Causes.between` allowed for an older file only if later readings were `missing`, or the last flight had not heard the mote.

**Fix.** A gap that has no other cause is also `silent` or `refused` if its mote was so at any time since the gap began.

**Cost.** A plain restart adds `silent` to the logger's own earlier gaps, since a wipe looks the same.

**Tests.** `tests/sites/test_whose_rows.py`.
