# Tests that were replaced with the mends of verdicts, standings and spreading

| test | change | why |
| --- | --- | --- |
| `drone/test_archive`: `test_it_is_replaced_while_a_later_seal_of_its_hour_is_known_to_be_missing` | It is now `test_a_missing_batch_that_is_named_for_hours_long_confirmed_marks_those_since`. The history is the same. Hours 7 to 20 must be `undecodable`, and hours 0 to 6 must keep their verdict | The old test asserted A90: a batch's name alone took a lasting verdict back, with no reading of that hour known to be missing |
| `drone/test_archive`: `test_also_if_only_a_flight_that_was_killed_has_heard_of_it` | Likewise. A second case keeps the old assertion where no verdict lasts | The same |
| `known/test_cleared_boots`, now in `drone/` | The case of a visit that the flash did not take has lost its mark. The case of a missed first page now asserts `behind` | The first is mended. The second is a limit of the design, in which `behind` is the answer that is never false |
| `mote/test_offers`: `test_also_if_so_many_wait_for_the_motes_that_join…`, which was expected to fail (M21) | It is now `test_a_backlog_that_three_hours_of_frames_cannot_repeat…`. The faults are the same, and the source logs for one more hour. Every reading that it accepted after the joining and three hours before its death must come home, and over 1,000 of the backlog | Promise 3 now owes only the readings whose source was joined to the survivors from their acceptance on. No mote may send 6,000 readings in three hours |
| `store/test_turns`, `store/test_spreading`, `mote/test_aged_store`, `store/test_passing_faults` | The rounds that they made up now go through the real census (`support/unsealed_rounds.py`), and not through a sample. Their histories, seeds and limits are the same | The sample is gone |
| `store/test_turns`: `test_a_mote_that_is_present_and_never_stores…` | The mote is present in all 90 rounds. It used to be left out of the rounds with a page. The limit is the same | A round now tells those present from those that stored |
| `store/test_turns`: `test_newcomers_that_take_the_place_of_as_many_are_seen…` and `test_also_if_all_of_them_have_odd_ids` | One test replaces both. It has their sizes and 3,000 motes, with one or two quorums present for one or four, and demands a copy at one stranger more than the code spares, and none before | They tried only replacements of about a whole quorum, and the second a blind spot of the sample |
| `mote/pages/test_page_guards`: the longest report and offer | They carry the longest census in place of the longest sample | It follows the format |
| `support/ram_tables` | It counts margins and censuses in place of companies. The limit is the same | It follows the code |
