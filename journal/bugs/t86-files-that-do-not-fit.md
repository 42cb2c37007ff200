# T86: a described logger's file was taken though it did not fit

## How it showed
An independent test of loggers' files found it in 0.6.0. Another borehole's columns, resistances in kΩ, and rows under a second header in °F all became good temperatures. A new thermistor's column was left out.

## The causes and their fixes
| cause | fix |
| --- | --- |
| The headings of every deployment on the mote counted as declared | Only those of deployments that can share the file do: the same logger's, or a station's that takes none of the same headings |
| A column was passed over for its words or its unit, or because the description had no `ignore` | Every column of numbers must be taken or ignored, but for counters, the battery and the logger's own temperature |
| `unit` filled in for a unit of another quantity | Such a unit, or a scaled one such as `0.1 °C`, refuses the file |
| A header was sought only in lines with no date | It is sought in every faulty line too |
| Nothing looked at a change with no header | A jump of all values from one scale to the other, or a time that goes back and then runs on with new values, refuses the file |

## What it costs
A site file that left a column such as the air's temperature unlisted needs an `ignore` line. The manual's example did.

## What is left
A clock that is set forward looks just like a gap.

## The test
`tests/inputs/test_spoilt_files.py`, and `test_two_boreholes_that_take_one_heading_do_not_share_a_file` in `tests/sites/test_origins.py`.
