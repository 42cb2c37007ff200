# What each rule is worth

**The problem.** The round has about a hundred rules that rescue it from a failure or set its pace. They were added in groups, each for
the run that prompted it, and nobody knew what one is worth by itself. So each was switched off in turn, on
[the small basin](weathers.md#the-small-basin) and the torture seeds. The mote is that of 055af68e, with the link layer `csl`.

**What was found.**

- Three rules of 101 are surely needed: `spent-wait`, `batch-budget` and `load-aware`. All three keep load off relays that are short of frames.
- Nine more reach two standard deviations, where noise alone would give about six. The other 89 show no effect by themselves.
- Rules cover for each other, so they cannot be deleted on that evidence alone. Thirteen details of detours and grafts each show nothing, and without them all the busiest 1% spend 6% more.
- Twelve rules of elections together do harm. Without them the busiest 1% spend 5% less, and no more runs are late.

## The method
`python -m benchmarks.rules` patches a switch for each rule into a checkout, so the product has none. The switches are edits of the
source, and fit commit 1a70a10e, which adds the tool to that mote. It has since been removed. In a spare checkout of it:

```sh
python -m benchmarks.rules patch && make compiled
python -m benchmarks.rules noise --out noise.jsonl
python -m benchmarks.rules without noise.jsonl --out off.jsonl
python -m benchmarks.rules without noise.jsonl --radio board --times 2 --off graft,watch-searches,take-back,graft-spare-batch --out group.jsonl
python -m benchmarks.rules table noise.jsonl off.jsonl group.jsonl
```

A rule is switched off only in runs that reach it, so an effect is that in the runs where the rule acts, and not over all weathers.
The sweep was stopped after 54 core-hours, with 12 to 24 runs for each rule, about four in five of them weathers. It drew its runs from the part of the noise
that was then finished, so these commands play another sample, and a larger one. Ten rules are never reached on the board. Only those are given for the ideal radio.

A cell reads: runs that breached a promise, of those played (and how many would with the rule on); then the change in lateness, in
standard deviations (σ); in the energy of the busiest 1%; and in that of the mean mote. A positive change means that the rule helps. Bold is 2σ or more.
A rule is *needed* at 3σ, *perhaps needed* at 2σ, and *harmful* at −3σ. An empty verdict means that no effect was seen.

## Noise
Each season was played six times with every rule on, and only the motes' random numbers changed. One torture run of these 984 did not finish in time, and is left out.

| | seasons | failed in all six | in some | in none | failures in one replay of all | one run's energy varies by |
| --- | --: | --: | --: | --: | --- | --: |
| weathers, on the board | 48 | 4 | 13 | 31 | 8 to 12 | 7% |
| tortures, on the board | 46 | 2 | 6 | 38 | 2 to 5 | |
| weathers on harsh ground, on the ideal radio | 24 | 0 | 2 | 22 | 0 or 1 | 7% |
| tortures, on the ideal radio | 46 | 0 | 0 | 46 | 0 | |

So one seed that turns from late to kept says nothing of a change. In 1,000 draws of 19 of these runs, judged as if a rule had been off,
6% came out as perhaps needed, and 1% as needed or harmful. No run, with any rule off, breached promises 1 to 6.

## Each rule by itself
### Grafts
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `graft` | a lost relay's parent adopts its orphans, and they wait for that | 3 of 21 (2), +0.5σ, +2%, +2% |  |  |
| `graft-early` | grafts before the assignment | 2 of 19 (2), -0.8σ, -2%, -2% |  |  |
| `graft-late` | grafts after the assignment, with indices | 5 of 16 (4), +1.2σ, +3%, 0% |  |  |
| `graft-insist` | five more calls for orphans that the round needs | 8 of 19 (7), +0.1σ, +1%, +1% |  |  |
| `graft-second-loss` | a call makes large subtrees probe their own parents | 9 of 23 (8), +0.9σ, +1%, 0% |  |  |
| `graft-after-seal` | calls for orphans go on after a seal |  | 0 of 24 (0), -0.9σ, +1%, -1% |  |
| `graft-spare-batch` | a relay's last acknowledged batch is kept for its orphans | 4 of 22 (3), -0.2σ, -1%, -1% |  |  |
| `watch-searches` | a search for a child makes its parent probe it | 5 of 13 (5), -0.3σ, +1%, +1% |  |  |
| `take-back` | a peer that was given up is taken back if it speaks | 3 of 17 (3), -1.0σ, -1%, -1% |  |  |

### Detours
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `detour` | a silent peer is searched for over other motes | 6 of 20 (4), **+2.3σ**, -1%, -1% |  | perhaps needed |
| `detour-wide` | searches over more than three other motes | 4 of 20 (6), -1.8σ, 0%, +1% |  |  |
| `detour-narrow` | where links fade, a small branch is searched for only nearby | 1 of 17 (4), -1.9σ, -1%, -2% |  |  |
| `detour-back-off` | searches that find nothing grow rarer | 7 of 22 (6), +0.4σ, -2%, -2% |  |  |
| `detour-ration` | a mote passes on a limited number of searches | 8 of 21 (7), +0.8σ, +2%, +3% |  |  |
| `detour-spare-spent` | searches avoid motes that have spent much, and large relays | 5 of 20 (4), +0.1σ, +3%, +2% |  |  |
| `detour-good-first` | the first searches take only good links | 6 of 17 (4), +1.9σ, 0%, 0% |  |  |
| `detour-link-wait` | a search waits longer before it crosses a poorer link | 3 of 19 (3), -0.1σ, -1%, -2% |  |  |
| `detour-copies` | a poor hop of a detour gets several copies | 2 of 19 (3), +0.4σ, -1%, -1% |  |  |
| `detour-try-direct` | the direct link is tried beside its detour | 4 of 16 (4), -0.9σ, -1%, -2% |  |  |
| `detour-last-frames` | a spent mote still passes on votes and decisions | 3 of 17 (3), -1.0σ, +2%, +1% |  |  |
| `detour-route-tries` | a route is replaced after five tries |  | 0 of 23 (1), -0.9σ, +3%, +2% |  |
| `detour-one-burst` | a detour gets one burst at a time, a pause after a bad one, and fewer NACKs |  | 0 of 23 (0), +0.3σ, -3%, -3% |  |
| `detour-short-waits` | short bursts over a detour wait for the last batch |  | 0 of 20 (0), -1.0σ, +1%, 0% |  |
| `detour-asks-once` | copies of a request for readings are answered once | 5 of 21 (5), -0.8σ, -1%, 0% |  |  |
| `outlast-searches` | a good link is probed for 45 s more, in case it has faded | 1 of 22 (2), -0.2σ, 0%, -2% |  |  |

### The mode for fading links
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `fading` | the whole mode: nobody ever concludes that links fade | 6 of 20 (4), **+2.0σ**, -3%, -4% |  | perhaps needed |
| `fading-patience` | silent peers are awaited for minutes longer | 7 of 19 (6), +1.0σ, +1%, 0% |  |  |
| `fading-vital` | a very large branch is awaited longer still | 4 of 20 (5), -1.2σ, 0%, 0% |  |  |
| `fading-drop-small` | a small branch is not awaited | 1 of 18 (2), **-2.0σ**, -2%, -2% |  |  |
| `fading-slow-watch` | a silent relay is first probed later | 6 of 16 (6), +1.9σ, 0%, +2% |  |  |
| `fading-search-soon` | a search begins after fewer failures | 4 of 20 (2), +1.1σ, -1%, -2% |  |  |
| `fading-stragglers` | the vote of a small branch is given up | 6 of 19 (4), +0.1σ, +1%, 0% |  |  |
| `fading-batch-cap` | a round takes at most 8 or 12 batches | 4 of 21 (7), **-2.0σ**, -1%, -1% |  |  |
| `fading-relay-budget` | relays reckon with poor links, and small ones do not limit the round | 5 of 14 (4), +0.5σ, 0%, 0% |  |  |
| `fading-period` | periods of its own | 9 of 19 (5), **+2.6σ**, **-5%**, **-8%** |  | harmful, and perhaps needed |
| `fading-oldest-first` | the root names a least age for the next round's readings | 9 of 18 (5), +0.3σ, +2%, +1% |  |  |
| `fading-rest` | four minutes at least between rounds | 8 of 17 (5), +2.0σ, **+8%**, **+8%** |  | perhaps needed |
| `fading-beacon-wait` | a steep wait before a spent mote's beacon |  | 2 of 22 (1), +0.2σ, -3%, -1% |  |
| `fading-pull` | long bursts wait for a request |  | 1 of 22 (1), 0.0σ, -2%, -2% |  |
| `fading-spent-root` | a nearly spent mote starts no round | 9 of 14 (8), +1.2σ, +3%, +2% |  |  |
| `fading-idle-help` | idle motes stay in the round, to carry detours |  | 0 of 20 (0), +0.7σ, +2%, +1% |  |
| `fading-linger` | motes stay awake after the decision | 4 of 18 (4), -0.1σ, 0%, -1% |  |  |

### Elections and retries
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `retry-times` | retries and elections keep to agreed times | 4 of 19 (5), -0.4σ, -1%, -2% |  |  |
| `retry-old-only` | a retry takes only the readings that the failed round had | 4 of 17 (3), -0.2σ, **-6%**, -5% |  |  |
| `retry-lost-branch` | a round that sealed but lost a branch is followed early | 7 of 20 (7), -1.2σ, +1%, -1% |  |  |
| `retry-same-root` | a root that lost a branch names itself again | 6 of 21 (6), +0.3σ, -1%, 0% |  |  |
| `retry-quiet` | overdue readings start no round while a retry is near | 1 of 17 (2), -1.0σ, -1%, -1% |  |  |
| `orphan-asks` | an orphan sends a query, so that it is invited next time | 2 of 17 (1), +0.6σ, +2%, +2% |  |  |
| `lost-root` | a mote with most of the tree below it replaces a lost root | 4 of 18 (6), -1.7σ, -2%, -1% |  |  |
| `overdue` | overdue readings start a round | 2 of 21 (2), -1.1σ, -1%, -2% |  |  |
| `overdue-quiet` | but not before a promised round, at a neck, in fading or where waking is slow | 2 of 20 (2), +0.8σ, +3%, **+5%** |  | perhaps needed |
| `merge-groups` | a group that cannot seal starts a round on meeting another | 3 of 18 (3), -1.6σ, -2%, -4% |  |  |
| `stray-optional` | a sealing mote ignores an early round that is marked optional | 5 of 20 (4), +2.0σ, +2%, +2% |  |  |
| `stray-grey` | a sealing mote ignores an early round over a grey link | 5 of 18 (6), +0.8σ, +1%, -1% |  |  |
| `leave-minority` | a minority's round that cannot seal is left for any other | 4 of 18 (5), -1.4σ, +1%, +1% |  |  |
| `follows` | a beacon names the round before it, to free those still in that one | 4 of 16 (4), -0.8σ, -3%, -4% |  |  |
| `doubt-parent` | another round's beacon makes a mote probe its parent | 3 of 18 (3), 0.0σ, -2%, -2% |  |  |
| `reconsider` | on leaving a round, a mote takes up the beacon that it declined | 7 of 19 (8), -1.1σ, -2%, -2% |  |  |
| `newcomers` | neighbours that asked or were declined are surely invited | 2 of 19 (3), -0.5σ, -1%, 0% |  |  |
| `was-alone` | a root that nobody joined asks before it starts again | 3 of 17 (4), -0.7σ, +2%, +2% |  |  |
| `unheard` | a mote whose query nobody heard starts no round | 3 of 21 (3), -0.1σ, +1%, +1% |  |  |
| `ask-first` | a neighbour's reply puts off an election | 1 of 19 (2), 0.0σ, 0%, -2% |  |  |
| `rate-limit` | a token bucket limits how often rounds start | 4 of 13 (4), +0.4σ, +3%, +1% |  |  |
| `doubtful-bridges` | at a neck, the links beside it are measured again | 3 of 18 (3), -1.0σ, **-4%**, -3% |  |  |
| `forgotten` | a parent that is silent for six minutes is probed | 6 of 21 (5), +1.0σ, 0%, -2% |  |  |
| `overheard-decision` | a decision meant for others ends an idle mote's round, or brings a probe |  | 0 of 22 (0), +0.7σ, 0%, 0% |  |

### The root
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `abort` | a tree that has suddenly lost many motes is grown again | 5 of 19 (4), +1.5σ, +3%, +2% |  |  |
| `abort-costly` | also one that could seal, with twice the rank | 5 of 15 (3), +1.1σ, +1%, +2% |  |  |
| `abort-yield` | after an abort, the smaller of two rivals waits longer | 3 of 20 (3), +1.1σ, +2%, +3% |  |  |
| `trouble-slack` | in trouble, more rank is sent so that more votes may be lost | 4 of 21 (5), -1.4σ, -3%, **-4%** |  |  |
| `vote-early` | a subtree that has lost too many votes ends the round at once | 3 of 19 (4), -0.1σ, -2%, -1% |  |  |

### Pacing
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `batch-budget` | a round takes no more batches than its poorest relay has frames for | 5 of 12 (3), **+3.2σ**, **+7%**, **+10%** |  | needed |
| `poor-link-margin` | a relay reckons with a margin on poor links | 5 of 19 (5), -1.6σ, -1%, -1% |  |  |
| `queue-by-age` | while rounds lag, readings take turns by age | 4 of 19 (3), +0.4σ, -3%, -3% |  |  |
| `overload` | a round that turns many readings away makes them a backlog | 10 of 20 (9), +0.7σ, +1%, 0% |  |  |
| `backlog-share` | a backlog is let in by shares, behind fresh readings | 7 of 16 (6), +0.9σ, +1%, 0% |  |  |
| `backlog-at-once` | the first seal after a stall is followed at once | 7 of 19 (8), -0.8σ, 0%, -1% |  |  |
| `backlog-period` | rounds come closer while readings are turned away | 2 of 20 (3), -0.6σ, +1%, 0% |  |  |
| `retry-at-once` | a retry that turned readings away is followed at once | 2 of 17 (0), +0.6σ, +1%, +1% |  |  |
| `spacing` | a heavy round is not followed closely | 3 of 16 (2), -0.5σ, 0%, 0% |  |  |
| `period-with-calls` | the period fits the frames of the busiest fork | 4 of 18 (4), +1.1σ, +3%, +1% |  |  |
| `period-fill` | a round comes before it would cost a relay half its budget | 1 of 14 (3), -0.8σ, -1%, -1% |  |  |
| `period-wary` | after trouble the period is 35 minutes, and grows again slowly | 8 of 17 (6), +0.5σ, -1%, 0% |  |  |
| `period-unsealed` | the first rounds that cannot seal come close together | 3 of 15 (4), -0.8σ, -2%, -3% |  |  |
| `period-back-off` | rounds back off at a spent neck | 4 of 21 (4), +0.4σ, 0%, 0% |  |  |
| `cost-offset` | relay costs are lowered where the tree grows slowly | 7 of 20 (4), **+2.7σ**, +3%, +3% |  | perhaps needed |

### Growing the tree
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `load-aware` | trees avoid motes that have carried much | 2 of 18 (2), 0.0σ, **+12%**, 0% |  | needed |
| `spent-wait` | a mote that is short of frames sends its beacon late | 8 of 16 (2), **+4.9σ**, **+9%**, **+9%** |  | needed |
| `trouble-invites` | after trouble, more neighbours are invited, and more firmly | 7 of 19 (5), +0.7σ, +1%, -1% |  |  |
| `cut-off-repeats` | a part that cannot seal tries every link | 8 of 20 (9), +0.2σ, -2%, -1% |  |  |
| `invite-again` | an expected neighbour that was not reached is invited again | 2 of 14 (2), -0.2σ, 0%, -2% |  |  |
| `spent-invites-few` | a half-spent mote invites few neighbours | 3 of 17 (2), -0.2σ, 0%, 0% |  |  |
| `correct-link` | a parent corrects a child's estimate of their link |  | 2 of 23 (1), +0.9σ, **+5%**, **+4%** | perhaps needed |
| `unserved-wait` | a mote on a poor link sends its own beacon late | 1 of 21 (3), -1.7σ, -2%, -2% |  |  |

### Dissemination
| rule | what it does | off, on the board | off, on the ideal radio | verdict |
| --- | --- | --- | --- | --- |
| `back-pressure` | a relay whose RAM is full refuses batches | 2 of 12 (1), -0.2σ, **+6%**, +5% |  | perhaps needed |
| `blocking-peer` | its last place is open to the peer for which the rest waits | 2 of 12 (3), -0.5σ, +4%, **+6%** |  | perhaps needed |
| `spent-relay-stops` | a nearly spent relay takes no more batches | 3 of 20 (3), -0.6σ, +3%, +4% |  |  |
| `spent-releases` | a relay with no frames gives its peers up | 5 of 18 (4), +0.8σ, +2%, +3% |  |  |
| `fork-askers` | peers that ask together share one burst |  | 2 of 19 (1), +0.2σ, +1%, +1% |  |
| `shared-bursts` | a fork sends one burst to several sleeping peers | 7 of 20 (7), -1.3σ, 0%, -2% |  |  |
| `repair-one` | a request that shows no progress gets one codeword | 3 of 15 (2), -0.8σ, -4%, -3% |  |  |

## Rules in groups
Each group was off in 36 weathers and 20 tortures on the board.

| group | rules | off | verdict |
| --- | --- | --- | --- |
| twelve rules of elections | `lost-root`, `merge-groups`, `stray-grey`, `leave-minority`, `doubt-parent`, `reconsider`, `was-alone`, `unheard`, `doubtful-bridges`, `overdue`, `follows`, `newcomers` | 6 of 56 (8), -1.1σ, **-5%**, **-5%** | harmful |
| the mode for fading links | `fading` | 11 of 56 (9), +0.9σ, **-3%**, **-3%** |  |
| agreed times for retries | `retry-times` | 10 of 56 (9), -0.5σ, +2%, +1% |  |
| ten rules of the root and of retries | `poor-link-margin`, `trouble-slack`, `vote-early`, `abort-costly`, `abort-yield`, `retry-old-only`, `retry-same-root`, `retry-lost-branch`, `retry-quiet`, `orphan-asks` | 5 of 56 (7), -1.6σ, -1%, -2% |  |
| nine rules of pacing | `queue-by-age`, `backlog-at-once`, `retry-at-once`, `spacing`, `period-fill`, `period-wary`, `period-unsealed`, `period-back-off`, `backlog-period` | 13 of 56 (9), +1.0σ, -1%, -2% |  |
| grafts | `graft`, `watch-searches`, `take-back`, `graft-spare-batch` | 8 of 56 (7), +0.7σ, 0%, +1% |  |
| seven rules of inviting and of bursts | `spent-invites-few`, `invite-again`, `unserved-wait`, `cut-off-repeats`, `shared-bursts`, `repair-one`, `trouble-invites` | 9 of 56 (7), +2.0σ, 0%, 0% |  |
| detours, grafts and the mode together | `detour`, `graft`, `watch-searches`, `take-back`, `graft-spare-batch`, `fading`, `outlast-searches` | 14 of 56 (9), **+2.4σ**, -2%, **-3%** | perhaps needed |
| thirteen details of detours and grafts | `detour-narrow`, `detour-back-off`, `detour-link-wait`, `detour-copies`, `detour-try-direct`, `detour-last-frames`, `detour-asks-once`, `outlast-searches`, `graft-insist`, `graft-second-loss`, `graft-spare-batch`, `watch-searches`, `take-back` | 13 of 56 (11), +2.0σ, **+6%**, **+8%** | needed |

## What this does not show
- **A small effect.** With 15 weathers, a change in energy of under about 4% is lost in the noise, and so are two or three more late runs.
- **An effect in one weather.** Without `overload`, all three bursts were later than their seasons' usual runs. The sum does not show it, since one season of fog varies more than that.
- **The full size.** A round of 3,000 motes depends on ten times as many links and relays, so the small basin may understate grafts and detours.
- **What no weather has,** such as a partition that heals, a narrow neck, or stripes. The fault tests have those, so a deletion must pass them too.

## A wrong guess
At first a run with a rule off was compared with all six runs of its season. Rules that only a bad run reaches then seemed to save up to 13% of the energy, since
the runs that reach them are the costly ones with or without the rule. It is now compared with those of the six that reached the rule.
