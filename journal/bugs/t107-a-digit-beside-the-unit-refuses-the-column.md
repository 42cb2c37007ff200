# T107: a digit beside the unit refuses the column

## How it showed
It was found by an independent test of loggers' files, on real daemons.

Columns headed `T (°C ±0.1)` and `T (Pt100 °C)` were refused as no temperatures, though the description gave their unit. Release 0.6.0 took them.

## The cause
`is_no_temperature` in `inputs/loggers/units.py` takes any digit beside the unit for a scale.

## The fix
Only a factor, such as `0.1` or `*100`, makes a unit scaled.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
