# T8: small wrong answers of times, rows, refusals and files

**Found by** independent tests of the clients and of the live mesh.

| how it showed | cause | fix |
| --- | --- | --- |
| A row of `2026-08-01T06.5` sealed as 06:00 | Python reads any fraction as one of a second, and any character as the `T`, so `06.30` and `2026-08-01-09:00` were misread too | `parse_time` refuses those forms, for a logger's file, `start` and every `--start` |
| With a `start` in Vienna's zone, a profile was an hour later in `borehole` than in `readings` | hours were added on the zone's wall clock | hour 0 is turned into UTC as it is read |
| Of two rows with one time, the 16th reading won over the 15th | ids were sorted as text, and their counter has no leading zeros | the archive and `decode` sort a mote's ids of one stamp by that counter |
| On a sleeping radio a destroyed mote "may have kept the reading" | the simulator's refusal had no words, which the client took for no answer | both backends make the refusal in one place |
| An older `.nc` file stayed beside a newer `hours.csv` | an export looked only at the files that it was writing. A borehole's CSV file, `health.csv` and `links.csv` could stay likewise | it removes those that an export wrote and this one does not renew, and says so |

**Tests.** In `tests/exports`: `test_a_time_that_would_be_misread_is_refused`, `test_a_start_in_a_zone_with_summer_time_shifts_no_profile`,
`test_of_two_rows_with_one_time_and_stamp_the_first_stays` and `test_no_file_of_an_earlier_export_stays_beside_a_newer_one`. In `tests/live`: `test_a_mote_that_is_stopped_refuses_and_says_why`.

**Cost.** Rows of one stamp in `readings.csv` are now in the order of their motes' numbers. `export --json` gains `removed`.
If a mote reboots between two readings of one 20 s stamp, nothing tells which was first.
