# Two boreholes had one site_id

**Found by** an independent test of the clients.

**How it showed.** T1+50 and T1-50 were both exported as `s-T1-50`.

**Cause.** All punctuation became a hyphen, since `tsp` cannot read some of it.

**Fix.** Where that would make two alike, their punctuation is spelt as in an address: `s-T1%2B50`.

**Test.** `test_names_that_differ_only_in_punctuation_get_different_site_ids` in `tests/exports/test_export.py`.

**Cost.** A borehole's `site_id` may change when a mote with such a name is added. All others are as they were.
