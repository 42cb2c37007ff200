# Suspicions that were tried

Each of these stood in [the list of suspects](../checks/suspects.md), and proved not to break a promise, or could not be shown.

## The drone and its archive

## The flash and the store

## The daemon, its clock and its radio
- A flood of datagrams for other addresses: `UdpRadio.receive` passes over 1,024 at most, and the host rings its timers after 1,000 inputs. FLOOD
- More than 40 recorded beacons can be replayed without end, which is no worse than the jamming that `docs/threats.md` allows. Sixty, for three hours, sealed nothing and drew at most 382 frames an hour (`test_more_recorded_beacons_than_it_remembers_seal_nothing_and_keep_the_budget`).
- Overheard frames do not prolong the drone's wait: only a new frame under the request's MAC does. With twenty others a second, it met six motes in under 15 s (`test_frames_with_no_mac_do_not_hold_the_drone`).
- Three tests had never been seen to fail. With its mend taken out, each does: the `absent` case of `test_a_bridge_that_was_misjudged_is_measured_again`, `test_a_damaged_file_of_the_setting_puts_the_clock_in_doubt` and `test_no_flipped_bit_changes_the_setting`.

## Tools

## The checker

## Sealing
