# O1: a flight took the mark off a time that the office had proved wrong

**Who found it.** An independent test of the office.

**How it showed.** Readings arrived three hours before their stamps, and were in doubt. Once a flight had brought them through other motes, they were `stamped`.

**The cause.** The arrival bounded only the readings that the archive lacked.

**The fix.** Every reading whose stamp is later than its arrival is bounded by that, in the exports, the counts and the versions by which an export knows what has changed.

**What it costs.** Each command reads through the office's table once more. A mote with such readings has its summary made anew.

**The test.** `test_such_a_stamp_stays_in_doubt_once_a_flight_has_brought_its_reading` in `tests/office/test_archive.py`.
