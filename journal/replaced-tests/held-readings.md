# Tests that changed with held readings and the store's last known bugs

| test | change | why |
| --- | --- | --- |
| `device/test_fates`: `test_and_restarts_while_it_takes_none` and `test_and_one_restart_among_seals_that_are_out_of_order` | They lost the mark of M15, and the weaker assertion that stood before the promised one. The first has a further case of 45 boots | The bug is mended |
| `mote/test_hearsay`: `test_and_if_that_window_is_the_longest_that_the_flash_allows`, which was expected to fail (S20) | It is now `…_that_a_survey_may_have`. It plays the longest window that is accepted, for five surveys and six loads, where it played 830 hours at one load | A new survey cannot have 830 hours. For one that exists, that history still misses pages, and is among the limits of the design |
| `drone/test_next_flight`: `test_a_survey_whose_flash_cannot_spare_twelve_hours_is_told` | It has 300 motes, and the same three cases around their longest window | At 3,000 motes those windows are now refused |
| `mote/test_settings`: `test_a_refusal_offers_mends_that_are_each_accepted` | One refusal offers a k of 310, where it offered 328 | It follows the new limit |
| `store/test_any_misread` | Its flash and its history moved to `support/store/histories.py`, unchanged | `store/test_held` uses them too |
| `support/ram_tables` | It counts the held ranges, a count in each tally and two registers. It counts 8 unfinished moves, where it counted 64 | The code now has that cap. The limit is the same |
| `store/test_spreading`: `test_a_round_whose_codewords_reached_nobody_has_spread_nothing` | Its wrapper of `Branch.close` passes on one more argument | That method now takes the round's list |
| `inputs/test_follow_histories` | Its stand-in for `Sensor.submit` takes `urgent` | The method does |

## The teams' rig reads notices of ranges
`tests/support/drone/teams.py` took the name in each notice of a seal for a reading's id. A mote now also names a range of serials, so `test_a_merge_keeps_all_that_is_sound_and_claims_nothing_false[14-False]` raised `KeyError` before its assertion.
The rig now counts every reading of that mote in such a range as sealed. Seeds, steps and assertions are unchanged.
