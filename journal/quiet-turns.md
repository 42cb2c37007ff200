# Quiet turns

[docs/design.md](../docs/design.md#quiet-rounds) describes what was built. Energy is in mJ a mote-hour, and "the busiest" are the busiest 1%.
Every figure is one run on the board and rough ground, in fair weather, with k in proportion to the motes. Basin 41 was tuned on, and its runs were not decoded or checked.

## The problem
The aim is 90 mJ of radio for the busiest at k = 800 over 50 hours, and 115 with the processor. [With channels](channels.md) they spent 135 over 26 hours, which was no better than release 0.5.0.

A copy of the simulator charged each call to its message, and said why each lost call was lost. Hours 2 to 12 of 3,000 motes showed three causes:

| | mean | busiest | cause |
| --- | --: | --: | --- |
| trains | 13 | 62 | the same relays were the trunk too often |
| samples, of which 15 are for the drone | 39 | 49 | a relay took eight channels in turn for a whole round, though it waited for one neighbour |
| calls | 16 | 29 | nearly half of the flood's are lost, and a few motes kept calling over links that work only one way |

## What each change gains
These are hours 2 to 26 of 1,000 motes on basin 41. Each row adds to the one before.

| | mean | busiest | of that: samples, trains |
| --- | --: | --: | --: |
| before | 52.6 | 93.3 | 36, 31 |
| listening only for the tree, each second, and the small changes below | 48.8 | 85.3 | 33, 29 |
| the tree goes further round worn motes, and reports are listened for every two seconds | 49.7 | **69.8** | 27, 12 |

Over hours 2 to 10 the toll alone took the busiest from 106 to 80, and the slower listening took them to 77. **So the toll is most of the gain.**
With 3,000 motes, all the changes together took hours 2 to 12 from 140 to 99, and the mean from 69 to 61. Over 26 hours with the first, the busiest spent 98.

### Going round worn motes
A mote that has spent more than the usual holds the flood back, so that others become the relays. That toll began at three eighths above the mean, and so the busiest settled there.
A model grew each tree by Dijkstra's algorithm on the links that the real flood calls, for 50 hours of 3,000 motes. Its noise is about 2.

| the toll is a second at | its most, s | free within so many hops of the leader | mean | busiest | the flood's seconds |
| --- | --: | --: | --: | --: | --: |
| 300 mJ and 3/8 above the mean, as before | 20 | 2 | 65.7 | 105 | 104 |
| the same | 60 | 2 | 65.5 | 105 | 102 |
| 100 mJ and 1/4 | 20 | 2 | 65.8 | 95 | 123 |
| the same | 20 | 0 | 66.1 | 92 | 132 |
| **100 mJ and 1/5** | **40** | **0** | 66.3 | **89** | 146 |
| 100 mJ and 15% | 60 | 0 | 66.5 | 86 | 172 |

A gentler slope, leaders from anywhere, pricing a neighbourhood's wear and a longer memory gained nothing. The model charges nothing for a slower flood, which the motes pay for in samples, so the last row was not taken.

Only a quiet turn pays this toll. When every turn did, the first took 17 minutes, since its forecast knows no mean yet and every mote seemed worn.
The same would follow many reboots, which forget the wear. So the higher toll ends once a flood has taken three quarters of a crossing.

### Listening only for the tree
| option | verdict |
| --- | --- |
| Sleep until a time that the last turn foretells | Not built. Each turn has a new tree, and its close varies by minutes with the last straggler |
| Stagger the samples by depth, so that a message finds each next hop awake | Not built. By arithmetic it saves the busiest 4 more, and each link would have to agree on a phase |
| Sample the meeting channel of each awaited neighbour every 3.75 s | With 3,000 motes a round took 720 to 900 s and not 470, and all wait that long. The mean saved only 3 on samples |
| **The same, every 2 s for a report, and every 1 to 7.5 s for an offer, by the size of the branch** | Chosen. A round takes about 570 s |

In a mesh of 64 motes that saves only 2% of all samples (0.978 of them are left), since nearly all are for the drone. It is a sixth of the others.

| what was seen | why | what was done |
| --- | --- | --- |
| A late report took 10 to 30 s a hop, and the leader waited for it | A parent had stopped listening for a child that had said all | It listens slowly for each child of ten motes or more |
| Large branches stalled for minutes behind links that are poor on channel 0 | After three misses every try went to a standby sample | Only each fourth does |
| Five siblings kept colliding at their parent's samples for a minute, and took the link to have failed | They finish their floods together, and now aim at the same few samples | A collision at a meeting is followed up with faster samples, as one on standby is |
| Following up every call cost the busiest 4 | | An awaited call that arrives is not followed up |

### Small changes
- **The next of several long messages goes as a reply.** The answer to a long message now listens for one, so seven batches cross a hop in one or two seconds. By itself, at 1,000 motes, it changed neither a round's time nor its energy by more than the noise.
- **One-way links.** A mote that heard none of a neighbour's beacons took that link to be as good as its reverse. So links that deliver 12% and 70% were rated at 75%, carried the trunk, and were kept alive. Up to 1% of the motes spent 10 to 40 on calling and searching for such neighbours, and were among the busiest. Having listened in vain now counts as evidence.
- **A sounding no longer invites a faint neighbour whose clock is hardly known.** Each try cost 6 to 12 mJ.
- **A second try is no wider than the first** if the clock is well known, and the first call on an idle link is not followed up. Together they save about 1. When every second try was narrow, a mote on the cc2420 lost its last neighbour and swept.
- **S47.** A lost neighbour is now also looked for where another neighbour's jump would have put it.

### What failed
| | |
| --- | --- |
| a flood that leaves out every link with one better way round, and not two | A third fewer calls, but deeper trees. The mean rose from 45.6 to 48.5 |
| calls spread over 3.5 s and not 2.2 | A fifth fewer collisions, and a slower flood. The mean rose by 0.9 |
| a longer wait before a flood's second try | A tenth fewer collisions, and no measurable gain |
| fewer and fuller rounds | Not built. At k = 800 a page is already 85% full, and the period is the most that lets two turns fail |
| outcomes that wait for the next flood | Not built. They cost the busiest about 2, and a seal would be known 18 minutes later |

**A wrong guess:** that samples were the main lever. They were the largest item that looked avoidable, but slower samples make a longer round, which all pay for.

## On basins that it was not tuned on
These are 3,000 motes for 50 hours on commit dd233db2, with the start-up and five flights. `frostline check` found no breach in any. Later changes to the round for high rates and for bad weather are not in them.

| seed | 1 | 2 | 3 | aim |
| --- | --: | --: | --: | --: |
| the busiest, radio | 92.0 | 100.6 | 94.0 | 90 |
| the busiest, with the processor | 120.2 | 129.5 | 124.0 | 115 |
| the mean mote, radio | 69.8 | 74.5 | 70.8 | |
| the same in hours 2 to 12, and in 39 to 50 | 61, 69 | 61, 74 | 61, 70 | |
| of that, samples while the flood is awaited and passed on | 11, 17 | 11, 21 | 11, 18 | |
| seconds of a round: median, longest | 598, 1,019 | 649, 1,116 | 626, 1,077 | |
| sealed within 90 minutes, % | 99.96 | 100 | 100 | |

**Both aims were missed,** by 4 and by 9 at the median. No page failed. The longest rounds outlast the 16 minutes after which an heir may start the next, so a turn should not be made slower still.

**What binds is now the mean,** since the busiest spend only a third more than it. The mean also creeps up. Most likely ever more motes reach the toll, so floods slow down and all wait longer for them.
It is not known where that levels off. A flood's tolls are bounded, but no month was played. [Later runs](rate-and-energy.md#does-the-mean-motes-energy-creep) say a little more.

With 300 motes for 14 hours, on seeds 51 and 52, and neither decoded nor checked:

| | the busiest: 0.5.0 | now | the mean after the first hour: 0.5.0 | now | the first hour: 0.5.0 | now |
| --- | --: | --: | --: | --: | --: | --: |
| board | 84, 89 | 74, 76 | 39.7, 39.8 | 38.7, 39.1 | 160 | 234 |
| cc2420 | 96, 99 | 89, 81 | 46.0, 47.4 | 44.5, 46.7 | 159 | 213 |

So the busiest of a small site spend less than under 0.5.0, on both radios. The mean mote takes two to four days to make up for its first hour, whose soundings gain the cc2420 nothing.

The twelve small harsh weathers kept promise 7 on seed 1, over 8 hours and without a decode, before the mend of the siblings' collisions.

## What is left
- **Waiting for the flood.** Every mote samples all channels from the time that a turn is due until its flood comes, which the toll has slowed from 50 to 85 s. That is now 10 of the mean mote's 64.
  [A trial](../rivals/README.md#trials-on-the-round) stayed on standby for half of the last wait, less 8 s, and sent a flood's last try to a standby sample. Over hours 2 to 13 of 3,000 motes the mean fell from 61.3 to 58.7, and the busiest from 98.0 to 96.5. It came too late to be tried in bad weather.
- **The flood's vain calls.** Still nearly half are lost. Of those, half collide, a fifth are lost on the link, and the rest miss a sample or find the neighbour asleep.
- **The first hour** costs every mote 250 mJ, which is 4 more than a usual hour over 50.
- **The processor.** Its profile is flat. The link layer takes nearly half of the bytecodes, in about 280 calls into a mote each hour, and no function takes over 6%. The toll does not count the processor.
