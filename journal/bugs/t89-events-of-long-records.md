# T89: a plan's event played one reading of each long record

## How it showed
An independent test of plans found it in 0.6.0. For strings of 100 thermistors, whose record is seven readings, the plan said that an event loses 5 minutes. Real daemons lost 172.

## The cause
The event gave each fast mote one reading at each step. It knew only the survey's mean rate, and not the loggers.

## The fix
`Sampling` lists each logger with its mote, its interval and the readings of one record. The event plays all of them, before and during the event. A logger that is already faster keeps its pace. A scenario keeps only a mean length, so an event is refused for one whose length is that of a split profile.

## What it costs
An event of long records takes longer to simulate, since it has more readings.

## The test
`tests/plan/test_event.py`, from `test_an_event_plays_every_reading_of_every_logger` on.
