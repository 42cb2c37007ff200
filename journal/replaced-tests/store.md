# Tests that were replaced when expiry went, and erasure began to take proof

Promise 3 no longer lets a reading expire, and the uptime is no witness for shares. Unless a row says otherwise, the faults, sizes and seeds are the same.

| test | change | why |
| --- | --- | --- |
| `store/chips.py`: `Logger`, which most tests of the store use | When it is refused, a drone fetches what can be read, and the reading must then be taken. `check` owes every pending reading that was not fetched | It used to let readings expire, and owed all that were not told so |
| `support/mote_host.py`: `expired_for_room` | It is `erased_for_room`, and gives the pending readings that have gone, told or not | No notice of expiry exists |
| `mote/test_clock`, `mote/test_set_back`, `drone/test_paused_drone` | They assert that nothing is erased, also after the window, and that a flight then frees room | They asserted an expiry after the window |
| `mote/test_ages`, `device/test_ages_across_restarts`, `known/test_motes`, `mote/test_evidence`: `test_readings_that_two_visits_show…`, `mote/test_bad_blocks`: `test_an_unread_newest_segment_does_not_set_the_stores_time_back` | Removed | They timed an expiry, or the readings' own clock. Both are gone |
| `device/test_aging` | Rewritten: rates from 0 to 30, steps and restarts erase nothing, and a notice is of no reading after a rollback | It timed an expiry by the uptime |
| `mote/test_evidence`: `test_with_any_restarts_and_clock…` | The mote has no uptime, but a flight every five hours. Its k is the 60 readings an hour that it is offered, and not 4. It also runs at 20 times the rate, and checks every unfetched reading each hour | The uptime and expiry are gone. With k = 4 and clocks 3 or 20 times too fast, pages of the window went: promise 2 excepts a load over k, and only the uptime had covered it |
| the cases with `trust_clock` in `mote/test_evidence`, `test_hearsay`, `test_aged_store`, `test_keeping`, `test_losing_blocks`, `store/test_refill` and `test_erasure` | The count or the visits show the age. Cases that differed only by the uptime are gone | Likewise |
| `mote/test_source`, `test_told_fates`, `test_keeping`, `test_aged_store`, `test_bad_blocks`, `store/test_thin_mote`, `test_short_records`, `test_moves`, `test_erasure`, `device/test_fates`, `upgrade/test_full_flashes`: the tests of expiry | A flight takes the place of the wait. The order is that of the new promise | The promise changed |
| `store/test_thin_mote`: the power cuts on a full mote | It logs 2,300 readings before the flight, for 2,700, and then fills up. The cuts are twice as far apart | Old pending readings now count against the limit, and a reading takes two writes |
| `store/test_misreads`: `test_an_expiry_waits_some_hours…`, `test_a_lost_block_is_sought_only_until…` | The misread segment must stay for good while the mote logs on. A block that is really blank must be free at the next boot | They asserted the rules that gave a segment up |
| `store/test_rot`: `test_any_image_boots_and_can_be_written` | The image must boot, refuse readings, and stay as it is | It may be a misread of a full flash |
| `store/test_damage`: `test_a_read_error_at_a_boot…`, `mote/test_bad_blocks`: `test_with_no_register_readable…` | The mote must log on, with its key in doubt, and lose nothing | They asserted that it refuses readings |
| `store/test_damage`: `test_readings_whose_segment_has_lost_its_number…` | The marks are lost too, and the hourly look takes the segment in | With its marks, the mote no longer gives a number twice |
| `store/test_lost_registers`: `test_they_count_again…`, which was expected to fail | The key must count again, and the clock must be in doubt | The mote cannot know whether the clock was stepped meanwhile |
| `mote/test_bad_blocks`: `test_each_boot_tells_of_damage…`, `test_the_drone_has_not_fetched…` | A lost block is told until a visit, and a hole while it lasts. The second goes through a real visit | Damage that is kept is reported |
| `upgrade/test_full_flashes`: `test_a_zero_that_follows_damage…`, and M31's test | The three seals of 0.4.0 that had not settled are pending, and seal again. All 256 values of a flag are tried | Such a seal has the same bytes as noise |
| `device/test_failing_flash`: `test_a_reading_that_was_refused…` | It counts back from the reading's own sync, which three now follow, and goes one further | A reading's flag and the marks are written after it |
| `known/test_what_a_mote_cannot_undo`: `test_an_expiry_outlasts_the_file_of_fates` | In `device/test_fates`, the answer must be `unknown` | It is a limit of the design |
| `known/test_store` | The tests of M33 and of S20's order are gone with the uptime and expiry. Those of M35 have no mark, in `store/test_damage`. That of S20 with no drone asserts the limit, in `mote/test_hearsay` | Promise 7 asks for flights within the window |
| `mote/test_hearsay`: `test_so_it_is_if_flights_are_a_whole_month_apart` | It uses the real sizes of shares, and is still expected to fail at 830 hours. At 48 and 720 hours it must pass at seven loads | Rounds do not store the last batch at full width |
| `support/ram_tables` | It counts the tallies and all 21 registers, each by a bound of its own, in place of 16 at 100 bytes or more. The limit is the same | It follows the code |
| `sim/flash.py`: lost and reverted blocks | A block that differs only by a probe is not drawn | It would make the fault weaker |
| `mote/test_power_cuts`: `worn` | The free blocks that must be erased are zeros but for their first byte | A block of all zeros may be misread, and is now kept |
| `mote/test_losing_blocks`: `test_any_blocks_lost_at_any_time…` | A vote may fail for want of room once three or more zeroed blocks are kept. What is vouched for is checked as before | Likewise |
| `store/test_streams`: `test_a_boot_reads_and_keeps_no_more…` | The store is given a key, as every mote gives it. The limits are the same | A boot with no key on a flash that began blank searches every free segment for one |
| `store/test_moves`: `fail_from` | The flash must have failed, but the call need not raise | The last writes follow the reading's own, and it is then accepted and owed |
| `drone/test_flights_on_time`: `test_covers_join_though_the_flash_holds_less…` | The last flight is at hour 122, for 120. All assertions are the same | Fetched readings now make way first, so the flash kept shares from hour 39.97, and the test needs it to have none before hour 40 |
| `mote/test_room`: `test_an_upload_to_a_full_window…[all]` | Its mark is off, and it asks for 99% | It passes. S10 keeps its row and two other tests |
| `micro/scripts/store.py`, `micro/store_mote.py` | The made-up readings all have one source | A real mote's do. Those of another source take no mark, and their lone flags no longer count |
| `fuzz/streams.py`: `_headers` | It erases the block itself, which `open_block` used to do. The images are the same but for the probe | The store no longer opens a block that has entries |
| `fuzz/streams.py`: `_try_full_image` | The mote is told of k fresh readings for each hour that it waits, and is fetched from after a window. The draws are the same | Its old pending readings no longer expire, so it refused new ones and erased no page. The test demands that some are erased |
