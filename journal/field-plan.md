# A plan for the field

## The problem
The plan was tried as a permafrost engineer would use it. Twelve boreholes were told to become 74. Hintereisferner's roll call was one sortie of 70 minutes.
The ground was flat without a word. And on that glacier nothing passed, with no reason given.

Unless it says otherwise, a figure here is of Hintereisferner at k = 100 and a range of 200 m, with seed 1. All terrain was made up.

## Small surveys
The quorum pulls two ways. With n motes, n − Q may be destroyed, and two thirds of Q may be silent while sealing goes on. A site that is visited twice a year has no roll call to spare, so both matter.

| quorum of 12 | may be destroyed | may be silent |
| --: | --: | --: |
| 3 | 9 | 2 |
| **6** | 6 | 4 |
| 8, the highest allowed | 4 | 5 |

Half is the least that lets a third be silent. The holders are a third, which asks no more of a seal than the majority that it needs anyway.

The first design chose these wherever the defaults would not outlast a loss of 40%. That would have changed promise 1's 40 holders for a survey of 64 motes that seals well, as `make devices` has.
So they are chosen only where the defaults can never seal, which `survey new` used to refuse. Elsewhere they are only named. Twelve motes are still refused above k = 28, whatever the quorum.

## Sorties
The route is swept as before, and cut greedily: a sortie follows it as far as it can and still return. These are the minutes of each with an endurance of 25, worked out from the files as `pymavlink` loads them, on the ellipsoid.

| ground | take-off | motes | pull | roll call |
| --- | --- | --: | --- | --- |
| flat | the most central mote | 576 | 19.6 | 24.8, 24.8, 24.8, 8.7 |
| flat | the tip of the tongue | 576 | 23.3 | five of 24.8, and 11.6 |
| a ridge of 40 m | central | 605 | 19.2 | 24.8, 24.8, 24.8, 20.2 |
| a valley, and a ridge of 90 m | central | 1,399 | 17.4 | five of 24.8 or less, and 6.4 |

- The first sorties on the long tongue took 1,506 s of 1,500, since the flat map understates distances there by 0.4%. A sortie now keeps 1% in hand.
- A pull used to be the start of the roll call's route. It is now swept over the motes that are nearest to the take-off, and a sweep's round trip is counted from there. Without the second, the pull from the tip was 21.7 km, and with it 13.6.
- The cut is not optimal. That same change took the roll call from the tip from five sorties to six, since the shortest route need not be the one that cuts best.

### One flight of several
| option | why not |
| --- | --- |
| keep `fly` running, with a `--wait` longer than a change of battery | the drone's computer loses its power too |
| each sortie is a flight, and the roll call adds up whom they heard | a sortie may hear no quorum, so no hour would be `complete`. `tests/device/test_sorties.py` shows that with thirds of nine motes |
| **pause the flight in the archive** | chosen. The verdicts already allow for a flight of any length, so they need no new argument |

It would be less to save only the motes that count. But a batch that only an early sortie heard of would then be forgotten, so what they said of each unfinished batch is saved too.
Trust in the clock is not saved, since the computer has booted since. Motes that were visited before are asked again for their clocks alone. Otherwise a last sortie that met no new mote would have no vote on its clock.

The cost is that a sortie seldom meets the half of all motes that makes it trust its clock early. So without `--trust-clock` few clocks are set.

Flights of three sorties went through torture seeds 1 to 12, as `tests/drone/test_sorties.py` does for the first. All 85 that landed kept promise 4, 8 more were killed, and 27 roll calls stood.

### What a second reading found
The pause was read again apart from the work, for a false `complete`, a wrong write-off and a lost reading. It found none of the first or the last. Each of these has a test in `tests/device/test_sorties.py` that fails on the first design.

| case | what happened | now |
| --- | --- | --- |
| the battery is pulled before a middle sortie has saved, and it is not flown again | its motes had answered, and were written off | the roll call takes in every mote whose health report the archive has under this flight. Those are saved at each visit |
| `--sortie first` is repeated for the second battery, or `--sortie` is forgotten | the flight was abandoned without a word, and the new roll call wrote off the first sortie's motes | refused, unless `--start-over` is given |
| a mote is `behind` at one sortie and `current` at the next | it never counted, so a current quorum could leave hours `unconfirmed` | it is visited afresh |
| only early sorties hear the outcome of a round that the flight before left open | the round stayed open, and so could a gap | those outcomes are saved too |
| a mote is added between sorties | it joined the roster, but not the archive's table of motes | each sortie fills that table |
| the archive is an old copy | only the last sortie said so | the first that learns it lands, and says so |
| `--newest-archive` is given once | the next sortie took the forged roster for proof again | it holds for the flight |

That file's last test draws reboots, wipes, rollbacks and killed sorties on nine motes. With 300 seeds and up to 3 hours between sorties, and 40 more with 8 to 15 hours, no reading was hidden, every mote that answered was in the roll call, and every current quorum gave `complete`. Dating the flight by its last sortie fails 9 of those 40.
With 90 minutes between sorties, torture seeds 1 to 12 gave 30 flights that landed, and all kept promise 4. No case was aimed at a flash that evicts between sorties.

Saving the whole pause after every visit would have let a killed sortie's motes count too. But that record grows with the motes met times the batches still short, so it would cost as the square of the route.
Numbered sorties, as in `--sortie 2/4`, would catch one that was left out. They were not built, since a pilot adds or drops a sortie as the wind demands, and a write-off lasts only until the next roll call.

## Terrain
The model is ITU-R P.526's single knife edge, at the point that reaches furthest into the Fresnel zone. Within a few hundred metres there is seldom a second ridge, and the first already ends the link.
Its approximation is within 0.15 dB of Fresnel's integrals. Level ground itself lies in that zone, and a measured range has already paid for it, so that loss is taken off.

The file's cells are read as they are, since resampling them onto the site's map would lower the crests. A leg is held against them at every metre.
Held against another library's reading of the file at every 25 cm, the missions above stayed between 31.5 and 40.3 m up, where 30 was asked.

"All are joined" is a poor test of how many motes a terrain needs, since one lucky link passes it. So the mean mote must also keep its good links. These are the motes needed with seeds 1, 2 and 3:

| flat | an even slope | a ridge of 40 m | swells of 8 m | a valley, and a ridge of 90 m across the whole glacier |
| --- | --- | --- | --- | --- |
| 576, 548, 548 | the same | 605, 605, 605 | 702, 636, 668 | 1,399 with seed 1, and no number with seed 2 |

The last is a weakness of the grid. It grows denser everywhere until a mote happens to stand on the crest, where a person would put a few motes there.

## Why nothing passed on Hintereisferner
The first guess was that the landslide is too large. But with none at all, and the whole 40% scattered, 24 of 32 losses still cut off over a tenth of the survivors.
There are two causes, and the search changed one thing at a time. Of 32 landslides that bury a quarter, 576 motes failed 19, 1,152 failed 14 and 1,728 failed 12. Of those that bury 2%, they failed 29, none and none. The verdict was right, so the limit of 10% stays, and so does the default landslide.

The plan now says that the shape is the cause, and looks for the largest landslide that more motes would withstand. Here it finds `--motes 1235 --buried-percent 2`, which passed in the simulator. The whole plan took four minutes of one core, compiled.

## Extra motes
The trial was to go unless it helped on a real glacier. These are the busiest 1% in mJ an hour, without and with 1% more motes, over eight hours on the cc2420, at commit 31e1e7d.

| site, range and k | seed 1 | seed 2 | seed 3 | mean change |
| --- | --- | --- | --- | --: |
| Kesselwandferner, 200 m, 60 | 82 → 87 | 84 → 84 | 83 → 86 | +3% |
| Hintereisferner, 200 m, 100 | 92 → 90 | 91 → 88 | 87 → 90 | 0% |
| Baltoro, 1,500 m, 200 | 123 → 110 | 113 → 109 | 115 → 107 | −7% |

One plan of nine passed the 10% that the trial itself took for noise. Baltoro probably does gain a little, but [motes placed at random](planning.md#options) once gained 5 or 6%, and no CC2420 has that range.
The trial cost a third simulation in each plan, so it is gone. With it went the advice on where to join up a mote that is cut off.
