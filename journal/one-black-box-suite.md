# One black-box suite

## The problem
There were two suites, `checks/independent` and `checks/outsider`, each written without sight of the other. Each had its own reader of a run, its own scenario writer, its own
GF(256), its own account of who is silent, and its own version of most rules. A change to a promise had to be made twice, and each suite's rules saw only its own
eleven seasons. They are now [one](../checks/README.md), merged without reading the vault's protocol code.

| option | verdict |
| --- | --- |
| keep one suite and drop the other | no. Each had rules and seasons that the other lacked |
| share the readers, and keep two sets of rules | no. The rules are most of the duplication, and each would still see half of the seasons |
| **one record, and each rule once, in its stricter form, on all 22 seasons** | yes. It costs more decodes, since every flight now gets the trials of both |

A rule is now a small function that yields whether each case holds. So the runner can count cases, and requires every rule to meet one. Before, it required that of eight.

## The seasons
All 22 keep their names. For each, the old and the new code wrote the scenario, layout, links, readings and command line, and these were parsed and compared. They are equal,
except that flights are listed in order of time, and that a large season's look names every mote where it named a disc that held every mote.
The steps of the live seasons are as they were. `hosts` had just been changed for the observer, and is carried over as it then stood.

| was in | seasons | is in `checks/seasons` |
| --- | --- | --- |
| `independent/seasons.py` | `landslide`, `silence`, `amnesia`, `window`, `heavy-churn`, `heavy-churn-processes`, `light-churn`, `ribbon`, `ribbon-processes`, `fog`, `blackout` | `large.py` |
| `outsider/staged.py` | `slide`, `neck` | `small.py` |
| `outsider/staged.py` | `hosts` | `hosts.py` |
| `outsider/stacked.py` | `clocks`, `rejoin`, `grounded`, `loop` | `small.py` |
| `outsider/live.py` | `signals`, `flood`, `winter`, `falling` | `live.py` |

## The rules
| in `independent` | in `outsider` | now | where they differed |
| --- | --- | --- | --- |
| 0 the season was played as written | `hold_to_plan` | `played_as_planned`, `those_who_are_up_answer` | A fault must start within 3 minutes. A drained battery no longer excuses it |
| | `clients_saw_no_trouble` | the same | |
| 1 a sealed reading is in codewords | | `sealed_is_in_codewords` | Large seasons only, since a small one may fly over a single mote |
| 1 on 40 other motes | `sealed_means_saved`, `mixed_and_spread` | `on_forty_other_motes` | More than 40, with weight on each symbol. Large seasons presume no absent mote a holder, as before |
| 1 twenty mix it outside any quarter | `mixed_and_spread` | `twenty_outside_any_quarter` | A patch round every mote, and strips too |
| 1 no quarter holds most | `sealed_means_saved` | `no_quarter_holds_most` | Likewise |
| 1 on most of the roster | | `on_most_of_the_roster` | |
| 1 a seal is durable | | `a_seal_is_durable` | |
| 2 a quorum decodes | `any_quorum_decodes` | `a_quorum_decodes` | Missing a roll call that fell short is no excuse for not counting |
| 2 a quorum has full rank | | `a_quorum_has_full_rank` | |
| 2 no blind set is a quorum | `any_quorum_decodes` | `no_blind_set_is_a_quorum` | Both searches: six that wander and four from a fixed centre |
| 2 what is older than the window is given too | `erases_only_for_room` | `gives_what_is_older_than_the_window` | A mote is excused above 200,000 bytes, not 131,072, and excuses no other |
| | `erases_only_for_room` | the same | Likewise |
| 3 each offer is in the ledger once | `hold_to_plan` | `each_offer_is_in_the_ledger` | Times must agree in all scripted seasons |
| 3 an id is used once | `never_dropped` | `an_id_is_used_once` | |
| 3 only a mote that is down refuses or is mute | | `only_the_down_refuse` | Scripted seasons only, since a live mesh may be down as a whole |
| 3 one fate, never early | `never_dropped` | `one_fate_and_never_early` | |
| 3 an unsealed reading is reported expired | `never_dropped` | `unsealed_is_reported_expired` | The grace is 2 hours, not 3. A rollback to after the reading is no excuse |
| 3 an accepted reading comes back | `never_dropped` | `accepted_comes_back` | Nor is it here |
| 4 no wrong value in a decode | `never_wrong` | `no_value_is_wrong`, `no_time_is_wrong` | Neither an id nor a payload may come back more often than it was offered |
| 4 a verdict for each hour, and the exit status | `honest_verdicts` | `a_verdict_for_each_hour` | |
| 4 complete exactly with a current quorum | `honest_verdicts` | `complete_exactly_with_a_current_quorum` | |
| 4 a complete hour lacks nothing sealed | `honest_verdicts` | `complete_hides_nothing` | |
| 4 what can be solved is returned | | `what_can_be_solved_is_returned` | Every decode, not two of a flight's |
| | `archive_keeps_its_word` | `the_archive_loses_nothing`, `the_archive_is_never_wrong` | |
| | `gaps_are_said_aloud`, `complete_stays_complete` | the same | |
| 5 stale answers and junk spoil nothing | | `poison_spoils_nothing` | Two quorums, with the junk of both suites |
| 5 no sound mote gives false data | | `only_the_corrupted_are_suspects` | |
| 6, three rules | `fixed_budgets` | `at_most_1500_frames`, `at_most_116_bytes_a_frame`, `at_most_256_kb_of_flash` | Bytes are held to the hour's own frames, not to the peak |
| 7 99% seal within 90 minutes | `sealing_goes_on` | `sealed_in_90_minutes` | Neither flipped bits nor an hour's count above k leaves a reading out |
| 7 99% seal within 3 hours | `sealing_goes_on` | `sealed_in_3_hours` | Both of all that are due, and of those not due in 90 minutes |
| 7 a backlog seals | `sealing_goes_on` | `a_backlog_seals` | Only a loss of the reading itself is an excuse |
| 8 catches up before it counts | `catches_up_before_it_counts` | the same | It must hold both what it held and what its neighbours hold |
| 8 a lone mote refills in 3 hours | `catches_up_before_it_counts` | `a_lone_mote_refills_in_3_hours` | Both the motes that a season names and those found to be alone |
| 8 current again after 50 hours | `counts_again` | `counts_again` | No excuse for loss, echoes, a later fault, an old write-off or a poor link |
| 8 untouched is current | `sound_motes_count` | `sound_motes_count` | A crash just after the flight is no excuse |
| 9, three rules | | `mistakes_get_one_line` | |

Every kind of decode of both suites is kept. Their random draws of patches and junk are not the old ones, since one generator now makes both kinds.
The old suites also printed figures that no rule used, such as median waits and energy, and those are gone.

## The mutations
There were 12 and 22, and two were the same. Each must now draw a breach that the true record does not have, which was `outsider`'s stricter demand.
`outsider`'s are applied to every small season as before, and keep their names but for `huddle_the_holders`, which is `thin_one_symbol`. `independent`'s are applied to `amnesia` or `window` as before.

| in `independent` | now | | in `independent` | now |
| --- | --- | --- | --- | --- |
| `other_payload` | `send_another_payload` | | `slow_seals` | `seal_slowly` |
| `dropped_row` | `drop_a_row` | | `chatter` | `overspend`, on the small seasons |
| `false_seal` | `seal_falsely` | | `borrowed_clock` | `stamp_an_hour_late` |
| `forgetful_motes` | `give_old_answers` | | `huddled_holders` | `huddle_the_holders` |
| `counted_too_soon` | `count_too_soon` | | `erased_for_age` | `lose_an_old_reading`, which leaves it in place while it is in the window |
| `vanished_reading` | `rename_a_reading` | | `late_expiry` | `expire_late` |
