# Rebooting asleep

On [the radio that sleeps](../docs/design.md#how-the-radio-sleeps), three of the upsets of `benchmarks/stability.py` made readings late. In `blackout` all motes are down for half an hour.
In `reboots` a tenth crash for 36 s, every 6 minutes, for two hours. In `batteries` a tenth run out, one by one, within three hours. Each begins at hour 3.

There were two causes. A reboot forgot the mesh, and *hints* mend that. A failed round was retried at times that nobody expected, and *retry times* mend that.
Each figure below is of one run. The mote changed in other ways between some of them, and the same seed then takes another course.

## What a reboot forgot
A reboot forgot mesh time, the crystal's rate and every neighbour. The mote announced itself and swept, which takes 400 mJ and some 200 frames, and its neighbours called back.
After a blackout of 3,000 motes on rough ground, the median mote had spent 566 of its 1,500 frames before the first round, and its clock was 216 ms from the median.
Links were known from a few announcements only, so trees took poor ones. Three rounds in a row then sealed nothing, for want of frames.

But the clock runs on through a crash, so nearly all that was forgotten was still true.

## Hints
The mote writes [a hint](rendezvous.md#a-reboot) about once a round.

- **It is a record of its own.** The state record is written every 64 frames and every six minutes, so 200 bytes more in it would have worn the flash far more. The ideal radio never writes one, and keeps its bytes.
- **Compaction does not copy it,** so it takes nothing from the room for codewords. A lap of the log takes far longer than a hint is of use.
- **It is used whole or not at all.** Remembered links without the time would only bring calls that cannot be aimed.

## Options for testing a hint
The hard case is a quarter of 64 motes whose clocks all jump while they are down. The figures are hours until all keep one time again, for seeds 1 to 6.

| | hours |
| --- | --- |
| no hint: every mote sweeps | 0.05 to 0.10 |
| any neighbour's header that agrees ends the doubt | 1.75, 0.60, 1.35, 1.20, 0.80, 0.30 |
| only a neighbour without that doubt ends it, and a silent peer of the last tree brings a sweep | 0.10 to 0.15 |

The second was the first design. The motes of the region bore each other out, and were then found only as an island is. The third also has no deadline, and so a state less.
With one series of calls to its peers, a blackout of four hours still brought two sweeps among 64 motes, because guards were then long and the channel busy. So there are two series.

## What hints gained
On rough ground, 800 motes, seed 1. Energy is the mean mote's in mJ, and an undisturbed hour costs about 55.

| | hours 3 to 8 | all readings sealed within 90 minutes |
| --- | --- | --: |
| blackout, no hints | 927, 508, 100, 41, 73, 47 | 98.5% |
| blackout, hints | 49, 72, 46, 44, 46, 59 | 100% |
| reboots, no hints | 682, 897, 416, 209, 83, 74 | 73.3% |
| reboots, hints | 110, 472, 232, 81, 72, 45 | 85.9% |

That settled the blackout, at 3,000 motes too. The storm of reboots still breached promise 7 there.

## A storm of reboots
**What the promise asks.** A mote that was down in the last hour may be counted silent, and in this storm that is two thirds of all motes. So no pace is owed while it lasts.
What is owed is the backlog, and 90 minutes for the readings from about hour 5.9 on, an hour after the last crash. The share of *all* readings that seal within 90 minutes, which guided the first attempts, was the wrong figure.

**What went wrong.** A round of 3,000 motes takes five minutes or more, so nearly every one met a crash of 300 motes, and none sealed. The harm was in the retries.

1. Each failure made twenty minutes' readings newly overdue, and up to a dozen of their sources then started a round each.
   On the ideal radio the first beacon silences the rest within seconds. Here a beacon that nobody expects takes minutes to cross the basin, so all of them grew trees.
2. Such a tree takes whichever link wakes first. The poorest tenth of its links delivered under 0.71 to 0.81, against 0.88 in a round by appointment.
3. So there were about six waves of rounds an hour, and relays had no frames left when the storm ended. The next four rounds sealed nothing, and the first seal came 90 minutes after the last crash.

Dying batteries showed the same on a small scale. A lost branch of under a hundred motes started a round that woke all the rest, took 10 to 18 minutes, and lost more branches.

**Options.** All are with hints, on rough ground. The first rows are at 600 motes, where the promise was kept anyway.

| | rounds started after hour 3 | hour 4 in mJ | verdict |
| --- | --- | --- | --- |
| grafts and nothing else, seeds 1 to 3 | 28, 19, 20 | 392, 353, 231 | |
| a mote that has lost a round samples for 12 minutes | 30, 35, 38 | 378, 420, 362 | no gain; dropped |
| a rebooted mote tells its former peers at once that it is in no round, seeds 1 to 3 | 9, 44, 134 | 136, 408, 365 | erratic; dropped |
| both of those | 17, 51, 31 | 193, 446, 360 | no gain |
| the limits on starting rounds are kept in the hint, seed 1, no grafts | 43 | 364 | kept, since a reboot must not lift a limit, but not enough |
| retry times, seeds 1 to 3 | 21, 15, 24 | 277, 305, 336 | kept |

| at 3,000 motes, seed 1 | rounds started | hours 3 to 8 in mJ | owed within 90 minutes, and sealed | backlog cleared |
| --- | --: | --- | --: | --- |
| hints | 130 | 135, 325, 278, 162, 143, 154 | **94.1%** | not by hour 10 |
| with grafts, and the limits in the hint | 77 | 173, 376, 273, 221, 120, 122 | 100% | not by hour 9 |
| with retry times | 24 | 183, 284, 174, 137, 116, 67 | 99.96% | hour 7.7 |

The options that were dropped treat a symptom, and leave the number of unexpected rounds as it was. [Retry times](tree-round.md) remove the cause.
A mote that hears no decision cannot be told when the next round is, but it can reckon it from the last appointment, which is in its hint.
An undisturbed run of 600 motes for six hours gives the same figures with and without them: 89 frames, a mean of 73.4 mJ, and 102.3 for the busiest 1%.

**Not tried: a round that survives a reboot.** A relay would have to keep its children's nonces, their reports and its open batches on flash, and [the seal's argument](../docs/seal.md#the-count-is-honest) rests on its forgetting them.
Promise 7 does not ask for it.

**Three further mends came from the runs.**

- *A retry met more than it could carry.* With 300 motes dying, on seed 2, the retry met 17 batches and had frames for 13, of all ages. Of the readings owed within 90 minutes, 97.9% sealed in time without retry times, and 96.2% with them.
  Now sources keep the youngest out of a retry, and 99.6% did.
- *Fragments took themselves for islands.* In two hours with no decision, neighbours' times drift over 10 ms apart. A mote that had once heard a decision which could not seal then started a round to merge, again and again.
  On the branching outline that made 125 rounds. A mote that has lost a round since now waits for the retry time.
- *A reboot made each loss look like the first,* so overdue readings waited for only one retry time. A round that is lost by a reboot now counts.

## Where it stands
These are the upsets of `benchmarks/stability.py` at 3,000 motes, played for fewer than its 17 hours. Each was played once, and held to `frostline check`. No promise but the seventh was breached.
The shares are of the readings that it owes. The last column is the mean mote's energy from the third hour after the backlog cleared, against the same survivors in peace. The aim is at most 1.5.

| upset | ground, seed | hours | within 90 minutes | within 3 hours | cleared at hour | cost afterwards |
| --- | --- | --: | --: | --: | --: | --- |
| reboots | rough 1 | 13 | 100% | 100% | 8.2 | 1.05 |
| reboots | rough 2 † | 9 | 100% | 100% | 8.8 | not played so far |
| reboots | harsh 1 | 13 | 100% | 100% | 11.1 | 1.12 already in hours 11 and 12 |
| reboots | harsh 2 | 9 | 100% | 100% | 8.4 | not played so far |
| reboots | branching 1 | 11 | **89.4%** | 99.85% | never | |
| blackout | rough 1 | 8 | 100% | 100% | 3.9 | 1.07 |
| blackout | rough 2 | 6 | 100% | none owed | 3.8 | not played so far |
| blackout | harsh 1 | 9 | 100% | 100% | 3.9 | 1.20 |
| blackout | branching 1 † | 9 | **98.95%** | 100% | 4.5 | 0.70 |
| batteries | rough 1 † | 10 | 99.96% | 100% | 7.3 | 1.17 already in hours 8 and 9 |
| batteries | harsh 1 | 11 | 99.96% | **76.9%** | never | |
| batteries | branching 1 † | 12 | **97.9%** | **61.1%** | never | |

† Before the last two of the three mends above, and for the first of these rows before all three.

The runs with 300 dying motes further above destroy the same motes at the same hours, which spares the first pass that sizes their batteries. With all the mends, seed 2 of rough ground kept the promise so, over 7 hours.

**What was left.** [Lagging asleep](lagging-asleep.md) takes up the first two.

- **Dying batteries on harsh ground.** Six rounds in a row sealed nothing, most of them for a lost branch that no graft saved. Afterwards rounds carried about as much as arrived, so the backlog stayed.
  The decision's `cost_offset` rose from 21 to 91 meanwhile. It rises whenever a tree grows slowly, and then spent relays are shunned less. Calls to dead neighbours may be what slows the tree. That was not tested.
- **The branching outline has no room for a backlog.** Its busiest relay sends twice the frames of any other, and rounds take about 18 batches an hour where 15 arrive.
  With no upset at all, 98.6% sealed within 90 minutes over 11 hours. The blackout's late readings are that run's, from before the blackout.
- **An election with few contenders begins late** in the time for which motes listen, so its beacon may still have to wake the far side.
- **A failed round is dear.** In the storm at 600 motes, detours and calls for orphans took over two fifths of the frames of all calls.
