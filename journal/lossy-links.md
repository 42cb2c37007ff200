# One-way, lossy and deaf links

## The problem
Over two days of one-way links, heavy loss and deaf hubs, only 76% of the readings had sealed in time. The season `lopsided` of `benchmarks.weathers` was written from that description, before any change, and has not been altered since.
A quarter of its usable links are dead one way. Twice a day all links lose 35% more for four hours, and then the best linked 2% of the motes lose 85% for four.

At cee0b594, with 3,000 motes on the board, harsh ground and seed 2601, 76.3% sealed within 90 minutes, and 99% took 18 hours. It is milder than the first case in one way: there 23% never sealed.

## The cause
**The first guess was wrong.** No trace showed a round that was lost to a parent over a one-way link, since both ends measure a link before it is used. Deaf hubs made rounds up to twice as long, but few readings late. Nearly all the lateness began in the hours of loss.

**A link's rating does not fall when it loses more.** After three hours of loss, links that delivered 55% were still rated near 90%. On the board loss comes in bursts of 100 ms, and a rating counts the frames of trains. A train goes only just after its call was answered, and so in a good moment.
Calls do show the loss: a report's first try succeeded 68% of the time before, and 41% in it. The mesh's mean count of tries rose from 127 to between 152 and 160, and the threshold for fog was 155. So the motes took the same weather for calm, flicker and fog in turn:

- **Taken for calm,** rounds stayed quiet, and gathered for 900 seconds and not 200. Successors then started early, over the unfinished round. Leaders planned pages that ran them dry.
- **Taken for fog,** each frame was reckoned at 2.8 tries, which cut pages to a third of the load.
- **In both,** scouts and searches made about a fifth of all calls, though no other link was better.

## A haze
The leader now tells all motes when the mean count of tries shows such a *haze*. They then act as on ground that is always lossy, for which the round was already made. A call gets more tries, no round is quiet or started early, and detours wait. The leader takes a quarter off the page.

Each row is one run on harsh ground, with the loss from hour 1.3 to 5.3. Those of 3,000 motes go on with deaf hubs.

| motes, seed | version | in 90 minutes | in 60 | median seconds to close a page | mean mJ an hour in the loss |
| --- | --- | --: | --: | --: | --: |
| 1,000, 3100 | before | 65.2% | 60.1% | 601 | 143 to 183 |
| | the haze alone | 100% | 99.9% | 321 | 89 to 119 |
| | and [meetings](tried/meetings-in-a-haze.patch), not kept | 100% | 99.6% | 281 | 174 to 215 |
| 3,000, 3101 | the haze alone, 9.3 hours | 96.6% | 77.2% | 461 | 124 to 144 |
| | known by its first round, 10.3 hours | 99.2% | 88.0% | 526 | 120 to 161 |
| | and rounds come sooner in it, 7 hours | 99.9% | 95.8% | 424 | 134 to 139 |
| 3,000, 3104 | as the row before last | 99.5% | 92.0% | 470 | 101 to 130 |
| 3,000, 2601 | the same, on the season itself for 20.5 hours | 96.8% | 85.9% | 445 | 113 to 183 |

In those hours of that season, cee0b594 had 72.2%. The final code was not played on it, so **the target of 99% is not shown**.

The last four rows also have the other changes of the round that were made meanwhile, so they do not show what each step gains by itself.

With 500 motes, `flicker` and `squall` stayed at 100%. A first version took the onset of `fog` for a haze, and had 63% against 70%. With a stricter test for a haze it had 86%.

Each mote's own count of tries was not tried as the judge. It rests on about five calls a round, so calm motes would often be wrong.

## Parities
On a radio that is always on and loses half of its frames, 60% of all frames asked or said what was missing. One exchange takes six frames, and each repair only halves what is missing.
A burst is now followed by enough sums of its fragments (`mote/pages/parity.py`). Ten messages of 20 fragments then took 36 questions, and not 197. [The page on S86](bugs/s86-rates-that-cannot-seal.md) has the rates.

## What still stands in the way
- **Pages that fail in a haze.** On seed 2601, five of about 24 ended with too few votes, and were not traced. Two in a row made 230 readings late, and one after a slow first round 140. That run did not yet bring rounds forward, which is meant for this case.
- **The round in which the loss begins.** It was planned for calm weather. It took 22 to 37 minutes, and failed in two of five runs on seeds 3101 to 3104.
- **Deaf hubs make quiet rounds slow.** They close after 500 to 700 seconds, and the successor then starts early. That cost energy and not seals. A round after many unheard calls should not be quiet.
- **A deaf hub's own readings** are late in about 0.1% of all.
- **Fog,** in which 60% are lost, still seals under half of the load while it lasts.
- **The board has no parities.** Its fragments carry no head that could mark one, and its losses come in bursts.
