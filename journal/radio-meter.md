# Can the radio's meter be believed?

## The problem
Every figure of energy rests on `testbed/air.py` and its meter, and a link layer that is tuned against them will use any loophole that they have.
So they were reviewed against [the model](../benchmarks/radio.md), and each rule was pinned in `tests/testbed/test_air.py`.

## What the reading found
The first six have tests that fail on the code as it was. The prices, the waking, the turning and the rule of collisions were right.

| loophole | now |
| --- | --- |
| Two samplings could sense two channels at the same instant | only the one listed first is taken, and both are paid |
| Listening and tones were timed by true time, so a mote could have measured its crystal without any frame | they are timed by the crystal |
| A mote that had heard the drone's call still answered after a reboot | it must hear the call anew |
| An echo and a frame that overlapped both arrived | a radio takes in one at a time |
| The first bytes of a frame could be read although its sender had stopped before them | they cannot |
| A long order was charged to the minute in which it was metered, so `peak_on_s` could be too low or twice too high | it is spread over its minutes |
| A mote that booted during a neighbour's tone neither sensed it nor collided with it | links are kept while a mote is down |

One gift remains. A sleeping mote is told at once of a jump of its clock that is longer than its sampling period, where firmware would notice it a little later.

## Catching a mote that hears while off
The first check was that the frames which a mote received must fit in its time of listening. A planted mote that received every frame which reached it while asleep passed that check,
because its idle listening in the same hour was longer than those frames. Totals by the hour cannot show it.

So the meter now holds each frame against the stretch of listening that the receiver has just paid for, and counts those outside it as `unpaid_frames`.
`Air` decides from the radio's state, and the meter from its own charges, so one bug would have to fool both. A single frame is enough for a breach.

## Catching a meter that forgets samples
The check from files requires the 449 samples of standby in each whole hour, which catches a meter that forgets them all. It cannot see a small share go missing at a busy mote.
A test therefore counts every sample that 64 motes ask for in 90 minutes, one by one, and requires the meter's number for each mote exactly.

## Batteries in the torture
The torture's frail batteries hold 0.6 to 2 J, which last 1.3 to 4.3 hours on the ideal radio. They would last half a minute with the radio always on, and up to a day or more asleep.
A rate taken from a small calm basin was tried first. On grey links, two of those batteries then ran out in the first ten minutes, since start-up costs one mote many hours' worth more than another.
So the scenario's own first hours are played once, and each frail mote gets what it had spent by its hour. That adds up to 4.3 simulated hours to a seed.
