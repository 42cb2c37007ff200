# S88: seals are late after a leaky partition, a harsh landslide, harsh snow and a long backlog

**Found by** the weathers' benchmark and a run on many machines. It is open.

**How it shows.** [The weathers](../weathers-of-0-6-0.md) and [the run on many machines](../pages-on-many-machines.md) have the four cases. The leaky partition also shows among 80 motes at 400 readings an hour: on harsh ground, 96.7% and 96.0% of the covered readings were in time on seeds 1 and 2601. Among 300 motes at 800 an hour it was 82.5% and 89.5%, in runs that were cut at hour 15. Nearly all the late readings were of the hour after the leak.

**What did not show it.** A grid of 48 motes kept the promise on two seeds, both with four nearly deaf motes and with a part that lost 93% of its frames for three hours.

**Test.** `tests/known/test_leaky_partition.py`. The other three cases have shown only among 3,000 motes, and have no test of their own.
