# S85: an upload turned urgent rounds off for a window

## How it showed
An independent test of the round uploaded 944 rows, which all sealed. An urgent reading then waited for the scheduled round, though the flash had more to spare than the promise asks.

## The cause
A source started a round only while half of the survey's spare room was unused, however many hours that was.

## The fix
An urgent reading now gets its round if there is any room to spare, provided that no source has started one in the last 50 minutes. Further rounds still need half of the spare room.

## The cost
It is at most the head of one more page in each 50 minutes.

## The test
`test_an_earlier_upload_does_not_turn_urgent_rounds_off`, in `tests/mote/pages/test_bystanders.py`.
