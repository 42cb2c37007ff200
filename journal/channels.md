# Each link on its best channel

[docs/design.md](../docs/design.md#each-link-on-its-best-channel) describes what was built. Energy is in mJ a mote-hour. "The busiest" are the busiest 1%.
Every figure is one run on the board unless it says otherwise. Runs of one design differ by up to a tenth in overload.

## The problem
On the board a link has a gain of its own on each channel, and `csl` used only channel 0. A mote has 8.5 usable neighbours there, and about 13 if each link takes its best of 16 channels.
Few links cross the narrow places of a basin, so the same few relays carry every page. They limit the rate, and they are the busiest 1%.

Changing the deliveries in the scenario, as if every link knew its best channel and met on it for free, gave 2,590 to 3,680 seals an hour at 3,000 motes. That is the roofline.
A real mote is told no gain, and it samples one channel at a time. So two things had to be found: how to learn the gains from frames, and how to meet.

## How motes meet
| option | verdict |
| --- | --- |
| Call on channel 0, and send only trains elsewhere | A model of the round gave it 10%. A neighbour that is poor on channel 0 still cannot be called, so the cuts stay narrow |
| Each mote picks one channel, or four, and names them | Not built. A mote has a dozen links with independent gains, so few channels suit few of them. The choice is also state that every neighbour must have, and that a reboot or a lost frame makes stale |
| More samples for each link | Not built. Samples are already a third of the energy |
| **All motes take the same turn through the channels, by their link clocks, and the caller picks the sample** | Chosen. It takes no more samples and needs no message. A wrong belief about a gain costs a try, and never a meeting |

Eight channels at the usual pace of a round make a lap of 3.75 s, which is just the period of a dozing mote. So each slower level can be a subset of the faster ones, as before.
A slow sampler has room for few channels, so two neighbours in a tree also agree on one *meeting* channel.

### Why eight
A model of the round, which grows the real flood's trees and draws every frame, on one basin of 3,000 motes with shares of 8 bytes:

| channels, known exactly | seals an hour in overload | the busiest at k = 800, over 50 hours |
| --: | --: | --: |
| 1 | 2,910 | 121 |
| 4 | 3,900 | 98 |
| 8 | 4,180 | 93 |
| 16 | 4,450 | 90 |

Eight give five sixths of the gain, for half the probes and half the wait. The same model was then given this design's own faults, on two basins:

| | seals | the busiest |
| --- | --: | --: |
| eight channels, known exactly and met for free | 4,160 | 92.5 |
| with tables of 15 sweeps, the wait for a slot, and one channel for a shared train | 3,810 | 95.3 |
| that, without the wait for a slot | 4,080 | 93.6 |
| that, with 200 sweeps instead | 3,880 | 96.0 |
| that, with each sharer on its own best channel | 3,830 | 95.2 |

Its noise is about 3%. So 15 sweeps are enough, and the wait is the main cost. The model has always promised more than the mote gave, and did so again.
It also showed that **the saving in energy needs a day to appear:** the busiest spend 144 and 137 over 10 hours, and 122 and 101 over 26. In a short run they are whoever happened to be the trunk.

## How motes learn the gains
| option | verdict |
| --- | --- |
| Learn from the round's own traffic | Not built. Loss comes in bursts, so a train is only one or two draws. A link that seems poor is never used, and so would never be measured |
| Probe each link with calls | Not built. That is about 900 frames a mote, by arithmetic |
| **Broadcast 15 sweeps of a probe on each channel** | Chosen. It is 120 frames a mote for all its neighbours |

The eight probes of a sweep take 31 ms, so they mostly meet the same burst. That ranks the channels far better than as many probes at random times would.
A sweep is one order, which the radio repeats on each next channel. Eight orders would cost the processor more than the radio.

With 150 motes on rough ground, a link's delivery in its worse direction was:

| on channel 0 | links a mote | on the channel that it chose | on its best of eight |
| --: | --: | --: | --: |
| 0.22 | 1.5 | 0.65 | 0.69 |
| 0.39 | 1.7 | 0.77 | 0.79 |
| 0.66 | 2.1 | 0.88 | 0.90 |
| 0.93 | 6.4 | 0.95 | 0.96 |

Soundings cost a mote 76 mJ at its first boot, and spare 12 mJ of beacons. On the cc2420 the channels are alike, and the luckiest of eight would overrate every link.
So a mote compares the variance of all its tables with what chance would give. On the cc2420 with half of all frames lost, 359 of 360 motes found the channels alike, and on the board none of 100 did. Those that do neither prefer a channel nor sound again for months.

### Following the snow
`redraw_hours` draws all gains anew. Failed calls are no good sign of that, since fog and flicker fail them too, and soundings would then come just when frames are short.
So each mote sounds every few days, and a neighbour whose table has changed its *shape* sounds too.

With 150 motes and new gains every 24 hours, the links that deliver 0.3 to 0.8 on channel 0 (0.54 on average) delivered this on their chosen channels. The best would be 0.86.

| hour | 24 | 25 to 27 | 28 | 29 | 48 | 49 to 51 | 52 | 53 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| delivery | 0.83 | 0.53 | 0.75 | 0.77 | 0.79 | 0.52 | 0.78 | 0.80 |
| the mean mote's mJ | 38 | 44 to 59 | 204 | 68 | 37 | 41 to 53 | 244 | 53 |

So the mesh followed within four hours each day, for about 200 mJ, and until then did as well as on channel 0. A third of the motes did not notice the change.
Two later mends were tried on 50 idle motes. A mote now also sounds if it did so just before the change, and a best channel that falls four probes behind counts as a change, where it took five.
The second cut the delivery that is given up from 0.077 to 0.053, against 0.021 after a first boot, with no more false alarms.

## The figures
These are of commit 656035e9, with and without this change alone. The basin of 3,000 motes is rough, with seed 41. Earlier versions were run on it too, so it is not unseen. The basins of 150 to 1,000 motes are those that it was tuned on.

| | one channel | eight | aim |
| --- | --: | --: | --: |
| seals an hour at k = 4,000, from hour 1 to 3.45 | 2,610 | **3,300** | 3,680 with 16 free channels, on another basin |
| the busiest at k = 800 over 26 hours, radio | 133 | 135 | 90 over 50 hours |
| the same without the first hour | 129 | 128 | |
| of that: trains; samples for the round; calls, wake-up frames and being woken | 57; 42; 18 | 47; 41; 26 | |
| the mean mote, without the first hour | 77 | 77 | |

**The rate rose by a quarter, and the energy did not fall.** The busiest save 10 on trains, and spend it on the flood's further calls and their wider windows. The model's 101 did not come.
The processor was not counted at that size. A first boot costs a mote about 0.9 million bytecodes among eight motes, and the median reply takes 2,300 where it took 2,200.

Harsh weather was played only with 400 motes, on seed 905. The share of readings that sealed within 90 minutes was the same with and without channels: 100% in `flicker` and in `fog`, and 68% in `crew`, which counts the readings from before enough motes were on.
So that size shows no harm, and cannot show the gain that is expected at 3,000.

With 1,000 motes at k = 2,000, on a later commit, in seconds from a round's start:

| | one channel | eight | eight, for free |
| --- | --: | --: | --: |
| the tree's depth | 36 | 27 | 23 |
| the flood has reached 98% | 73 | 48 | 38 |
| the page is closed | 185 | 157 | 119 |
| the decision | 396 | 341 | 281 |
| the mean mote's mJ in the second hour | 163 | 150 | 138 |

At 3,000 motes a round still takes 9 minutes, as before. The runs of that size lack the last three mends of the table below, and the one that keeps floods whole on channel 0.

## What it took
| what was seen | why | what was done |
| --- | --- | --- |
| The first version spent more than one channel: 45 against 39 at 300 motes | Links that were now rated well were kept alive on channel 0, where they are poor, with follow-ups after each miss | Only links that are sound on channel 0 are kept alive, and a miss on a poor link is not followed up. It was then 43 |
| Every table was 5% low | A mote missed its own sweep while it listened to another's, and its neighbours counted that as loss | Listening gives way. The mean error is now under 0.5% |
| Rounds took longer than on one channel: 421 s against 396, at 1,000 motes | Each end worked the meeting channel out from its tables, and they differed where a table had not arrived. The child then called a channel that nobody sampled | A call names the channel. Rounds then took 341 s, where free channels give 281 |
| 6% of motes thought that links were fading in fair weather, against 2% | A flood's call failed on a link that was good only on another channel, after its neighbour had dozed off | Such a link is no sign of the weather, and is not called at a guess again. It was then 3% |
| In one round of four a few of 3,000 motes were missing | The flood left out a link that had two better ways round, which could not wake a mote | Only links that work on channel 0 count as ways round |
| A mote lost a neighbour for hours after a small jump of its clock, in 2 seeds of 40 | The neighbour knew its clock and so did not answer its sweeps. That was an old fault, which new timing showed | A sweep that brings no news is answered with one call |
| The board's heap overflowed | The code grew by 9.7 KB | The linker also shortens the private names of classes that inherit |
| A mesh that was too small to seal spent 1,000 on searching, for good | One mote missed one round, and only a round that could seal ended a search | A round with every mote present ends it too |
| On the cc2420 with half of all frames lost, 57% sealed in time, where all had | A sixth of the motes took noise for a difference between channels, and calls on poor links had no follow-up | The test of variance has a margin, and only a link that is better elsewhere goes without a follow-up. Three seeds then gave 100%, 100% and 86%, against 100%, 99% and 100% on one channel |
| A rebooted mote got back only some tables | It asked only over links that something used | It calls the others twice |

### Wrong guesses
- **That a better channel is worth a long wait.** A call first waited up to 0.8 s for a tenth more delivery. A round crosses 40 hops five times, and every mote samples until it ends, so that cost more than the frames it saved. The wait now grows with the tries that a channel takes.
- **That the flood would be the slow part.** It is faster than on one channel, 48 s against 73, since it has fewer hops.
- **That more good links are free.** The flood makes a fifth more calls, and more of those collide. The free channels of the roofline do the same.

## What is left
- **The aim for energy,** which [quiet turns](quiet-turns.md) took up.
- **The cc2420 pays for a boot's soundings** and gains nothing from them. Its energy has not been compared, and one seed of the lossy mesh above was late. Whether that is chance is not known.
- **A jump can leave a link out of step** (S47). A mote sweeps once after its clock jumps. If a neighbour misses that sweep, and the mote has already met the others in another way, nothing moves its model of that neighbour's clock. That rule is older than the channels, whose new timing brought a test's seed upon it. It has since been [mended](quiet-turns.md#small-changes), by trying the jump that another neighbour showed.
- **Half of the roofline's gain in time.** Gathering takes 109 s at 1,000 motes, against 81 with free channels, since a trunk's calls wait for a slot.
- **Vain calls of the flood** are two fifths of its calls, mostly by collision.
- **Samples are no cheaper.** Relays still sample twice a second through a round in which they mostly wait. Slower samples for a trunk at light load have not been tried with channels.
- A mote that boots alone is found only through channel 0, and a link that delivers under about a tenth there is never measured.
- The board's gains are independent between channels. Real ones are alike on neighbouring channels, and other networks use some. Neither has been tried.
