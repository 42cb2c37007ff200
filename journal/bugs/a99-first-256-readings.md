# A99: a boot's first readings were lost and named nowhere

**Who found it.** Independent tests of the mote's store and of the operator's tools.

**How it showed.** A source erased its first 256 readings, which never came home. `missing.csv` had no row for them.

**The cause.** A boot's first number was known only modulo 256, and two reports of one boot vouched for all between them.

**The fix.** [A row for each visit](../visit-rows.md) has the boot's first and next numbers, and the missing are that range less those at home. Where no visit learnt the first number, the time before the boot's first reading at home is `unchecked`.

**What it costs.** Archives of earlier releases gain an `unchecked` row for most boots.

**The test.** `test_the_first_256_readings_of_a_boot_are_named_if_they_are_lost` in `tests/device/test_lost_evidence.py`, and the drawn losses of `test_drawn_evidence.py`.
