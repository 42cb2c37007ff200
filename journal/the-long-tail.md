# The long tail, and a round's length

[docs/design.md](../docs/design.md#quiet-rounds) describes what was built. All of it acts only in [quiet rounds](quiet-turns.md), which are nearly all rounds at k = 800 in calm weather.

Every figure is of 3,000 motes on the board and rough ground, at k = 800, on basins 3100 and 3101, which were tuned on. A simulation was played to just before a round and forked, so all variants start from the same wear.
Each fork logged every call, report and offer, and the chain of events that ended a phase was followed back. These runs were neither decoded nor checked.
Times are seconds from the round's start, and medians over the rounds. One round differs from the next by 20 to 40 s, so a gain of under 20 s rests on the traced hops and not on these medians. Energy is the radio's, in mJ a mote-hour.

## The problem
It took [418 s until 90% had voted](where-the-time-goes.md), where the limit is 35. That was in a survey's first hours. After the eighth hour, when many motes are worn and pay tolls, it took 500 s.

## Who waited for whom
**The stalled hop was a mote waiting for itself.** In each of five rounds that were traced, the page closed when one leaf's last report came, and that leaf had waited 83 to 90 s for its own flood.
Those that were looked into had a link of about 40% with no known way round, so its call counted as needed, and the toll for so poor a link is a minute. The neighbour had joined elsewhere long before, and had the same toll to pay. The report then took a minute to climb 40 hops.

The other waits were these:

| wait | cause |
| --- | --- |
| 3.7 s at each hop of a late report | the parent sampled every 4 s, and each report left just after a sample |
| 40 to 90 s at one hop of a late report | the parent did not listen for a child that it took to be small, and the link was poor on the drone's channel |
| up to a minute at one hop of the page | a child that waited for a late child of its own listened slowly, while its parent took it to listen often |
| 23 s at each of three or four forks | each shared batch was announced 3 s ahead |
| 10 to 20 s after three lost calls | the follow-up samples, the back-off and then a standby sample with a back-off of its own |
| 6 s after a lost answer | the courier's fixed wait, which is now 2 s in calm weather |
| 200 s for the outcome | 7.5 s between samples at each hop |
| a whole extra round, about once in 25 | motes on the way to the next leader did not listen for the outcome unless they had readings. The traced one started its round early |

## What each change gains
Each row adds to the one before. These are two to four rounds from hour 2.3 of basin 3100.

| | closed | 90% voted | 90% told | mean mJ |
| --- | --: | --: | --: | --: |
| before | 220 | 380 | 580 | 54 |
| a mote reports without waiting out a long toll; links are sampled by their branch's size; a lost answer is asked for after 1.5 s | 169 | 331 | 539 | 56 |
| four samples a second while more offers follow, two for large branches, and a brisker flood | 137 | 250 | 466 | 54 |
| the flood's tolls shrink with its other waits; the outcome goes briskly; a lost call is tried at the next sample | 111 | 251 | 354 | 54 |
| branches half as large are sampled as often, and a shared train is announced three samples ahead and not six | 121 | 222 | 313 | 56 |

The fourth row shows its gain later, when tolls matter. In six rounds from hour 7.3 it took the vote from 354 s to 264, the outcome from 631 to 384, and the mean mote from 64.6 mJ to 61.1.
The shorter announcement alone showed no gain in four rounds (262 s against 251). It stays because the traced forks mostly took 9 s and not 15.

These are 50 rounds, from hour 2.3 to hour 25:

| | 90% voted, after hour 8 | mean mJ | the busiest 1% |
| --- | --: | --: | --: |
| before | 502 | 65.9 | 97.2 |
| the first two changes, with the wait for an answer still 6 s | 383 | 64.3 | 91.4 |
| the first four, before the mend of the false weather below | 347 | 64.0 | 92.2 |

With all changes, and the other work on the round up to 2ff2167e, 90% had voted at 222 s in the first five of those rounds, and at 255 s in the eight from hour 7.7. That run was stopped after 20 rounds.

**So dense samples cost nothing in all.** A tenth of the motes have a branch of 30 or more, and all the others stop sampling sooner.

## False weather
In the last of those runs, 9 rounds of 50 were not quiet, against 3 before. A worn mote now reported after 7 s and went back to standby, and a neighbour that joined later called it in vain.
After hour 10 up to 8% of the flood's calls went unheard, where it had been 1 to 4%. That is where a leader takes the weather to be bad. So a mote now stays awake until it has exchanged a call with each neighbour, though it has reported.
The first 20 rounds were then all quiet, but the run was stopped before the hours that had most of the false alarms. So the mend is not shown at full size.

## What it costs
**A few motes miss each page.** The leader already closed a page with up to 1% of the motes missing, but now some nearly always are: 2 to 13 at the median, and 63 in the worst of 50 rounds, where it was 159 before. They still store and vote, and their readings go 27 minutes later.
A parent knows from its first offer which children came too late, and calls those without a long toll in the next round. Where a gateway would take ten missing motes for an alarm, the leader waits for all but nine.

A mote of release 0.6.0 samples up to four times more slowly than a newer neighbour expects. A call to it then takes more tries, and the fourth goes to a standby sample as before.

The twelve harsh weathers kept every promise that was checked on 300 motes, over 8 hours on seed 3100 and without a decode. One of their 236 pages failed for too few votes.

## What failed
| | |
| --- | --- |
| An early notice to each tolled neighbour, so that both ends drop their calls | It closed at 167 to 233 s in four rounds. The notices were lost on the same poor links. The patch is tried/flood-notices.patch |
| Waiting out the toll only over sound links, or to the last tree's neighbours | It closed at 216 s, since worn motes and links of 50% still held it up |
| Waiting out the toll for a child that missed the last page | It missed two pages in a row in a test. Another neighbour's call won, and that neighbour did not wait |
| A brisker flood with the same tolls | The tolls then weigh more, and trees grew up to 92 hops deep |
| A flood three times as brisk, and not twice | 256 s against 264, with trees 64 hops deep and not 56 |
| A standby sample at each sixth try, and not each fourth | A partner that keeps no meetings was then not reached |
| Giving up on a flood's first call after 4 s | Not kept. A round learns of bad weather from those calls, and a failed one takes 10 to 20 s to end |
| Listening for a neighbour whose answer to the flood was lost | It showed no gain. The two links that were traced seemed to lose nearly every frame one way |
| Staying on standby until the flood is likely | Not built. On recorded times, 70% of the shortest of the last six waits saves a quarter of the waiting, or 2 mJ, but up to 15 motes sleep through the flood |

**A wrong guess:** that parents waited for children which had taken another parent. No traced stall was of that kind.

## What still stands in the way
The target of 200 s is missed: it takes about 220 s in a survey's first hours, and 250 to 350 s once motes are worn.

- **The tolls.** The last mote joins at 55 to 65 s in the first hours, and at 80 to 150 s after the eighth hour, in a tree of 55 to 75 hops where 35 would do. That is the price of the busiest motes' energy.
- **The way up takes 45 s:** 7 s in which the last leaf stays awake for its neighbours, and then 45 hops of 0.8 s.
- **The way down takes 90 s.** A relay cannot send while it receives, so a hop takes the page's 1.3 s. Forks take 25 s in all, and the last three hops to a leaf 12 s.
- **A lost answer to the flood over a link that works on one channel only.** The parent does not know that it has a child, and does not listen for it. It once held up 671 motes for two minutes. In 4 of 77 rounds, 3 to 11 motes did not store the page, and the two that were traced were of this kind. Before, 1 to 5 did not in 4 of 49.
- **Rounds that are not quiet** still wait out every toll. They closed at 170 to 220 s.
