# T67: a long table mixed the repeated hour

**Found by** an independent test of the clients.

**How it showed.** A table with a row for each depth lacked its top depth in the first 02:00 of the night when summer time ends. That depth's value of the second 02:00 was stored an hour early.

**Cause.** Values were gathered by their written time, and a new row began only when a depth came again.

**Fix.** A depth's nth value of a time joins that time's nth row, which also mends tables that go depth by depth. In a repeated hour a row is refused unless each of its depths has that time equally often. If all have it once, their lines must follow each other.

**Cost.** Such rows need their offsets written, even where a person could tell from their order.

**Test.** `tests/inputs/test_repeated_hour.py` leaves out every value, and every pair.
