# Urgent readings

## The problem
A reading waited up to 27 minutes for its round, whatever it said. An alarm should be safe within 3 minutes among 25 motes and within 20 among 3,000, and a sensor that marks everything must harm nobody.

`python -m benchmarks.paces urgent:25 urgent:3000:800:64 event-urgent:25 marker:25:600` plays the cases on the board.

## Who starts the round
| option | |
| --- | --- |
| the source sends a request to the next leader, along the last tree | a new message, and a tree that is up to 27 minutes old and may be buried. The flood still has to wake everybody afterwards. Not built |
| **the source leads a turn itself** | chosen. It is an ordinary turn with one more flag, so no rule of safety changes, and rival turns already merge |

The flag tells callers that their neighbours sample only every 7.5 s, and tells every mote not to take the turn for the work of a fast clock. The flood is slower for it: such a turn takes 68 to 114 s among 25 motes, where a usual one takes 35 to 60, and 12 minutes among 3,000, where a usual one takes 6 to 8.

A source waits for four things (`mote/pages/alarm.py`):

- the last turn's page to close, and half a crossing from its start, since a mote votes for pages in order;
- a turn that is due within half a crossing, which is quicker;
- its allowance. Each mote counts the turns that it joins, so all agree without a message: one in two crossings, after a burst of three. While a relay is short of frames it is 16 minutes, but for the first alarm. There is none without spare flash;
- up to a quarter of a crossing at random, so that the sources of one alarm mostly join the first flood.

If its page is not decided within three crossings, it tries once more. A mote whose turn comes within a quarter of a crossing of the last, by most clocks, is told that its clock is fast, and starts no more.

## What goes first
Ranks below 128 in a page's cargo are urgent readings. A source may use them for its part of a page, and for at least eight readings. Its other marked readings rank by age like anyone's, so a mark cannot starve another source.

Making room for those ranks showed a fault. The rank of a reading that no other mote had was written as its age and read back as its age counted down. That was harmless under 5.7 days, where it only overstated the age, but beyond that a page's name could claim too few hours. `test_a_rank_gives_back_the_age_that_dates_its_page` covers every kind of rank.

## What failed
**Leaving every urgent turn to the sources.** With 17 sensors that each marked a reading a minute, up to twelve started rival floods for each turn, into a sleeping mesh. Relays ran short of frames within half an hour. The median reading then took 7 minutes, and rows of 210 minutes were lost.
Now a page with two urgent readings sets [the shortest period](rounds-follow-the-load.md), and one keeps it there. Successors lead those turns, with everybody awake and no rivals. The median fell to 2.3 minutes. The price is about six extra turns after an alarm of several readings, while the period grows back.

**Letting woken leaves doze.** Once links chose their channels, an urgent turn among 25 motes took 116 s on average, and some readings 3.2 minutes. All had joined within 40 s, so it was not the flood, and three other guesses at the callee's period gained nothing.
A mote that is called in its sleep has heard no neighbour's rate of sampling, and takes its parent's to be its own. So leaves called at four-second samples, met each other there, and backed off to slower ones. All now sample fast until they have their shares, and the turn takes 86 s.

**Sixteen minutes for every alarm while a relay is short of frames.** Among 3,000 motes some relay often is. A reading waited 6 minutes for its turn and sealed in 18.8, and could have taken 28. The first alarm now goes at once.

**Calling sleepers that a rival has woken.** When 17 sensors mark a reading at one instant, two to ten of them start rival floods. The wave that wins called every neighbour at its sleeping rate, though the losing wave had woken it, and the last motes joined after 100 s.
A mote that changes to a rival wave now calls at the waking rate, and at the sleeping rate only if that fails. The table is of 12 basins of 25 motes, with 20 others in brackets.

| minutes for those 17 readings | median | basins in which one took over 3 |
| --- | --: | --: |
| as it was | 2.9 (2.7) | 10 of 12 (15 of 20) |
| more tries for each call, or an earlier second pass | 2.8 | 10 to 12 of 12 |
| the source that starts first wins | 2.2 | 6 of 12 |
| and sources wait twice as long at random | 1.9 | 3 of 12 |
| only the losing tree's neighbours are called quickly | 2.1 | 4 of 12 |
| **all are called quickly** | **1.3 (1.3)** | **2 of 12 (0 of 20)** |

On 20 further basins the median was 1.3 and the longest 2.7. Among 1,000 motes, the last of 20 alarms at one instant sealed in 7.5 and 8.1 minutes on two basins, where it had taken 12.8 and 20.4.

**A period of 120 s while relays have frames to spare.** The median wait in the event fell from 2.3 minutes to 2.1, and the longest not at all. Not kept.

## Results
`frostline check` passed in every run.

| case | seeds | median, minutes | longest |
| --- | --- | --: | --: |
| 25 motes, 152 lone urgent readings, on one channel | 3 to 10 | 1.7 | 2.6 |
| 25 motes, 48 of them, on eight channels | 13 to 16 | 1.7 | 2.5 |
| 3,000 motes at k = 800, 4 of them, on one channel | 1 | 13.0 | 13.1 |
| 2 of them, on eight channels, before the last mend above | 12 | | 13.1 and 18.8 |
| the same two, after it | 12 | | 15.2 |
| the event, with every reading marked | 12 to 14 | 2.4 | 6.8 |

In that event, with the leader buried in its first hour, the oldest row lost was 0.4 to 2.7 minutes old on six new seeds, and after four hours 0.2 to 2.8 on four. On real daemons, after four hours, it was 1.0.

One sensor that marks a reading every minute makes everybody's seals sooner, and costs energy. Each row is of seed 11, on one channel.

| motes | k | minutes for 99% of all readings | rounds an hour | most frames in an hour | mean mJ an hour |
| --: | --: | --: | --: | --: | --: |
| 25, with no mark | 600 | 27 | 2.4 | 706 | 103 |
| 25 | 600 | 4 | 21.6 | 862 | 222 |
| 25 | 1,500 | 4 | 21.4 | 1,132 | 331 |
| 100 | 3,000 | 18 | 14.4 | 1,140 | 284 |
| 300 | 1,500 | 8 | 13.6 | 837 | 197 |
| 3,000 | 800 | 17 | 6.8 | 716 | 137 |

## Left open
- While urgent readings keep coming, the period is 160 s and a turn takes about 50, so half take over 2.4 minutes to seal. A few turns in an event take over two minutes, and under 1% of its readings then wait 5 to 7. A burial just then would cost rows older than five minutes. To seal all in three would take 33 turns an hour, and relays have frames for about 25.
- Among 3,000 motes on eight channels such a turn took 14 minutes, which is just over three crossings. So its source started a second that was not needed. That costs a turn, and no reading.
- A mote that reboots forgets that it wanted a turn. Its reading still goes first in the next.
