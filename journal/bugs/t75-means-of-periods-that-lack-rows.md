# T75: a period had a mean though it lacked rows, or had not ended

## How it showed
Independent tests of the office, of the clients and of everyday use each found it in 0.6.0, always with a logger that was faster than declared. A gateway missed a burst, and the mean was 1.0 where the flight later gave 6.18. An hour had a mean from its first 15 minutes, although its mote had been buried. A day had the mean of 4 values, while `gaps` listed its other 20 as error codes.

## The cause
`whole_means` counted good values against the declared slots, and heeded only one kind of gap. It never asked whether the period had ended, or whether the mote had been silent. The numbers of the readings that gateways had brought since the last flight were in no account.

## The fix
Every gap takes the mean from the periods that it touches, and so does any record whose value is not good. `sites/silences.py` finds the steps between two records that a silence spans and the numbers do not bridge, and the time after the last record. `Account.unrelayed` and `unreported` have the holes and refusals that the gateways' readings show, and a series has gaps for them.

## Options that lost
- To list every silence as a gap would call each restart of a mote a loss, for good, though nothing shows one.
- To withhold the mean wherever a silence overlaps the period's times would leave none between flights, and none for a file that is submitted again. The silence is in the mote's time, and the period in the logger's.
- To put the gateways' holes in `missing.csv` would name as lost what is usually safe on the motes.

These were judged by reasoning, and not built.

## What it costs
A period in which the mote restarted has no mean until the logger's file is submitted again, so one restart costs a yearly mean. The last period of a series has none until a later record comes. One empty cell takes that depth's mean, even if the declared slots are full.

## The tests
`tests/sites/test_means_and_counts.py`, of whose 40 seeds for the means 31 failed before, and `tests/office/test_between_flights.py`.
