# T121: between flights, the rows lost at a change of mote were in no gap

## How it showed
An independent test of the site files and their exports found it. With a gateway, a series had a hole of two hours, and gaps.csv was empty.

## The cause
A deployment's last records, and the time between two deployments, were due only up to the last take-off.

## The fix
They are also due once the station has a later record.

## What it costs
Rows that the former mote has yet to relay are a gap until they come.

## The test
`tests/sites/test_changes_of_mote.py`.
