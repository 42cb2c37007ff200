# No frame in vain

A relay may send only so many frames an hour, and a page fails when one relay near the leader runs out. This page says which frames were spent for nothing, which rules removed them, and what is left.

**Method.** A probe in a scratch build logged every frame with its cause, and matched each train (a burst of fragments) with what its receiver had room for and heard. All runs are on the board's radio and harsh ground, unless said. Each figure is of one run, and two runs of one design differ by several percent, so trust the counts of a cause more than the totals.

## The problem
In 12 hours of `snow` among 3,000 motes (seed 2601), 6 of 33 pages failed at 0.6.0's round. The relays that ran dry spent 32% of their frames in vain. Three quarters of that went to receivers without RAM: 6% of all frames were never taken, and 19% were taken, dropped and sent again.

Three rules worked against each other:
- A receiver took as much of a train as fitted in all of its RAM.
- It then freed 2,400 bytes, and dropped those same fragments before it dropped a page that had failed a round earlier.
- The sender saw fewer fragments missing after each second train, and took that for progress. It paused only in bad weather.

## The rule
A long message is *admitted* whole or not at all (`mote/pages/ram.py`).
1. The receiver makes room when a train is announced, and not after it has come.
2. That room stays taken until the message is whole, or its sender has been silent for 30 seconds (`arrivals.py`).
3. If there is no room, the answer says so. The sender then only asks, at growing intervals, until the answer says that room is kept.
4. There is progress only when the receiver lacks fewer fragments than ever. After a train's worth of frames without any, the sender pauses and asks. That also covers a receiver of 0.6.0.

An earlier page makes way only if nothing in its branch is awaited any more. So in a busy survey, where pages overlap, a page that is still spreading is finished and the later one waits.

These rules went: the two counts of futile trains, the pause that applied only in bad weather, the separate cap on arriving fragments, and the condition that a relay forgets its children's readings only under a burst.

| | 0.6.0's round | with the rule alone |
| --- | --: | --: |
| `snow`, 3,000 motes: pages that failed | 6 of 33, in 12 hours | 1 of 25, in 10 hours |
| trains that found too little room | 338 | 2 |
| frames in vain at relays that ran dry | 32% | 10%, all but 0.3 lost on the air |
| 3,700 readings an hour, rough ground, from hour 1 to about 3.5: trains that found too little room | 107 | 3 |
| there, pages that failed | 0 of 29 | 1 of 31 |

**Options that were not built.** The first train of a message still goes unasked. To ask first costs four frames for every message, and a credit in the radio's acknowledgement needs a new format. Either would save two or three trains in 3,000 motes and several hours.
A prototype dropped any earlier page for a later one. In a busy survey that would drop pages that are about to seal.

## A fork sent full pages twice
Both pages that failed with the rule alone fell one batch short, at a relay that had shared no train among its children. One had sent 525 frames for a page of 280. A relay serves its children separately if each already has much of the page, since a batch can be *abridged* by leaving out the readings that the child sent up.

But a batch was abridged only if one and a half times its whole size was free, which is never so while a full page is held. The child then kept its own copies beside the whole batches, dropped the ones that it still needed, and had to refuse a later abridged batch. The changes:
- A batch is abridged if what is left of it fits. If a sibling's batch has that RAM, the child waits for it.
- A child drops its copy of each reading that has come back in a whole batch.
- Children that share trains wait 25 seconds for each other in any survey. Outside busy ones it was 8, which one lost answer could exceed, and each then needed trains of its own.
- In calm weather a lost answer is asked for after 2 seconds, and not 6.

These runs are of `fair` among 1,000 motes at k = 800 with a quorum of 500, for 14 hours and about 30 pages, on seeds 3101 and 3102. The frames are those of the busiest relay in the ten minutes after a page closed.

| | frames for 100 readings | in the worst page | abridged batches refused | mean seconds from close to seal |
| --- | --: | --: | --: | --: |
| none of these | 166 | 940 | 10 | 205 |
| waiting 25 s | 170 | 952 | 11 | 233 |
| that, and abridging | 153 | 788 | 0 | 226 |
| **all** | 160, 146 | 818, 720 | 0, 0 | 212, 211 |
| all but waiting 25 s | 163, 158 | 945, 815 | 0, 0 | 214, 230 |
| all, and children served separately up to 175% of a page, not 145% | 159, 149 | 764, 777 | 2, 0 | 198, 207 |

**A wrong guess.** The longer wait looked like the largest gain, since the worst tenth of the forks spent 218 of 659 frames on a child that had fallen out of step. By itself it gained nothing and cost 28 seconds, because a shared train needs so much repair. It pays only in the worst pages, together with the others. The last row is no better than the one chosen.

With all of these, and the other changes of the round that were made by then, `snow` lost 1 page of 31 in 12 hours, to a lost link. Its worst tenth of forks spent 565 frames. `burst` on seed 3101 lost none of 23.
At 3,700 readings an hour, 28 pages of 28 sealed 9,025 readings from hour 1 to 3.2, where 0.6.0's round sealed 8,729 in 27.

## What is left
At the ten busiest motes of each half hour in `snow`, 5.3% of the frames are fragments in vain, where 7.2% were, and nearly all of them are lost on the air. Calls that nobody answers take 8%, and answered calls with their acknowledgements 26%.

- **A child misses a quarter of a shared train,** and a tenth of a train of its own. A train of its own follows an acknowledged call on the link's best channel. A shared one goes at a time that was fixed three seconds before, on a channel that must suit all. In one case of twenty the child had not been told in time. So a fork sends 334 frames for a page of 214.
- **Under a backlog, abridged batches are still refused:** 99 times in the 23 pages of `burst`, mostly at a page's last two batches. The child has no RAM for both its copies and the page. The guess was that it kept readings which the page had passed over. [Dropping those](tried/passed-over-readings.patch) changed 26 refusals into 28, among 1,000 motes.
- **The first shared train is in vain if the page's terms have a census,** since that offer is too long for a call. Each child is then sent the batch again. That was found by reading, and not counted.
- **A helper could forward a batch from its own page.** That would have saved 175 frames in one failed page, but in ten hours of another run no helper was a large child of the sender. It was not built.
- **The answer to a whole message** is 5% of the frames, and its acknowledgement as much. It cannot simply go, because the next message is sent as a reply to it, without waiting for the receiver to wake.
