# T84: times were nine hours out, though the zone was given

## How it showed
An independent test of loggers' files found it in 0.6.0. Times that a tool had ended with `Z` were stored as UTC, though the heading and the description said UTC-9. So were times such as `06-00`.

## The cause
The zone was looked at only if some time had no offset. And the parser took the minutes of `06-00` for an offset.

## The fix
Each time's own offset is compared with the description, the heading, any column of offsets, and any title that plainly states a zone. One contradiction refuses the file. An hour with no minutes may not be followed by a minus sign, and `0600-0700` is taken for an interval.

## What it costs
`--zone UTC` beside times that carry other offsets is now refused, where the offsets used to win.

## The test
`a_tool_adds_a_zone`, `a_title_states_otherwise` and `test_a_file_that_states_two_zones_is_refused` in `tests/inputs/test_spoilt_files.py`.
