# Fading and heavy loss on the radio that sleeps

Two upsets of `benchmarks/stability.py` act on the links. In `fading` each link is dead for a tenth of the time, in spells of ten minutes. In `fog` every link loses 60% more of its frames.
Each lasts three hours. The ideal radio keeps promise 7 through both. On [the radio that sleeps](../docs/link-layer.md) neither was kept.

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

**It is not solved at 3,000 motes.** A batch that takes a detour cannot share a train, and costs its sender about twice the frames. A round of eight batches then leaves no margin at a fork, and one spent relay
costs every batch that has yet to cross it. Not tried: letting the first helper take part in the shared train, and a second tree for only the motes that a batch did not reach.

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
| harsh ground, the same | 14 | **85.51%** | **89.40%** | **553 of 2,711** |

On harsh ground rounds then took 3 to 12 batches each for seven hours, which is hardly more than arrived.

Not tried: noticing the loss and then keeping still. That would save the frames, the rates and the estimates all at once. The difficulty is that a link which delivers 0.5 is owed its rounds, and one that delivers 0.38 is not,
and it takes about 150 frames to tell them apart.

## Wrong guesses
- That rounds failed for want of detours. After the first four mends most of them sealed, and it was the decision that failed.
- That the time could look after itself for one round. A branch that misses one step is missed by the next round's calls, which looks like more fading.
