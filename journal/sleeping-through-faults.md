# Sleeping through faults

[The rendezvous link layer](../docs/link-layer.md) kept every safety promise under torture, but often breached promise 7. This page is about why.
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

The last column is of commit 004bc16. The seeds that are named below were last run on earlier commits, but for 108, 109 and 206.

## Wrong guesses
- **That any round which cannot seal may be left for another.** In one replay a large part then kept breaking up, and first sealed an hour later than without the rule. Now only a minority leaves.
- **That motes whose clocks all jump alike could go on sealing.** Mesh time applies each mote's rate to the jump, which parts them by a few milliseconds each time.
  Leaving the jump out kept 94 of 100 motes near one another through an hour of jumps (aimed seed 50). But nothing sealed in time, and vain calls more than doubled, so it was taken out again.

## What still breaches promise 7
- **A clock that jumps every minute or two, for an hour or more** (aimed seeds 5, 50 and 108; on shadowed ground, aimed 8 and 12). This is how the torture makes a clock run fast. A jump leaves nothing of the phase, and a sweep
  after each would take more than the radio's 72 s an hour. Such motes are out of reach until the jumps end, and so are their readings. If they are many, nothing seals meanwhile.
- **An island of one to three motes, after a fault has ended** (aimed seed 22; on shadowed ground, aimed 34). Its sweep was spent while it was cut off, or it was wiped and knows no neighbour outside. It then has 0.35 s an hour to search with,
  and the majority does not search at all. One more sweep a day would take a lone mote past twice the usual energy.
- **Lossy or fading links** (on shadowed ground, seed 3 and aimed 4 and 32). Two or three readings in a hundred are late, while rounds split and are retried. This has not been worked on.
- **Not examined:** on shadowed ground, seed 206 (93% on time, at a neck) and aimed 109 (98.9%, as a fade begins).
