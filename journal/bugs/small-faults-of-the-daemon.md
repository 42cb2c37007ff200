# Small faults of the daemon, its radio and a visit

**Who found them.** Each was a suspicion from reading the code, and was then shown by its test.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A sensor's request of 4,000 bytes, or one with no newline, got no reply | The connection was dropped, or kept for good | It gets an error, after 20 s at most if it just stops | `test_a_request_that_is_no_line_gets_an_error` |
| `Station.take_report` raised a `KeyError` | A hint's link had pushed a peer's out of the full table | The link is met anew, if there is room | `test_a_peer_whose_link_a_hint_has_pushed_out_can_still_report` |
| An outcome with a huge `on_s`, or with more frames than were asked for, reached the link layer, where the first is a debt for good | Only each field's range was checked | It is dropped, like the outcome of an unknown order | `test_an_outcome_that_no_radio_can_have_had_makes_the_mote_start_afresh` |
| After one flight whose clock was far ahead, replays could keep the drone from opening a visit | No later opening counted as new | A visit that proves real lowers the greatest nonce, if that is over an hour later | `test_a_flight_whose_clock_was_far_ahead_costs_only_the_next_its_kept_frames` |
| Five forged openings made `sensor status` fail until the next flight | Only a true opening ended that trouble | It ends after an hour too. A forgery cannot be told from another survey's drone | `test_false_openings_are_a_trouble_for_an_hour` |
| After the ten years of a stamp, a flight with `--trust-clock` collected nothing, and one without called its window `complete` | Motes refuse such a time, and nothing said so | No mote agrees with such a clock, so the flight collects and dates nothing. `--trust-clock` is refused with that advice, and `sensor status` says so too | `test_a_flight_after_the_surveys_ten_years_collects_and_dates_nothing` |

The kernel radio's `receive` has the same bound on frames for others as the UDP radio's. `test_a_flood_of_another_pans_frames_cannot_hold_the_kernels_radio` in `tests/device/test_adapters.py` shows it, with a stand-in for the kernel.

**What it cost.** A request whose parts come over ten seconds apart may be refused.

**Since 0.3.0.** The second row's test is `test_a_peer_whose_link_has_been_pushed_out_can_still_report`, in `tests/mote/csl/test_parts.py`.
