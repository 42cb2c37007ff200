# Tests that were replaced with the mends of verdicts, standings and spreading

| test | change | why |
| --- | --- | --- |
| `drone/test_archive`: `test_it_is_replaced_while_a_later_seal_of_its_hour_is_known_to_be_missing` | It is now `test_a_missing_batch_that_is_named_for_hours_long_confirmed_marks_those_since`. The history is the same. Hours 7 to 20 must be `undecodable`, and hours 0 to 6 must keep their verdict | The old test asserted A90: a batch's name alone took a lasting verdict back, with no reading of that hour known to be missing |
| `drone/test_archive`: `test_also_if_only_a_flight_that_was_killed_has_heard_of_it` | Likewise. A second case keeps the old assertion where no verdict lasts | The same |
| `known/test_cleared_boots`, now in `drone/` | The case of a visit that the flash did not take has lost its mark. The case of a missed first page now asserts `behind` | The first is mended. The second is a limit of the design, in which `behind` is the answer that is never false |
