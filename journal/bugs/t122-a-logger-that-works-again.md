# T122: a logger that worked again stayed stopped

## How it showed
An independent test of the site files and their exports found it. With a gateway, `status` called it stopped until the next flight, beside its fresh values.

## The cause
Any gap that reached the last take-off counted, though later records had come.

## The fix
A gap counts only if its logger has given nothing since.

## What it costs
Nothing.

## The test
`tests/sites/test_changes_of_mote.py`.
