# Tests of loggers' files that were changed or removed

The contract changed in three ways: titles are never read, a cut number is found only by fixed decimals, and more is asked. [The journal](../loggers-described-once.md) has the reasons. Files are in `tests/inputs`, and new tests in its `test_descriptions.py`.

## Faults: files that are cut
| test | change | why, and what checks it now |
| --- | --- | --- |
| `test_last_numbers`: `test_of_any_logger_a_cut_that_would_make_a_spike…`, `test_so_it_is_beside_an_outage…`, `test_what_is_left_of_a_code…`, `test_in_a_long_table_the_first_number…`, and the case `-6999` of `test_a_cut_is_seen_among_values…` | removed | They tested the rule of spikes, which is deleted. **These cuts are now taken if the logger has no fixed decimals.** `test_a_last_column_without_fixed_decimals_is_said_to_be_unchecked` checks the label, and `test_a_described_file_that_is_cut_at_any_byte…` cuts values and codes at every byte. |
| `test_a_cut_number_is_named_however_error_codes_lie_around_it` | its values are padded to two decimals | likewise |
| `test_a_logger_that_was_given_other_decimals…` | removed | The vote among neighbours is deleted. A file with two counts of decimals is now "not checked for cuts". |
| `test_a_habit_of_earlier_files_ends…` | removed | Habits of earlier files are deleted. |
| `test_follow_histories`: `test_an_early_cut_is_left_out_by_the_last_files_decimals…` | uses `--decimals` in place of an earlier file | likewise. Both outcomes are still asserted. |
| `test_a_long_table_needs_no_last_line_break…` | expects an empty value at the held line's depth | The depth is whole, so it has a column. The line is still held. |
| `tests/known/test_loggers_files.py` (T40) | removed | A true `-9` among codes is now taken. A lone date at a line's end is a limit of the design, which `test_a_time_that_is_cut_to_its_date…` checks. |

## Titles
These asserted that a title or a remark states, hints at or contradicts a zone or a unit. `test_titles_never_matter` replaces them and `tests/known/test_refused_titles.py` (T68).
`test_numbers_that_could_be_centimetres…`, `test_unlabelled_fahrenheit…` and `test_a_heading_that_contradicts_the_zone…` check what stands in.

| file | removed | lost its cases with titles |
| --- | --- | --- |
| `test_titles` | `test_one_that_states_utc_does`, `test_a_sound_file_is_taken_with_the_option…`, `test_to_ignore_one_remark…`, `test_the_command_and_the_site_file…`, `test_plain_titles_state_the_unit…`, `test_the_depth_of_a_sites_soil…`, `test_a_title_that_hints_at_fahrenheit…` | `test_a_stated_unit_of_depth…`, `test_one_that_is_hinted_at…` |
| `test_what_a_file_says` | `test_no_one_unit_is_taken_for_parts…`, `test_no_one_offset_is_taken_for_parts…` | `test_a_zone_in_unclear_words…`, whose words moved into headings. It also lost three offsets with no sign, or in minutes or seconds, which are asked about but no longer compared. |
| `test_other_columns` | `test_an_unclear_title_hides_no_zone…`, `test_neither_a_second_zone_in_a_remark…` (its second half moved to `test_a_strangers_clock…`) | `test_no_row_is_read_by_a_header…` |
| `test_loggers` | `test_a_remark_below_the_rows…` | `test_a_zone_that_is_named…`, `test_one_that_is_not_understood…`, `test_a_typed_file…` |
| `test_drawn_files` | | `test_a_unit_that_is_only_hinted_at…`, `test_a_fields_column_of_doubtful_unit…` |

## Now asked, where a rule used to decide
- `test_other_columns`: a fixed date, the same time in another notation, a version and the time of a maximum.
- `test_titles`: ids of profiles or sensors in a long table. A column of zones or depths may now be ignored.
- `test_what_a_file_says`: falling or negative depths in a long table go by name. `test_rising_depths_are_never_turned_over` had a negative one, and is removed.
- `test_drawn_files`: `no time,1,2` is named as a row, and no longer refuses the file. A lone row beside a column of hours no longer gets a note of its own.
- `tests/known/test_two_boreholes.py` (T49) passes, as `test_two_boreholes_are_not_joined`.
- Three tests in `tests/sites` whose values are above 20 give `--unit C`. Other tests changed only in the words of a message.
