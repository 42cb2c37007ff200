# T70: the air's temperature was stored as the ground's, and °F passed for °C

## How it showed
An independent test of loggers' files found the first in 0.5.0, and again in 0.6.0. `AT_2m`, `T2M` and `temperature_2m` were read as a depth of 2 m. Ground below 20 °F with no stated unit was read as °C, which was listed as a limit.

## The cause
Any length beside a word for a temperature was a depth, and °C was the default of every table.

## The fix
A length is a depth only alone or beside a word for the ground. `T_50cm` is taken only if all the headings are like it, and the deployment lists just those depths. A table with no unit is asked for one, unless its layout is defined as in °C.

## What it costs
Of the 67 text files that come with `tsp` 1.12.1, three that gave rows are now also asked for their unit: a GEOtop table, an NTGS table and a HOBO's with no units. They then give the same values.

## The test
`test_a_length_is_a_depth_only_beside_a_word_for_the_ground` and `test_cold_ground_in_fahrenheit_does_not_pass_for_celsius` in `tests/inputs/test_spoilt_files.py`.
