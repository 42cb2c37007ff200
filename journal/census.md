# How a source learns that newcomers lack its readings

## The problem
While nothing can seal, a reading is stored once, and again only if the motes around its source change. A source judged that by [a sample of 49 ids](spreading-again.md).
A sample can miss. Of drawn replacements of a whole quorum, up to 0.4% went unseen, and a change of just more motes than a page spares was mostly missed. With stripes there was no sample at all.
A reading whose holders had been replaced then died with its source (M21).

What a source needs is one number for each page: how many of the motes that are present lack it. The bound may be too high, which costs a copy. It must never be too low.

## The options
Only the last was built. The others were weighed on paper.

| option | why it lost, or won |
| --- | --- |
| Every id, in each outcome | It is exact, but takes 375 bytes a round at 3,000 motes, and as much RAM for each set that a source keeps |
| Each mote says whether it stored the last round, and sources add those up | It never misses, but a mote that misses one round counts against every older page. If 2% of 2,000 motes miss each round, a page that spares 380 goes again every ten rounds, for weeks |
| Each mote names the last page that it stored | A short absence then counts only against the pages that were missed. But two groups that take turns are each new at every turn, and long absences still add up |
| The leader names one set, and motes say whether they are in it | After a partition, a leader from the small side makes the whole basin strangers |
| **Each mote remembers its last four groups, and reports count the members of each** | It does not depend on who leads, absences do not add up, and groups that take turns are each sent a reading once |

## The design
A *group* is the motes that were present when one page closed. Its number holds its size and stripe, so no list of its members exists anywhere. A mote joins only if the leader's offer shows that its report was counted.
A round that cannot seal takes a *census*: the motes that are present, and how many of them are in each group. It founds a new group only if no old one is near enough.

A source keeps, for each span of its readings, a *margin* among each of a few groups: the motes that the page's code spares, less the group's members that lack it. Two inequalities do all the work:

    margin among the present  ≥  margin among a group  −  the present that are strangers to it
    margin among a group      ≥  margin among the present  −  its members that are absent

The first says when a span must go again, and the second carries its margin over to a new group. Each page is one stripe's, and only that stripe's census speaks of it.
That replaced the companies, their nearest-match merging, and the rule of how many motes a sampled id stands for.

## What was measured
In made-up rounds of 50 to 3,000 motes, 240 drawn replacements each caused a copy at exactly one stranger more than the code spares, and none before (`tests/store/test_turns.py`).
With 1% or 5% of 2,000 motes missing each round at random, 200 rounds caused no copy. On a real mesh with three stripes, two drawn replacements lost readings with the sample, and lose none now (`tests/mote/test_scale.py`).

These are 200 simulated motes at k = 60, of which 40% are buried at hour 1, over 16 hours and two seeds. With churn, 5% of the motes are down for 36 minutes of each hour.

| | pages for each reading: sample | census | MB sent: sample | census |
| --- | --: | --: | --: | --: |
| calm | 1.00, 1.01 | 1.00, 1.00 | 6.03, 6.15 | 5.85, 5.90 |
| churn | 1.47, 2.01 | 1.22, 1.25 | 10.2, 11.4 | 9.1, 9.4 |

A round that is expected to seal takes no census, and its frames are as long as before.

## Wrong guesses
- **Margins alone would do.** With batches of one symbol a page spares all but one mote, and that one may be the source. So a span also goes again when half of the present lack it, as before.
- **Any four rounds that want a reading may end its wait.** Three pairs of neighbours that changed at every round then got one reading 11 times in 90 rounds, and 19 times with a wait for each span. The four rounds must have much the same motes.
- **Each page can keep its census until its outcome.** That passed the 64 KB by 400 to 1,900 bytes. A mote now keeps two, and all spans share 48 margins.

## What no design can reach
Promise 3 owes a reading only if its source was joined to a quorum of survivors for the three hours after accepting it. Three cases lie outside that, and `pending` is true in each:

- A source may send 4,500 frames in three hours, so it cannot repeat every backlog for motes that have only just come.
- Newcomers that take the place of others are known only at the end of their first round. If they never stay for a second, that history looks like one in which nobody comes.
- A flash with no room to spare takes no repeat, since that would push out the readings of motes that are already dead.

## Held readings
A page's outcome now says how many motes hold it and how many present ones do not, and a source knows what its code spares. Those are the numbers that [a held reading](late-seal.md) needs.
No seal and no erasure rests on a census, since its counts are sums and not sets.
