# The landslides of release 0.6.0

Every figure in [the journal of these promises](landslide-promises.md) was older than the last changes to the round. So they were measured again, on sites on which nothing was tuned. [The results](../docs/results.md#small-sites-and-events) have the figures.

## The runs
| run | seeds | commit | `frostline check` |
| --- | --- | --- | --- |
| `months third`, `troubled` and `aimed`, 300 motes, 480 hours | 1701 | 3d242448 | passed |
| `months evenly`, 300 motes, 720 hours | 1702 | 0848abbe | passed |
| `paces rate:25:1500` and `rate:100:3000` | 821 to 823 | 3d242448 | passed |
| `paces event-leader:25` | 1721 to 1740 | 0848abbe | **1724 broke promise 7** |
| `paces event-urgent-leader:25` | 1721 to 1750 | 0848abbe | **1724 and 1730 broke promise 7** |
| `paces urgent:25` and `marker:25:600` | 1721 to 1723 | 0848abbe | passed |
| `paces urgent:3000:800:64 --hours 6` | 1701 | 3d242448 | passed |
| `worst_burial` | 1701 to 1720 | 7ce030ad | passed on all 34 burials |
| `landslide_on_daemons`, with and without `--urgent` | 1701 | 7c842401 | it has no ledger to check. No payload came home wrong |

Before those, both events passed on seeds 1701 to 1706 at 3d242448, and lost rows of 3.6 minutes at most. **Six sites were too few.** The breaches are [S72](bugs/s72-a-surge-over-one-bridge.md), and seed 1724 shows it at 3d242448 too.

The mote changed little after 3d242448. An heir no longer starts a turn early while a load has shortened the period, which is why the events were played again. The mends of [S71](bugs/s71-no-refill-at-the-highest-rates.md) and [S73](bugs/s73-a-flipped-bit-hides-a-late-seal.md) need a high rate or a flipped bit.

## Can an urgent row of over five minutes be lost?
The aim is that none is, but the promise is only that 95% of them seal within five minutes. A run has one burial, which seldom meets a late row. So `benchmarks.worst_burial` finds every stretch in which some row is so late, and buries that row's source as the stretch begins.

| of 20 sites, with 80 hours of surge | |
| --- | --: |
| urgent rows | 82,008 |
| that their source knew as sealed only after five minutes | 73 |
| time in which some row was so late | 976 s, or 0.34% |
| stretches of that time | 34 |
| in which the burial lost such a row | 2, which lasted 103 s together |

So most late rows are safe, and only the news is slow to reach their source. Each of the two that were lost had missed the first page after it was offered, in a slow turn, and so needed a second period of 160 s.
A source could start a turn of its own when it misses a page. That was not built, since extra turns are what S72's relay cannot afford. The aim is therefore missed, for about one instant in 3,000 on such sites.

## What was taken out of the results
A fifth dying on the first day, 40% lost on day 10, and the bytes that 3,000 motes store in 160 hours were not played again. [Their last figures](months.md) stand in the journal.
