# T120: an error code before a logger's swap took the other depths out of the series

**Who found it.** An independent test of the fix of T85. No release had it.

**How it showed.** A thermistor read -6999 for the last 48 rows before its logger was replaced. All depths of those rows became conflicts.

**The cause.** The search for a leap from the ground's temperature compared raw values, error codes among them.

**The fix.** It compares only measurements.

**The test.** `test_a_thermistor_that_failed_before_a_swap_costs_no_value_of_the_others` in `tests/sites/test_origins.py`.
