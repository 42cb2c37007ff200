# The baseline

Later versions are compared with commit `3f71461`: the vault end to end, in the simulator and on real processes, with `gossip` as its
default protocol. Neighbours swap and re-mix codewords until every mote has had full rank for a batch, and each stores one fresh mix.
That is easy to prove and costly. [spreading.md](spreading.md) tells what replaced it.

## Against the final version
In a checkout of either commit, with SEED as 1, 2 or 3:

    make setup
    sed "s/^seed = .*/seed = $SEED/" scenarios/calm.toml > seeded.toml
    .venv/bin/python benchmarks/measure.py seeded.toml --hours 3

    # for the motes needed and the verdict: the same hours, with a flight at their end
    sed "s/^hours = .*/hours = 3/; s/^at = .*/at = 2.99/" seeded.toml > flown.toml
    .venv/bin/frostline sim flown.toml --out runs/flown-$SEED && .venv/bin/frostline check runs/flown-$SEED

That is 3,000 motes, 800 readings an hour, a tenth of the frames lost, and no faults. The baseline and `938f42e` ran in turn, seed by seed, with
no warm-up, on a busy 32-core machine. The baseline's motes needed and verdicts are from an earlier run of the same seeds, which gave the same energy and frames.

| | baseline, seed 1 | 2 | 3 | final, seed 1 | 2 | 3 |
| --- | --: | --: | --: | --: | --: | --: |
| energy of the busiest 1%, mJ a mote-hour | 1,057.3 | 1,185.0 | 1,011.2 | 195.6 | 187.8 | 189.4 |
| mean energy, mJ a mote-hour | 646.3 | 696.9 | 603.6 | 51.0 | 53.9 | 52.1 |
| frames sent a mote-hour | 377.3 | 406.2 | 356.2 | 33.9 | 35.3 | 34.6 |
| most frames from one mote in 60 minutes | 1,480 | 1,480 | 1,355 | 939 | 850 | 840 |
| seal time of those that sealed, median, minutes | 29.4 | 28.5 | 31.4 | 24.7 | 24.3 | 24.2 |
| the same, 99th percentile | 73.9 | 66.1 | 68.8 | 58.2 | 58.0 | 57.7 |
| sealed at the end, of 2,400 accepted; the rest are pending | 2,233 | 1,126 | 2,142 | 1,877 | 1,892 | 1,883 |
| most flash on one mote, bytes | 12,288 | 16,384 | 12,288 | 8,192 | 8,192 | 8,192 |
| motes needed, of a quorum of 920: at random | 31 | 24 | 25 | 42 | 42 | 42 |
| the same, in the worst shape | 187 | 25 | 25 | 710 | 688 | 687 |
| the same, against the adversary (its largest blind set, plus one) | 416 | 55 | 82 | 820 | 813 | 807 |
| `frostline check` | clean | **a breach** | clean | clean | clean | clean |
| readings decoded from a random 920 motes, pending ones included | 2,289 | 2,163 | 2,220 | 2,037 | 2,043 | 2,038 |
| that decode, s | 0.22 | 1.47 | 0.19 | 0.07 | 0.06 | 0.06 |
| simulator, s a survey hour | 93.05 | 99.82 | 90.06 | 9.16 | 7.93 | 11.07 |

By medians, the busiest 1% spend 5.6 times less and the mean mote 12 times less, and the simulator, which is now compiled, is 10 times as fast.

**The baseline wins on motes needed**, because the final version spends the quorum's slack to save frames. On two seeds it had also sealed more
when the run was cut off, and on all three the drone got more readings. On seed 2 it sealed under half, and its checker found one promise breached.
Which one was not kept, but the quorum's margin there was 866 motes. Each commit was judged by its own checker.

Three hours is what the baseline's speed allowed. That is too short for the busiest 1% to even out: [the peers' page](peers.md) has 24 hours.
Costs here are divided by hours run, not by readings sealed as they are there, so pending readings flatter the means of both.

At `b8b7e2c` the busiest 1% were at 196.4, 190.0 and 198.1. Later commits change the mote, for grey links, refills and [twin tokens](twin-tokens.md).

## Against the first guided spreading
This was `measure.py scenarios/calm.toml --hours 4`, when `791ed3b` had made `guided` the default. The two commits ran in turn, three times each with no warm-up, on an otherwise idle AMD EPYC machine.
The simulator is deterministic, so these figures were the same in all three runs: they are one seed, not three samples.

| | baseline, `3f71461` | guided, `791ed3b` |
| --- | --- | --- |
| energy of the busiest 1%, mJ a mote-hour | 1,203.0 | 176.8 |
| mean energy, mJ a mote-hour | 742.1 | 55.2 |
| frames sent a mote-hour | 437.2 | 35.5 |
| most frames from one mote in 60 minutes | 1,480 | 780 |
| seal time of those that sealed, median, minutes | 29.4 | 30.3 |
| the same, 99th percentile | 73.9 | 63.6 |
| sealed at the end, of 3,200 accepted; the rest are pending | 2,233 | 2,659 |
| readings decoded from a random 920 motes, pending ones included | 3,025 | 2,835 |
| most flash on one mote, bytes | 20,480 | 12,288 |

Every hour decoded as complete in both. Guided is worse in two rows: its median seal takes a minute longer, and the drone got fewer of the
readings that were still pending.

**Over four hours the busiest 1% has not averaged out.** Each round loads its own few relays, and it takes many rounds for the turns to
even out. The 50-hour figure is in [sharing-the-load.md](sharing-the-load.md). The baseline was not run that long here.

Only the times vary. Every run, in order:

| run | commit | whole command, s | simulator, s a survey hour | decode, s |
| --- | --- | --- | --- | --- |
| 1 | baseline | 609.3 | 151.22 | 1.77 |
| 2 | guided | 78.4 | 18.74 | 0.22 |
| 3 | baseline | 573.3 | 142.25 | 1.61 |
| 4 | guided | 79.4 | 19.21 | 0.19 |
| 5 | baseline | 567.4 | 140.64 | 2.16 |
| 6 | guided | 92.3 | 22.35 | 0.19 |
| median | baseline | 573.3 | 142.25 | 1.77 |
| median | guided | 79.4 | 19.21 | 0.19 |

The simulator's time includes its start and one closing flight over all motes. More than the protocol changed between the two commits, so the
gain is not the protocol's alone.

## The simulator's speed, before it was compiled
The aim is at most 15 s a survey hour on one core, in 8 GB. Commit `7e0aeda` ran `measure.py` with `--hours 8` under `/usr/bin/time`,
three times, on an idle machine of the same kind.

| run | simulator, s a survey hour | peak memory, MiB | decode of 5,883 readings, s |
| --- | --- | --- | --- |
| 1 | 21.59 | 509 | 2.09 |
| 2 | 19.99 | 508 | 1.82 |
| 3 | 21.56 | 522 | 2.57 |

**That missed the aim**, by 44% at the median; [simulator-speed.md](simulator-speed.md) tells what was done. The start and the closing flight were not timed apart, but twice the hours did not lower
the figure, so they are unlikely to explain it. Memory is far inside the aim, though eight hours do not fill the window. The busiest 1% spent
141.5 mJ a mote-hour and the mean mote 57.9.
