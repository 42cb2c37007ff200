# A roll call put to use a key that a retired mote had

**Found by** an independent test of the operator's tools.

**How it showed.** A change of key fell short. A mote of that flight went missing, and `--retire --roll-call` put the waiting key to use. The retired mote changed over with the rest.

**Cause.** Retiring a mote left the waiting key alone.

**Mend.** A real drone makes another key if a mote is retired while one waits.

**Tests.** `test_a_key_that_waits_is_not_put_to_use_once_a_mote_that_has_it_is_retired`, in `tests/device/test_lost_records.py`.

**Cost.** None.
