# The checkers, after expiry went

Promise 3 used to let a full source give up a pending reading from before the window, and report it as `expired`.
It now lets a source erase a pending reading only once a drone has fetched it. The checkers follow that change.

| where | before | now | stricter or looser |
| --- | --- | --- | --- |
| `audit/promises/p3_no_loss.py` | An expiry was a breach if it came within the window or with room to spare. A creeping clock excused an early one. | Every expiry is a breach. | stricter |
| the same | A pending reading could be absent from a flight only if it had expired. | It may be absent only if an earlier flight returned it and met its source, and the source was then offered a reading with its flash three quarters full. | The new contract's one exemption replaces the old one. |
| `audit/promises/p7_liveness.py` | An expiry ended a reading's claim to a seal. | Only the end of its window does. | stricter |
| `checks/rules/saving.py`, `checks/history/rules/readings.py` | They allowed an expiry a window after the offer, on a source that was short of room. | Every expiry is a breach. | stricter |

These tests asserted the old exemptions, and were replaced:

| removed | replaced by |
| --- | --- |
| `test_when_a_reading_of_hour_1_may_expire`, `test_it_may_only_give_way_to_another` and `test_or_for_a_flash_that_is_full_by_its_own_size`, in `tests/audit/test_rules.py` | `test_no_clock_or_full_flash_excuses_an_expiry` and `test_a_pending_reading_gives_way_only_once_it_is_fetched` |
| `test_a_backlog_is_owed_no_seal_once_it_has_expired` and `test_only_a_clock_that_crept_lets_a_backlog_off_by_an_early_expiry`, in `tests/audit/test_sealing.py` | `test_a_backlog_is_owed_a_seal_unless_its_window_ends_first` |

## A closed page under a new roster
`test_a_closed_page_does_not_seal_under_a_new_roster_that_is_short_of_a_quorum`, in `tests/mote/test_false_seals.py`, required a closed page to seal under a new roster of 46 motes, which is a quorum.
That recount [could make a `complete` false](../one-roster-for-a-page.md), so the leader now gives the page up. The test now requires that neither roster seals it. A third case, with no new roster, shows that the same steps do seal.
