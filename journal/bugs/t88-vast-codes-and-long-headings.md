# T88: a vast error code was not flagged, and a heading of many digits hung `submit`

## How it showed
Independent tests of loggers' files and of large inputs found them in 0.6.0. A borehole's `-2147483648` left an empty cell with no flag. A heading of 90,000 digits took minutes.

## The cause and the fix
The code was dropped, since no record could hold it. It now becomes the largest number that fits, which is flagged as an error code. The pattern of a depth could split a run of digits anywhere. It no longer can, and a heading of over 80 characters is not matched at all.

## The test
`tests/inputs/test_vast_codes.py`, and the last test of `tests/inputs/test_spoilt_files.py`.
