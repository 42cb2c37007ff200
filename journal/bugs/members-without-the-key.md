# A change of key put motes on the roster that never got the key

**Found by** an independent test of the operator's tools.

**How it showed.** Four visits of twelve broke off just after their opening. All twelve became the roster, the four were cut off, and nothing sealed.

**Cause.** The roll call took in every mote that had opened a visit.

**Mend.** A roll call that changes the key counts only the motes that have said that they hold it.

**Tests.** `test_a_mote_whose_visit_ends_before_it_has_the_new_key_is_not_on_the_roster`, in `tests/device/test_lost_records.py`.

**Cost.** Such a mote is written off until the next roll call.
