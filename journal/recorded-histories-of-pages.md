# Recorded histories of the round of pages

The round, its courier, the link layer's upkeep, the refill and the visit's sums were replaced after [the last recorded histories](recorded-histories-of-the-new-store.md), and a whole mote came to run under MicroPython.
This check was made apart from that work, from the promises and the manual. The code was read to aim faults and to trace breaches.

## What the check lacked
| lack | now |
| --- | --- |
| A fault that waited for a round struck a random mote, so it met the owner once in 15 times | ten faults find the owner or a relay in the daemons' logs, and kill, pause, cut off, wipe or roll back that one in mid-turn |
| No rule held pending readings to promise 3 | the fault `slide` leaves too few motes to seal, and probes of the survivors must give C34's 99% |
| A copied folder never ran, since its daemon refuses | the fault `twin` gives it `--moved-to`. Twins must be named, and no lone mote may be |
| No mote ran under MicroPython | `--micro` |
| Lost blocks never fell on the new stream of copies | they do |
| Starvation was told from a fault by a second run | each report has the kernel's figure of how long a daemon waited for a core |

## Seed 6317
At 77ef08a3 it broke D34 twenty times, and four cases were read. All twenty are five pairs of readings in four exports, and lie in one silence of one mote, from hour 28.23 to 30.38.
That mote's clock jumped one hour ahead at 29.69. The silence runs from its last believed stamp, less that lead, to the next visit. So it is twice as long as the jump, and begins before it. A31 said less than that, and was reworded.

The replay had three cases, again of one silence. A jump of 108 s backwards at hour 17.5 lengthened a silence of hour 11.6 by 90 s. Both say too little, and neither is false.
