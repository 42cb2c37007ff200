# Sleeping through faults

[The rendezvous link layer](../docs/design.md#how-the-radio-sleeps) kept every safety promise under torture, but often breached promise 7. This page is about why.
Each failing seed was replayed with a table, for each quarter of an hour, of the clusters of mesh time, the rounds, the frames by kind, and both ends' view of the links between groups.

## Causes and mends
| what was seen | cause | mend |
| --- | --- | --- |
| Groups of 48, 12 and 8 motes held their own rounds for seven hours, with 44 to 118 sound links between them (aimed seed 13) | Searches did make contact. But the groups' rates differed by 15 to 30 ppm, so by the next round the offset that they had measured was stale | A group that cannot seal starts a round within two minutes of a contact, and again after a round in which the other was busy. The guard for such a neighbour allows for 40 ppm |
| Single motes rejoined and drifted out again, hour after hour (seed 14) | A far step taught nothing of the rate. It took two in a row to doubt it, and a mote that had meanwhile taken itself for lost counted neither | One far step casts doubt, unless a jump explains it. The rate is then measured against a neighbour in 65 s, and passed on hop by hop |
| (found by reading) | Groups up to 125 ms apart were averaged, which would give the majority a far step too | Where rates are known, the larger group keeps its time from 18 ms on |
| Motes had "spent" up to 3,970 of 1,480 frames, and were mute for an hour (aimed seed 5) | A jump of the clock while the radio was on was charged as time on the air, and was not noticed as a jump | An order that overruns by two seconds is a jump |
| 73 of 294 motes were out of frames an hour after a rollback (seed 10) | Repair left only a few hundred frames to the rounds, and each repaired mote called all its neighbours, who each began a repair | Repair leaves 800 frames. Six neighbours are told |
| A mote with one neighbour stayed lost for seven hours after a boot (seed 14) | Its only sweep failed | Up to two more sweeps, while it is still lost |
| An island and the majority each found the other busy, round after round (aimed seed 22) | Both retry soon, and a sleeping round is slow | A minority leaves a round that cannot seal for any other |
| A quarter that had been cut off for 58 hours took up to 2.9 hours to find the rest | Half of its searches were aimed where the others no longer were. Rounding down also lost a third of the island's allowance, or all of it | Searches are aimed only for ten hours. The allowance is shared by lost links, in sixteenths |
| Over 400 unanswered Joins from one mote in twelve minutes | Calls between rounds were bounded in time, which short calls hardly use | They draw on the bucket of frames too |

The quarter's time to merge, in hours from the healing, was 1.9, 1.8 and 1.65 in three draws at first. It was 2.9, 0.2 and 2.85 after the first mends, which made its test fail.
With the searches mended it was 0.1, 0.45 and 0.25, and 2.6, 0.35 and 0.7 in three further draws. So it is still a matter of chance.
After those draws, a mote of an island was also stopped from taking the majority's time by itself, which leaves the island behind. That was found by reading, and not measured apart.

An undisturbed survey costs the same as before: 63.6 mJ an hour over the first eight hours, on rough ground with 600 motes.

## Pass rates
All breaches were of promise 7. The two columns are of different seeds, and of few, so they do not show how large the gain is.

| `frostline torture --radio cc2420` | before | after, on seeds that nobody had looked at |
| --- | --- | --- |
| plain | 6 of 6 (3 of 5 at an earlier commit) | 25 of 25 (101 to 126; 125 had not ended) |
| `--aimed` | 40 of 44 | 31 of 32 (101 to 132); 108 fails |
| `--ground shadowed` | not run (4 of 6 after the first mends) | 15 of 16 (101 to 110, 201 to 206); 206 fails |
| both | 20 of 24 | 23 of 24 (101 to 124); 109 fails |

The last column is of commit 004bc16.

## Wrong guesses
- **That any round which cannot seal may be left for another.** In one replay a large part then kept breaking up, and first sealed an hour later than without the rule. Now only a minority leaves.
- **That motes whose clocks all jump alike could go on sealing.** Mesh time applies each mote's rate to the jump, which parts them by a few milliseconds each time.
  Leaving the jump out kept 94 of 100 motes near one another through an hour of jumps (aimed seed 50). But nothing sealed in time, and vain calls more than doubled, so it was taken out again.

## A second campaign
Unseen seeds from 1,001 on ran throughout, each on the code of its moment: 356 of 360 aimed ones passed, and 118 of 119 plain ones. No safety promise was breached.
Those failures, earlier ones that came back, and three tests that failed on a new draw led to these mends.

| what was seen | cause | mend |
| --- | --- | --- |
| A lone mote with ten sound links stayed lost for over four hours (plain 1071). A wiped one with two was found after four | Aimed searches went on for ever in a part that seals. Below about 2 s an hour they took the whole allowance, and the search at other phases lost its turn | The two kinds strictly alternate. Only a neighbour that fell silent within ten hours is aimed at. A mote that hears nobody samples twice as often |
| Four strobes of 100 ms in a row missed a mote that was 15 ms off | Two hidden callers met at each of its standby samples. They drew apart by the period of a round, which is shorter | They let standby samples pass |
| When 36 of 90 motes stopped in a round, the rest sent 280 headers of floods each. They were then too short of frames to merge for an hour and a half (aimed 1182 and 1106) | Searches for a detour, and calls for orphans, went again and again to the dead | A flood leaves out neighbours that have fallen silent. In a replay, floods took about 115 frames a living mote for 275. Leaving them out only after two series of calls left about 185 |
| Overloaded surveys of 90 motes held round after round that sealed little (aimed 180 and 1020) | A batch is two codewords there, and each took a call. The budget of batches also left out the calls that every child takes, so the busiest relay overspent by a tenth | A peer is called for eight codewords at least, until the last batch is launched. Those calls are reckoned |
| Groups of 82 and 28, 0.3 s apart, did not meet across their one link for two hours (aimed 1106) | The aim ignored the last measured offset, an aimed search never grew with the allowance, and stale lost links took most of the island's | All three are changed. They were not measured apart |
| A mote with four inviters joined none, in an undisturbed round | A Join that was lost in the exchange was dropped, and was repeated only after 11 s, as if the inviter slept | It is kept until it is acknowledged. A neighbour that has just spoken is taken to sample as it said |
| After motes had been added, nobody searched for a lone one for eleven hours (aimed 7009, with `--upkeep --settings`) | The root counted only the members among the first ids, and so found none missing | It takes the roster's size. In a replay the mote was back within an hour |
| A root did not retry, though all listened for it | It had lost all three of its children, and so took itself for alone | Only a root that had none does |

The test of motes that have forgotten their neighbours passed on 37 of 40 other seeds before the first mend, and on all 40 after it.
Nine overloaded seeds sealed 24,476 readings for 20,867, though the later runs also had [retry times](tree-round.md). One of them sealed 1% fewer.
Rough ground with 600 motes costs the same over six hours and three seeds: 73.7 mJ an hour before and after, and 101.4 and 102.3 for the busiest 1%.

| on further unseen seeds | aimed | plain |
| --- | --- | --- |
| commit 78d7b5d, with all but the mend for added motes | 164 of 164 | 55 of 55 |
| commit 9d73ef6 | 47 of 47 | 16 of 16 |

### Options that were not taken
- **Disjoint arcs of the standby period, handed down the tree.** Each link's search already goes on where its last one ended, and one pass in eight is lost to the link anyway. Sampling twice as often gains more for a mote with few links, and needs no message. Arcs were not built.
- **Bursts of 16 or 32 codewords.** In one replay the busiest relay spent 43 frames a batch with either, 39 with eight, and 48 before.
- **Holding small bursts to the end of the round.** Flows that met then waited for each other, and the first round failed.
- **A faster simulator.** A profile of one seed showed no hot spot. The time is spread over the air, the link layer and the round, and the monitor took 3%.

## What still breaches promise 7
- **Aimed seed 1106,** in which 46 of 110 motes are wiped while their clocks jump every 18 s. It passed in one replay. At 9d73ef6 three of its 61 readings are late.
- **Perhaps the first hours after heavy loss.** Aimed 425 failed in every replay, and 1231 in most, until links were made to recover together. Each has passed once since.
- **Two groups with one link between them.** Each search finds the other only by chance, so a wait of two hours remains possible.
- **Relays that run out of frames in a small survey.** A subtree of eight motes or fewer sets no limit on a round's batches, though it may hold more votes than the round can spare. This was found by reading.
