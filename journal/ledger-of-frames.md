# A ledger of frames

## The problem
[A busy survey's pages are cut by the relay that has the fewest frames left.](filling-the-round.md#what-binds) The mesh carried 3,700 readings of 64 bytes an hour, the aim was 6,000, and the limit is about 12,000.
This page counts where that relay's frames go, and removes what it can. **The mesh now seals about 4,800 an hour, so the aim is missed.** No rate was played for the 12 hours that the rule asks, so `survey new` accepts what it did.

Figures are of 3,000 motes on the board and rough ground, with loggers that read at once. Basin 3101 was tuned on. Each row is one run unless it says otherwise, and **two runs of one design differ by a tenth or more.**

## The ledger
A tap on the air sorted every frame, and a probe read each tree as its page closed. `benchmarks.frames` keeps the tap. These are of cee0b594 on basin 3101, offered 5,000 an hour. They are means of three early rounds, which had ten forks.

| frames in one round, with a full page of 390 readings or 243 fragments | the mean mote | a relay of over 500 motes, with one large child | a fork, with two |
| --- | --: | --: | --: |
| fragments on their way down | 11.6 | 192 | 257 |
| those again | 0.7 | 9 | 35 |
| fragments on their way up | 2.9 | 112 | 133 |
| the flood: calls, lost calls and acknowledgements | 10.0 | 21 | 24 |
| calls and acknowledgements of reports | 5.3 | 35 | 43 |
| those of offers | 3.2 | 26 | 34 |
| answers that say what is missing, and their acknowledgements | 3.0 | 44 | 59 |
| all, with outcomes and lists of links | 38 | 443 | 591 |
| for each reading sealed | 0.10 | 1.14 | 1.52 |

A fragment is 98% payload, and repeats are 8% of a fork's fragments on that basin, and 15% on another. So neither fuller frames nor parities had much to gain. Control is three tenths of a relay's frames.

**The three poorest relays of a round had spent 850 frames** when its page closed: 183 on floods, 265 on reports and readings, 290 on pages and 82 on answers. Nearly all had relayed for some hundreds of motes earlier in the hour. The very poorest was mostly a fork within seven hops of the leader.

**Of promise 6's 1,500 frames an hour, a relay could plan with 1,170.** It kept 20 for the drone, 120 for control and 100 as a margin, and each frame counted for 65 minutes.

## What was built
| change | why | by itself |
| --- | --- | --- |
| **A frame counts for 62 minutes,** on a radio that sleeps. It counts for 65 again after a reboot or a jump of the clock | The four minutes were for a jump that the mote cannot tell from time. Such a radio reports any jump of over 7.5 s | 4.7% less counts as spent, by arithmetic |
| A busy relay keeps a margin of 75 frames and not 100, and may overdraw by 80 and not 55. It plans with the frames that come back within a minute | The page comes a minute or more after the report | With a first form of the row above, of 61 minutes, the second hour sealed **5,255, and had sealed 3,782** |
| **A candidate for leader pays for the frames that all the motes of its region have spent** | It paid only for the relays above it, and the flood goes round spent motes, so those were never seen. Where a leader's first two rings had spent over 750, most pages had under 270 readings. Under 650 most were full | Offered 6,000, the first hour sealed 4,436 and not 3,870. After 90 minutes the lead was only 200, **so its lasting gain is not shown** |
| The answer that a whole train has come is not acknowledged, in a calm and busy survey | Its sender asks again anyway. That takes two seconds, which a quiet round cannot spare | A relay's acknowledgements of answers fell from 18 a round to 3, and a fork's from 26 to 7 |
| A relay plans boldly by the mesh's weather, and not by its own last calls | A leader's calls collide, so leaders took themselves to be in bad weather | by arithmetic, such a mote affords a fifth more |
| No toll in a survey's first round | All motes had paid 250 frames for soundings, against a usual load of none | that round closed after 237 to 299 s in five runs, and had taken 295 in two |
| A call after a long toll has two tries, and not four | Its neighbour has mostly joined, and dozes | 0.2 frames a round at the mean mote, which is within the noise |

## How far it came
| offered 5,000, sealed in hour | 1 | 2 | 3 |
| --- | --: | --: | --: |
| basin 3101, cee0b594 | 3,770 | 3,782 | |
| the same, now | 4,022 | 5,277 | 4,343 |
| basin 3102, cee0b594 | 3,763 | 4,222 | |
| the same, now | 4,205 | 4,986 | 4,632 |

"Now" also has some of this release's other changes to the round. None of the 91 pages failed, and no reading was late, but the third hour at times had too few readings waiting to fill its pages.
On basin 3103, 4,500 an hour were played for 2.8 hours, decoded and checked. All the owed readings sealed in time, no promise was breached, and a random 501 motes decoded.

## What lost
These are of minutes 33 to 77, when the frames of the start still count. All but the first row have the new budget.

| | offered | readings in a page | seconds to its close | readings an hour |
| --- | --: | --: | --: | --: |
| cee0b594 | 5,000 | 155 | 226 | 2,070 |
| the new budget alone | 5,000 | 254 | 207 | 3,530 |
| a toll of a second for 125 frames and not 210 | 5,000 | 356 | 293 | 4,330 |
| a further toll for a second child, so that no spent mote is a fork | 5,000 | 294 | 288 | 3,540 |
| the new budget, with the two changes of the flood | 6,000 | 262 | 217 | 3,890 |
| and admitting 125% of what relays afford, and serving small forks apart | 6,000 | 177 | 246 | 2,510 |
| with rested leaders, and neither of those two | 6,000 | 268 | 215 | 4,010 |
| and forks apart, and a margin of 25 | 6,000 | 259 | 257 | 3,310 |
| with rested leaders, forks apart, and a toll of 150 frames that ends at 18 s | 6,000 | 317 | 262 | 3,950 |

**A steeper toll buys larger pages with slower rounds.** The steepest was ahead in those minutes, but its rounds of five minutes could never pass 4,900 an hour, and its first round took twelve. It is worth another try if the gathering gets quicker.
The trials are in [one patch](tried/steeper-tolls.patch) on cee0b594 and [another](tried/forks-served-apart.patch) on 47e85af2, with their numbers as settings.

Two ideas were not built. To answer no complete train at all would spare a relay 20 frames more, but its sender would have to keep each message for a late answer, and would not learn in time that the receiver has no room. A wake-up frame could stand for an answer and is not counted, but the radio's contract means acknowledgements to count.

### Wrong guesses
- **That shared trains are often missed.** In step, a child loses 6% of one. Serving a fork's smaller child apart would spare about 7% at a third of the forks.
- **That a fresh leader has a fresh neighbourhood.** Leaders that had spent 600 stood amid motes that had spent 900.

## What still stands in the way
**One fork still cuts nearly half of the pages.** In 38 of 87 rounds some relay afforded under 390 readings, and half of those relays were within three hops of the leader. The second poorest often affords half as much again. No toll avoids that fork for less time than it gains.

**A page has about 400 readings, and closes 200 s after its round begins.** That is 7,200 an hour if no page is cut and no round waits. Rounds came 15 times an hour with 325 readings, so 6,000 needs nearly every page full.

**A round costs every mote 20 frames of control, and 8 of those are the flood's.** Among 1,000 motes, three quarters of the flood's calls go to motes that have already joined. So more rounds of smaller pages carry no more.

The next step would be to relieve the one poorest fork once the tree is known, by moving its smaller branch to another parent before the page comes.
