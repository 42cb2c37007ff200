# Narrow necks, and finding the other side

The checker used to excuse a reading for good once a neck's budget had bound. When that was tightened, it was tried on the worst ground that promise 7
still covers: two lobes of 625 motes, joined by a file of five whose links deliver 0.52, at k = 800. That showed two breaches, and a collapse.

## Healed halves were slow to meet
After a partition of 2 hours, one seed of eight took 2.2 hours to seal again. An invitation was repeated only for neighbours of the last tree, so it crossed
the healed link once a round, at even odds. After a long partition it did not cross at all, until something else was overheard.

Small lobes with one link of 0.5 make that cheap to count (`tests/mote/test_necks.py`). They are parted until hour 12. Seeds of 60 that breach promise 7:

| | equal lobes | parted from the start | both ends rebooted | one lobe can seal | that, from the start |
| --- | --: | --: | --: | --: | --: |
| before | 7 | 9 | 9 | 16 | 14 |
| remember a lost link of the trunk while its motes are missing | 0 | 9 | 6 | not run | not run |
| **every mote of a part that cannot seal invites seven times** | 0 | 0 | 0 | 0 | 0 |
| both | 0 | 0 | 0 | 0 | 0 |

Remembering was the first guess, since it costs next to nothing. But a mote cannot remember a link that it never had, or through a reboot, and beside the
repeats it added nothing, so it was taken out. Of two parts at most one can seal, so one always calls. A mote that is too busy for an invitation now also
expects its sender in its own next round. The price is up to seven short frames a mote and round, and only while that mote's rounds cannot seal.

## A backlog drained too slowly
The root kept room for k new readings an hour, however few came. A neck that carries fewer had none to spare, and passed one batch of backlog a round: 241 of 691
were late, with no mote above 596 frames. Now it keeps room for as many as the last round met, and all 690 of that season's backlog are on time.

## An overloaded neck thrashed
This has [since been mended](rough-ground.md#the-overloaded-neck), in the promise, the checker and the mote.

That file passes about 650 readings an hour. Offered 800, readings grow overdue, and their sources call rounds, as they should when a round has left them
out. Here each such round spends the neck's frames on a tree and carries next to nothing. Calling less was tried, with 7,000 readings offered in 10 hours:

| | seeds | sealed by hour 10 | seeds that pass promise 7 |
| --- | --: | --: | --: |
| **as it is** | 6 | 4,067 to 6,720 | 6 |
| no calls at all | 4 | 6,415 to 6,799 | 0 |
| none while a round is due within 35 minutes of the last | 4 | 6,080 to 6,767 | 0 |
| starved rounds 25 minutes apart, and no calls between them | 6 | 5,678 to 6,061 | 0 |
| 17 minutes apart | 6 | 5,594 to 6,308 | 0 |
| 13 minutes apart | 6 | 5,108 to 5,621 | 1 |

The last column is awkward. Readings are late in every row, since the neck is too narrow. The checker excuses that only in hours when a mote there sent 1,350
frames. A root that plans within the budget stays just under that, and thrashing goes over it. So the better rows fail and the worst passes, and not always: with the
remembered links, seed 1 sealed only 94.2% of what was not excused.

The checker's threshold was not moved to let a change pass, and no change that fails it was taken. What is needed is a way to tell from outside that a
budget binds, such as the root's own word that it turned batches away for want of frames. With that, the third row is the one to take: it seals a quarter more than
the thrashing's median. `frostline plan` warns of such a neck before anything is deployed.

## What the torture then found
Any change draws other trees. After these, 2 of the 1,000 seeds failed, each on a defect that was older.

**Seed 581, promise 6.** In a fog of 90% loss, unanswered `Join`s took motes' whole budgets. A patch was then wiped, forgot those frames, and one mote reached 1,707 in an hour.
That is [the known corner](poor-links.md#tried-and-taken-back-assuming-more-after-a-boot), which cannot be closed, but nothing needed those frames. `Join`s now come from a bucket of
120 that gains one every 15 s. An hourly cap would have kept motes out after the fog had lifted. The season's most is now 1,318.

**Seed 611, promise 7.** Old replays made a link of 0.8 look like 0.15, so a mote shunned its only way out for three rounds. Now one that has been left out by shunning takes the grey link.
The first form of that passed all 1,000 seeds and **cost 15% on grey links**, 114 mJ against 99, which only the full-size run showed. The likely cause was motes on time taking an island's round for one
that they had missed, so it now applies only to a mote whose own round is overdue. The estimate itself is still open to replays more than 128 frames old.
