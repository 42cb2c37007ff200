# When extra rounds must stop

## The problem
An urgent reading causes two kinds of extra round. Its source leads one at once, and a page with several such readings sets a short period. Both were allowed on conditions that ignored what the last such round had done. So a badly placed source led nearly all rounds ([S81](bugs/s81-an-urgent-sensor-behind-a-poor-link.md)), and so did one that lacked the held pages ([S84](bugs/s84-an-urgent-sensor-without-the-held-pages.md)).

## The rules
They are in `mote/pages/asked.py` and `Closing._set_pace`. No frame has changed, and nothing new is stored.

1. A source's round has gone badly if it gave no terms, lost the motes that a seal needs, left a relay short of frames, listed held pages, or failed to seal. No source then starts one for 50 minutes, but for one retry.
2. Unless the load itself is a surge, a leader sets no short period while some relay can afford under 120 readings. The earlier test fired only when about 50 frames were left, and one round over a nearly deaf link cost hundreds.
3. For six hours after an extra round has met such a relay, a stream of urgent readings gets neither kind of round.

The promised deadline is for an urgent reading with no other in the hour before it. Rule 1 ends within that hour, and rule 3 spares such a reading.

## What each rule gains
Nine motes hear each other, and log at nine tenths of k. Sensors behind a poor link each mark a reading every ten minutes. A cell is the least share of the nine's readings that sealed in 90 minutes, over two to four seeds of the simulator.

| sensors, their link, k | no marks | 0.6.0 | rule 1 | rules 1 and 2 | all three |
| --- | --: | --: | --: | --: | --: |
| one, 55% both ways, 450 | 100% (one seed) | 74% | 100% | 100% | 100% |
| two behind one such link, 450 | 100% | 69% | 100% | 100% | 100% |
| one, 90% out and 20% back, 120 | 100% (one seed) | 100% | 100% | 100% | 100% |
| the same on real daemons, in one or two runs | | fails | 90% | 95% | 99% or more |
| one, 90% out and 15% back, 200 | 66% | 14% | | 99% | 72% |
| three, 60% out and 40% back, 300 | 76% | 33% | 59% | | 76% |

Sound sites are as they were. With seed 21 of `benchmarks.paces`, the cases `marker:300:1500`, `marker:25:600` and `urgent:25` gave the same figures as 0.6.0. In the first, all readings sealed in time, and the busiest 1% spent 294 mJ an hour.

## What was not built, and what failed
| option | why it lost |
| --- | --- |
| a source's round never puts off the scheduled one | The neighbour would be drained all the same, and a drained relay cuts the scheduled page too. Every lone alarm would also cost one more round |
| a source leads only if it has a good link | Two sensors with a good link between them pass that test |
| a source may always retry a failed round | This was tried. An empty page looks like a failed one, so three sources kept each other retrying, and only 44% sealed in time |

## What is left
The last two rows fail without any mark too. One relay that spends its frames on a poor link to a single mote cuts every page for all motes, although the seal needs neither of them. With a small quorum any relay is heeded (`Branch.affords`). Marks can still tip such a site over: with them two of four seeds of the first of those rows were late, and without them one.

The next things to try are to heed a relay only for the motes below it, and to cap what it spends on a link that promise 7 does not count. `tests/known/test_rates.py` has the case, under S1.
