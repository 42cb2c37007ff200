# The weathers of 0.6.0, and why four were late

[The results](../docs/results.md#bad-weather) have the tables. This page has each run's source, the runs that failed, and what is known of their causes.

## The runs
| runs | seed | source | decoded |
| --- | --- | --- | --- |
| 22 weathers at 3,000 motes, for 14 hours | 2601, not tuned on | 22f6478f with the change of 3f6fb719 | yes |
| the two fair weathers | 2601 | 3d242448 with the change of 00f3024e | yes |
| harsh `landslide` at 3,000 motes, which was late in 0.5.0 | 905 | the same | yes |
| four seasons on both grounds, at 300 motes | 1401, not tuned on for them | the same | yes |
| harsh `flicker`, `crew` and `burst` at 3,000 motes, for 10 hours | 1401, for tuning | 3d242448 | no |

The change of 3f6fb719 acts only under a burst. The mote was later changed for refills at the highest rates (S71), for a flipped bit (S73) and for gateways, and the weathers were not played again after those.

On seed 905, harsh `landslide` kept promise 7, with all 6,038 owed readings and all 2,332 of the backlog in time. On seed 1401, harsh `flicker` had 99.7% in time, `crew` 99.96%, and `burst` 99.17% before [its mend](bursts.md).
So `flicker` and `landslide` were each in time on one seed and late on another. One run says little about a harsh weather.

## Full pages fail (S80)
Harsh `flicker` was in time throughout its flicker, and for five hours after. Then, in calm weather, five of seven rounds in a row failed, and only 92.6% of the whole run's owed readings sealed within 90 minutes.
Each of the five had a full page of eight batches. A replay with a probe showed these causes.

| round | what happened |
| --- | --- |
| 1 | A relay next to the leader had three large children. It spent 906 frames in two minutes on a page that fills about 280, and had none left. One of those children had filled its RAM. |
| 2 | The leader was 270 bytes over its RAM, and gave up its own round. |
| 3 and 4 | A relay next to the leader ran out of frames. Its child had filled its RAM, in round 4 with the unfinished page of round 3. |
| 5 | A relay with 466 motes below it gave up the round three times for want of RAM. |

A failed page leaves a backlog, so the next page is full too. In all harsh weathers, of the rounds that over 2,500 motes joined, 13 of 108 pages of eight batches failed for too few votes, and 2 of 185 of seven.

**A wrong guess.** That relays gave up their rounds as they had [under a burst](bursts.md#a-fork-left-its-round-for-want-of-452-bytes). The replay with that mend switched on everywhere lost the same motes at the same times.

**The likely cause.** A receiver with no RAM drops each train and asks for it again. Its sender pauses only in bad weather, since the highest rates were measured without the pause ([scouts](scouts.md#two-stalls-that-had-nothing-to-do-with-weather)).
In calm weather a scripted sender spends 1,164 frames in six minutes that way, which is the test of S80. That the same happened in the replay is inferred from the frames and the RAM, and was not traced frame by frame.

**What to try.** Pause in calm weather too, which is one condition in `mote/pages/courier.py`. Or close pages at seven batches where relays are short of RAM. Either changes calm runs, so the rates and the energy must then be measured again. Neither was tried.

## Harsh snow
98.5% were in time. Six pages failed for too few votes, three of them full, and most of the late readings are from just before two that failed in a row. They were not traced further.

**This is a regression.** On the same seed, 0.5.0 (ffb2b433, checked but not decoded) sealed all 9,899 owed readings in time. That is one run of each, and 0.5.0 was played in no other weather on this seed.

## Landslides
On rough ground, every owed reading was in time, and so was the backlog by its older deadline. But only 2,438 of its 2,480 readings sealed within two hours of the roll call, where 99% are now promised.

On harsh ground the 1,800 survivors did not hold rounds together. After the roll call at hour 6, several parts of the mesh each led rounds of their own, and the first page sealed after 86 minutes. Two sealed then, and no more until hour 9.2.
So 81.8% of the owed readings sealed within 90 minutes, and 79.5% within three hours. Of the backlog of 2,412, only 93 sealed within two hours of the roll call, and 1,757 by the deadline of promise 7.
The checker excused none of that by a bottleneck. The cause was not traced, and 0.5.0 was not played on this seed. It is counted under S5, whose test is of a partition and does not show this case.

## Fog
Promise 7 owes little in a fog, and it was kept. The aim of 99% of all readings within 90 minutes is far off. While the fog lasted, 195 readings an hour of 800 sealed on rough ground, and 275 on harsh. The last of its readings sealed within four hours of its end.

## Seasons
`storms` has eleven storms in 72 hours, on ground where a third of the usable links deliver only a tenth one way. Its late readings come mostly from its two fogs. On harsh ground the checker owes a seal to only 23,490 of its 57,600 readings, since flicker makes links too poor to count.

Harsh `leak` broke promise 7, with 97.7% in time. For nine hours the two halves each led rounds that could not seal. After the leak had ended, three rounds reached most of the motes, but had closed their pages with too few. So the first page sealed after 66 minutes.
Three runs of 40 motes, half of which lost 80% of their frames for three hours, did not show it. It is counted under S5, and has no test of its own.

## The other open bugs
All their tests still fail, on the source of the 22 weathers.

| id | its tests |
| --- | --- |
| S1 | With half of all frames lost, 55.6% are in time among 300 motes, and 60.9% among 1,200. |
| S5 | After a partition of a day, 47.3% are in time among 24 motes on lossy links. |
| S25 | Some readings never seal within the run, both with 39 groups and with 20 whose radios sleep. |
| S29 | 927 of 4,290 readings are late. |
