# Tests that changed when visits got names

The split of the survey state changed only how tests spell a field. These tests changed in what they ask.
Unless another file is named, they are in `tests/drone/test_teams_in_the_air_at_once.py`.

| test | what changed, and why |
| --- | --- |
| `as_of_0_4_0`, a helper of five tests | It emptied `sent_to` and `last_sent`, which are gone. It now stores the record in the form of 0.4.0, and takes the names of that team's visits from the motes, since 0.4.0 gave none. Their assertions are the same |
| `test_a_copy_from_mid_sortie_lacks_the_rest_until_it_is_merged` | It demanded `OLD ARCHIVE` of a copy from the middle of a routine flight, and A83's test forbade it for the same file after a kill. No drone can tell those apart, and a routine flight gives no order. It is now `…lacks_the_rest_if_a_roll_call_may_follow`: the old demand holds for a roll call and for a first sortie, and the opposite for a routine flight. `test_and_if_the_rest_has_erased_a_motes_word_of_a_third_team` keeps the old demand for the one routine flight that can do harm |
| `test_a_killed_flight_with_0_4_0_is_no_missed_one` | It is now `test_a_visit_that_0_4_0_did_not_record_is_not_called_a_missed_flight`, with A83's lost reply as a second case. The assertion is the same. Such a flight now says `FLY AGAIN` and withholds verdicts, where 0.5.0 took the visit for its own |
| `tests/known/test_teams_at_once.py` (A69, A83) | Its marks are off, and its cases moved here: the leads −60 and −330 of `test_nor_for_a_slow_clock…`, `test_a_visit_seconds_after_one_by_0_4_0_is_doubted`, the lost reply above, and `test_a_file_without_its_log…` |
| `tests/known/test_older_backup.py` (A82) | Its mark is off. It is `test_no_verdict_stays_that_the_lost_roll_call_had_made_false` in `tests/drone/test_cut_archives.py`, for both orders of the merge |
| `tests/known/test_older_backup.py` (A86) | Its mark is off. It is `test_an_older_backup_gives_its_verdicts_back…` in the same file as A82's, with the same history and demand |
| `tests/drone/test_merge.py`: `test_but_no_lost_cover_that_a_later_flight_may_have_voided` | It demanded gaps after any later flight, which is A86 itself. The same history and demand now run with a later flight that voids covers, and with one by 0.5.0, of which nothing is known. After a routine flight the verdicts must come back |
| `tests/device/test_in_the_air.py`: `test_probes_of_the_dead…` | It patches `DIRECT` in the module to which that line has moved |
| `tests/device/test_lost_records.py`: `test_a_recovery_that_dies_undated_allows_for_no_flight` | It is now `…allows_for_no_later_flight`. The case with a flight after the recovery is unchanged. The case with none demanded `OLD ARCHIVE`, because times could not show that the motes' visits came before the recovery. Names show it, so that case now demands no such warning, and no `complete` |
| `tests/formats/test_versions.py`: the checksum of the layouts | `TimeSync` and `FreshnessReport` have gained a field within format 10, which no release has yet |
