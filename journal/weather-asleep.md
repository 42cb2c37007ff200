# Fading and heavy loss on the radio that sleeps

Two upsets of `benchmarks/stability.py` act on the links. In `fading` each link is dead for a tenth of the time, in spells of ten minutes. In `fog` every link loses 60% more of its frames.
Each lasts three hours. The ideal radio keeps promise 7 through both. On [the radio that sleeps](../docs/design.md#how-the-radio-sleeps) neither was kept.

All runs are on rough ground, one for each entry, and last 6 to 11 hours. Shares are of the readings that promise 7 is owed, and it asks for 99% within 90 minutes.

## Fading
A round of 3,000 motes has about 300 links that each lead to 60 motes or more. Some fifteen of those fade while it lasts, so it needs nearly every detour to work, and quickly.
Each cause was found by listing the heavy links that had been stalled for a minute, with their routes and the frames that each mote on them had left.

| seen | cause | mend |
| --- | --- | --- |
| a retry lacked the same 260 motes as the round that had failed | they were still waiting in that round, since no decision is overheard, and so declined the next | a beacon names the round that it follows |
| two heavy links were given up with detours at hand | a mote could search only eight times in a round, which now lasted half an hour | searches are paced by time, and grow rarer while they are in vain |
| dissemination took 1,000 s | a helper was mostly a leaf, which samples every 1.9 s | a helper samples as the backbone does, and gets no more codewords than it has room for |
| the tree waited six minutes for six motes | a fade was waited out for as long as on the ideal radio | two and a half minutes |
| **rounds sealed, but a quarter of the motes never heard the decision, and clocks parted by 20 ms** | a child takes its parent's new time from a header, and a detour carries none. Helpers also slept as soon as they had the decision | the decision carries the step of time, and motes linger five minutes |
| the ends of a detour ran out of frames | each message also tried the dead link, and helpers were often busy relays | one message in eight tries it, and the first searches pass over motes that have spent half their frames |

| motes | before | after the first mend | after four | after five | after all six |
| --: | --: | --: | --: | --: | --: |
| 1,200 | 96.7% | 99.8%, 99.8% | 99.9%, 99.9% | | |
| 2,000 | | | 97.1% | **99.96%, 99.3%** | |
| 3,000 | few rounds sealed | none of three sealed fully | stopped, as failing | four rounds in a row lost batches | **83.4%**, and seed 2 was worse |

The runs after the first mend also had grafts. Those after four also had retry times.

**Small rounds or large?** On the ideal radio, rounds take at most eight batches while links fade, and follow closely. A tree here takes about 70 frames of every mote, so large rounds were tried.
At 1,200 motes they were cheaper: 205 and 175 mJ for the busiest 1%, against 231 and 226. At 2,000 they sealed 82.2% in time, against 97.1%. Small rounds stay. Commit 4f8ccc1 has the large ones.

### At 3,000 motes
The guess was that forks ran out of frames. A trace of every frame showed otherwise: on rough ground, rounds failed because heavy links were given up with good detours at hand.
In an undisturbed round 70% of the busiest motes' frames are codewords, so little could be gained there. While links faded, under half were.

| seen | cause | mend |
| --- | --- | --- |
| a search reached its target, and no answer came | the answer was lost once and dropped, and the repeated search was taken for a copy | a detour stays queued until it is acknowledged |
| a mote with six good neighbours searched through one | one brief call that failed struck a neighbour off. Invitations often failed so, since a leaf had slowed its samples | three failures strike it off, and the second brief call allows for a slower neighbour |
| a good link was given up after 35 s and two searches | nobody yet knew that links were fading | 45 s more, wider searches sooner, and a peer that speaks again is taken back |
| a helper and a parent ignored a child's answers for a minute | its fragments had brought the numbers of its detours round again | a detour is remembered by its content too |
| routes ran over links of 0.2 to 0.6, at 300 to 700 headers a round | the first copy wins, and waking a neighbour took longer than the wait for a poor link | the sender waits up to 24 s |
| a burst over a detour took three or four requests | the losses of its hops multiplied | receipts |
| each end of a dead link sent it 100 to 180 frames | it was called at nearly every sample, with repeats | every six seconds, without |
| searches took 19 to 54 frames of the mean mote in a round | two thirds or more of those were for branches of under 13 motes | those get two or three helpers |
| **on harsh ground rounds fell 4 to 9 votes short** | a parent gave a small branch up before its third series of calls had failed, and so before any search | where links fade, one series is enough. In one round the lost votes fell from 121 to 11 |
| rounds of four batches came every ten minutes | any least age counted as being behind | the next round comes when it can be filled, or after 20 minutes |

Copies of a request for fragments are now answered once, the widest searches have a ration of their own, and a branch that the round cannot do without is waited for for six minutes.
The mends were measured in groups, so it is not known what each is worth. The table has runs of eight hours, with the fade from hour 3 to hour 6.

| | within 90 minutes, before | after | busiest 1%, before | after |
| --- | --: | --: | --: | --: |
| rough 1 | 83.4% | 100% | | 257 |
| rough 2 | 80.3% | 100% | 304 | 275 |
| rough 3 | | 100% | | 276 |
| rough 1, undisturbed | 100% | 100% | 145.9 | 143.9 |
| rough 2, undisturbed | 100% | 100% | 143.3 | 147.6 |

Undisturbed, the mean mote rose from 87.8 and 88.0 to 90.1 and 93.9. Rough 2 had twelve rounds for eleven, and two runs each cannot tell that from chance.
Those runs came before two last changes. The 45 s had applied after the assignment too, and a graft then came after its orphans had voted. They no longer do, and motes wait 28 s longer for a batch that a graft holds up.
With those, rough 4 was run through its first five rounds of fading, and each sealed all that it took.

**It is not solved on harsh ground.** Seeds 1 and 3 were stopped once several rounds had sealed little or nothing, and seed 2 did no better with a fade that began earlier.
In the rounds that were traced, a link to 600 motes or more had only a way round of three to six helpers, or over a poor link, and its ends ran out of frames or time.
A round that takes over 18 minutes then misses a retry time, and the next comes after 40. The median mote spends 140 to 200 frames on a round, so three rounds an hour leave a neck little.
Not tried: letting a helper that already has a batch serve it, letting the first helper take part in the shared train, and a second tree for only the motes that a batch did not reach.

## Heavy loss
Nothing is owed while no link delivers half. But readings that are offered just after the loss has ended are owed their 90 minutes, and the mesh then has three handicaps.
Its median mote has spent 400 frames on vain rounds, its clocks are 25 to 75 ms apart, and its estimates of links are those of the fog.

| seen | cause | mend |
| --- | --- | --- |
| rounds had room for two to four batches | estimates took hours to rise, since only use measures a link | one CUSUM test over all of a mote's fallen links restores them together |
| the backbone ran over links of 0.42 | only the links that were used had been seen to fall, so the poor ones seemed the best | while most of a mote's best links have fallen, each is ranked as it was before |
| twelve rounds in 90 minutes, with no backlog | each small group that found the mesh began a round for all | a mesh that seals on time declines the round of under 1% of the motes, and invites them to its next |

At 3,000 motes, 188 readings were late before these, and 44 after them. That is 98.4% of a run of 9.5 hours, and so still a breach. The first mend alone, and the first two, showed no gain,
and retry times came between, so it is not known what each is worth. At 1,200 motes the promise was kept with the first two.

**The late readings were those of the first minutes after the loss.** The groups took 50 minutes to merge, and the first round that could seal had room for one batch of 29.
That counts as an overload, so readings over 40 minutes old became backlog. Sparing a further 20 minutes after a stall gained nothing, and was taken out.

| rough ground unless it says otherwise | hours | within 90 minutes | within 3 hours | backlog on time |
| --- | --: | --: | --: | --: |
| seed 1, at 2d29426 | 9.5 | 99.47% | **98.55%**: 6 late | not yet due |
| seed 1, sparing 20 minutes more | 14 | 99.81% | 99.83%: 7 late | all |
| seed 2, the same | 14 | **98.65%** | 99.85% | **2,811 of 2,814** |
| seed 2, at 46f198b | 14 | **94.94%** | **95.12%** | all |
| harsh ground, at 46f198b | 14 | **87.12%** | **94.42%** | **874 of 2,661** |
| harsh ground, sparing 20 minutes more | 14 | **85.51%** | **89.40%** | **553 of 2,711** |

46f198b has the later mends for fading and for rounds that lag. It is worse on seed 2, and on both grounds its hours stay costly for longer. Why was not traced.
In the last run, rounds took 3 to 12 batches each for seven hours, which is hardly more than arrived.

Not tried: noticing the loss and then keeping still. That would save the frames, the rates and the estimates all at once. The difficulty is that a link which delivers 0.5 is owed its rounds, and one that delivers 0.38 is not,
and it takes about 150 frames to tell them apart.

## Wrong guesses
- That rounds failed for want of detours. After the first four mends most of them sealed, and it was the decision that failed.
- That the time could look after itself for one round. A branch that misses one step is missed by the next round's calls, which looks like more fading.
- That an adopter of seven orphans was too wary when it reckoned each as a link of 0.45. It now goes by the link to the first helper, and so took on every batch.
  But one helper carried all seven, fell below a quarter of its frames, and then dropped their votes. Such a helper now passes on votes and the decision. No report yet speaks for a helper's frames.
