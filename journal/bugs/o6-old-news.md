# O6: old news passed for new

## How it showed
An independent test of the office found it in 0.6.0. Motes that had been dead for hours were `heard`, after the office had been paused, or a gateway with no real-time clock had lost its power.

## The cause
An upload gives only ages. The office took them from the moment of reading, though the upload had waited in its socket. And a gateway's ages left out an outage that its clock did not see.

## The fix
The office notes when its clock leaps between two ticks. It dates what it reads on waking from the start of that pause, which is the earliest that it can have been sent. A gateway drops all news of rounds when it starts, and keeps its readings.

## What it costs
After either event, motes may be `unknown` until the next round.

## The test
The last two tests of `tests/office/test_alarms.py`.
