# T46: an error code in °F flagged good values

**Found by** an independent test of the clients.

**How it showed.** With the code 0, every 32 °F was flagged.

**Cause.** Codes were compared with °C both as given and as converted.

**Fix.** For a deployment with a `unit` they count only as converted.

**Cost.** None.

**Tests.** `tests/sites/test_own_rows.py`.

**A later test** declared the code after the file had gone in, which no submission could check. A value that only the conversion of a code gives, such as -17.7778, is now flagged whatever `unit` says, and the export and `load` ask for it (`tests/sites/test_turns.py`).
A code that converts to a round number, such as 50, still needs `unit` unasked, since a record does not keep the unit that it was written in.
