# Tests that changed when small sites came to carry more

| test | change | why |
| --- | --- | --- |
| `plan/test_sampling`: `test_a_flash_that_is_sized_by_short_records_holds_its_window_once_it_is_full` | It plays 3.8 windows, where it played 2.4. Its assertions are the same | Short readings now take less flash, so the run ended before the flash was full, and failed that assertion. It fills after 2.7 windows, and then stays full for over a window |
| `plan/test_sampling`: `test_words_that_cannot_be_followed_are_refused` | The rate that 12 motes are refused is 1,440 an hour, where it was 720 | They carry 720 now |
| `mote/test_settings`: `test_a_refusal_offers_mends_that_are_each_accepted` | Six motes are refused 300 an hour, where they were refused 90. Two cases were added, just above the limits of 25 and of 100 motes | They carry 90 now |
| `sites/test_mishaps`: `test_a_doubled_rate_of_long_profiles_is_never_said_to_fit` | It is now `test_a_rate_that_fits_only_short_profiles_…`. It asks for four times the rate, and also shows that short profiles fit at that rate | Twice the rate now does fit |

Only the first is a fault test.
