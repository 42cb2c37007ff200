# T5: `watch` said more, or less, than it knew

**Found by** an independent test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| In Alaska, 06:00 UTC was drawn at 22:00 on an axis titled UTC | plotly.js shows milliseconds in the browser's zone | the page hands it texts without a zone |
| A row of January, filled in late, was the latest temperature and 31 minutes old. A note in text hid a mote's temperatures | "latest" went by the mote's stamp, over all readings | it is the profile that was measured last, and its age counts from then |
| After a logger went from hourly to six-hourly, 120 of 456 profiles were on no curve | one median step judged all gaps, and long curves have no markers | each step is judged by those around it, and a lone value always has a marker |
| Sealed readings "would outlast the loss of 8" motes, where the truth was 3 | motes that a roll call had written off were counted | only members count, and in a run only those that were members throughout the window. With less than a quorum of them the page warns |

**Tests.** In `tests/watch`: `test_charts_are_in_utc_in_a_browser_in_alaska_and_an_address_keeps_ids`, `test_the_latest_profile_and_its_age_go_by_the_time_of_the_measurement`,
`test_every_profile_is_on_a_line_or_has_a_marker_when_a_logger_changes_its_interval`, `test_motes_that_a_roll_call_wrote_off_are_no_margin_even_once_they_have_rejoined` and
`test_a_mote_that_is_off_the_roster_is_not_counted_as_spare`.

**Cost.** Whenever the archive changes, `watch` reads all its readings, and not only each mote's last: 2.3 CPU-seconds in place of 0.6 for 600,000. The margin leaves out a mote that has rejoined, or was added, for a window, though it may have refilled sooner.
