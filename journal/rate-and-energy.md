# The rate and the energy of release 0.6.0

The round was frozen, and the job was to prove or disprove what it carries. This page has each aim beside what was measured, and the runs behind [the results](../docs/results.md).
Nothing was tuned on any of these basins. Runs are of commit 3d242448 unless they say otherwise.
The later mends of the mote are meant to leave calm runs alone. The first three hours at k = 800 and at 3,700 were played again on 7d72cde1, and every mote's meters were the same. The six runs of small sites also gave the same rows there.

## How far each aim came
| on the board | 0.5.0 | aim | measured | what binds, and what was tried |
| --- | --: | --: | --: | --- |
| readings of 64 bytes an hour, 3,000 motes | 2,100 | 6,000 | **3,700** | [the frames of forks near the leader](filling-the-round.md#what-binds). One page a turn could not pass 5,600 |
| of 28 bytes | 2,100 | 12,000 | **6,600** | the same, and 9,500 |
| 25 motes | 240 | 1,500 | 1,500 | met |
| 100 motes | 1,120 | 3,000 | 3,000 | met |
| the busiest 1% at k = 800, radio, mJ an hour | 128 | 90 | **91.6** | [the mean mote](quiet-turns.md#what-is-left), which spends three quarters as much. The first hour adds 4 |
| with the processor | 156 | 115 | **121.5** | the processor's profile is flat, and the link layer takes 44% of it |
| the same at the top rate | | 700 | 512 | met, at 3,700 an hour and not at 6,000 |
| bytes stored an hour | 268 | 250 | 249 | met by less than another seed might differ |
| random motes that decode, at k = 800 | 333 | 520 at most | 501 to 503 | met |
| the same at the top rates | | 520 at most | **503 to 540** | three runs of seven needed more. [A page that has only just sealed](bytes-of-a-page.md#lean-shares) can need 550 |
| 20,000 motes at k = 5,333, ideal radio | 3,300 | all | **3,900** | not traced again. The busiest mote sent 1,479 frames of its 1,500 |

## The runs
| run | seeds | result | check |
| --- | --- | --- | --- |
| `processor --hours 50` | 811 to 813 | the busiest 1%: 91.6, 91.6 and 92.1, or 121.0, 121.8 and 121.5 with the processor | passed |
| `rate 3000:3700:64` | 802 to 804 | 99.99%, 100% and 99.98% in time | passed |
| `rate 3000:6600:28` | 802 to 804 | 100% each | passed |
| `rate 3000:3700:64 --hours 26 --window 24 --bury` | 805 | 99.94% in time. The mean mote's radio spent 267, 269 and 267 in the three thirds after the start | passed |
| both top rates with `--hours 49 --bury` | 801 | 99.99% and 100% in time. The busiest 1% spent 384 and 364, or 512 and 489 with the processor. The mean mote rose by under 2% | passed. The largest blind sets had 528 and 642 motes |
| `processor --rate 3700:64 --hours 3` | 807 | counted: 690 mJ for the busiest 1%, of which the radio 508. So short a run is mostly start-up, and its relays have not yet taken turns | not run |
| `paces rate:25:1500 rate:100:3000` | 821 to 823 | all in time. | passed |
| `rate 3000:3700:64 3000:6600:28 --radio cc2420 --hours 5` | 806 | **66.3% and 82.5% in time** | **promise 7 broken** |
| the same with 2,100 and 3,990 | 806 | 99.98% and 99.97%, with 99% sealed in 84 and 53 minutes | passed |
| `rate 3000:5000:64 --protocol forest` | 831 | **79.4% in time** | **promise 7 broken** |
| the trial of `scale` with 20,000 motes, for three hours | 12 | 3,923 an hour in the last two. The first 90 minutes' readings sealed in time, but 3,709 waited at the end | passed |
| `stored_bytes` | 851 | 181, 223, 255 and 336 bytes an hour in the four quarters | passed |
| a run of `cliffs` with replies of 2, 14 and 16 ms | 841 | the busiest 1%: 79, 79 and 785. At 16 ms nothing sealed in time | at 16 ms, **promise 7 was broken, and 15 motes missed the drone's call** |
| the same run with 2 ms, for 168 hours | 842 | see below | passed |
| `peers` | 4 | [the results](../docs/results.md#beside-other-ways-to-store) have it. The other designs are within 3% of [their earlier energies](peers.md#the-results) | decoded only |
| `energy --board --motes 300`, with the rival link layers | 861 | given up after three hours of `lpl-timed`, in which **its mean mote spent 6,200 to 10,200 mJ an hour,** against 190 under the tree round. The cause was not traced, and `tsch-timed` was not reached. That is no fair peer, so the results no longer compare them | not run |

Each run of 49 hours took two hours to play, and under five minutes to check on twelve cores.

## The top rates need channels that differ
`survey new` accepted the top rates for any radio that sleeps, and they had been played only on the board. On the cc2420 the mesh sealed 2,490 and 5,020 an hour, and fell behind from the first hours.
So the choice of each link's channel is worth about half as much again at 64 bytes, where [the first measurement](channels.md#the-figures) gave a quarter. The two radios also differ in their bursts of loss, and the basins were not the same.

| option | verdict |
| --- | --- |
| lower the limit for every survey | It would refuse rates that the board carries, and real channels do differ |
| record in the survey whether its channels differ | Nobody knows that before the motes have sounded, and the format was frozen |
| **refuse those rates where the radio is known to be the cc2420** | Chosen: in a scenario, with `--radio`, and in a flight's `change`. `plan` takes the board for such a rate unless told otherwise |

A real survey is still taken on trust, which [the limits](../docs/known-issues.md#hardware) say.

## The forest does not hold 5,000
[Its one long run](forest.md#how-far-it-came) had 98.6% in time, and was never decoded. On a second basin, 6 of its 46 pages failed for want of votes. It sealed 4,320 an hour, and ended with over 10,000 readings waiting.
The check found nothing wrong but lateness, and a random 508 motes decoded. So it seals a sixth more than the default's accepted rate in overload, and has no rate that holds by the whole rule. It stays a rival.

## Does the mean mote's energy creep?
It had seemed to rise from 61 to 72 mJ an hour within 50 hours, and nobody knew where that would end.

| the mean mote's radio, by half days after the start | 1 | 2 | 3 | 4 | 5 to 9 | 10 to 14 |
| --- | --: | --: | --: | --: | --: | --: |
| 3,000 motes, the mean of three basins | 61.8 | 65.4 | 67.3 | 69.2 | | |
| of that, awaiting the flood | 9.8 | 11.8 | 13.3 | 13.6 | | |
| 300 motes | 38.6 | 40.8 | 38.9 | 40.7 | 40.8 | 41.3 |

Half of the rise is the wait for a flood that ever more tolls hold back, and that part has nearly stopped by the second day. Among 300 motes each of the last five days is within 1% of 41.
**That does not settle it for 3,000,** whose floods are three times as deep, and whose total was still rising.

## The estimate of the processor was too low
A run that is not counted has its bytecodes estimated from each mote's frames, and `plan` gives a battery's life by that estimate. It had been fitted before the channels and the fuller pages.
It was set against 146 counted motes in each of three runs at k = 800 and one at 3,700, without their first hours, and fitted again to all four.

| estimated, as a share of counted | k = 800 | k = 3,700 | the first hour |
| --- | --: | --: | --: |
| the former fit | 0.65 to 0.67 | 0.55 to 0.57 | 0.77 to 0.99 |
| the present one | 0.97 to 1.02 | 0.96 | 1.06 to 1.16 |

The second row is of the runs that it was fitted to. The figures that were quoted for the busiest motes were scaled to counts, and so were not affected.

## Levers that were never measured by themselves
These have figures by themselves: [channels](channels.md#the-figures); [true lengths, lean shares, and owed frames with unanswered trains](bytes-of-a-page.md#what-each-change-gains-by-itself); [the counted backlog](filling-the-round.md#what-was-built); and [the toll for wear and slower listening](quiet-turns.md#what-each-change-gains).

These have none on the real mote:

| lever | what is known |
| --- | --- |
| a flood that does not wait for slow calls, a shorter wait for the last 1%, and terms sent ahead | measured only together with the counted backlog |
| relays that plan with a page's measured cost; a leader that calls all its neighbours at once; the steeper toll | 12%, 5% and 3% in a model that has always promised too much |
| 55 kept frames for finishing a page; sharers that wait 25 s | nothing |
| a share that waits for the page that it overtook; readings and pieces that go on at once; noticing a lost train of four | each ended a fault that had been seen. Its worth in seals is not known |
| owed frames, apart from unanswered trains | measured only together |

Two runs of one design differ by a tenth in overload, so a gain of 3% to 5% takes dozens of runs to see. Those were not made.
