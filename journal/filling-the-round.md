# Filling the pages of a busy survey

## The problem
[The round was near 3,000 readings of 64 bytes an hour](bytes-of-a-page.md#how-far-it-came), and the aim was 6,000, or 12,000 of 28 bytes. The rule for a rate is strict: all loggers read at the same instant, and 99% of the readings must seal within 90 minutes, for 12 hours, on three new basins. `benchmarks.rate` plays that rule.

This page pushes the round with one leader and one tree a page as far as it would go. A *busy* survey is one whose period is under 15 minutes, or whose turns can overlap. All changes but two apply only to those.
Figures are of 3,000 motes on the board unless they say otherwise. Basins 1 to 3 were tuned on. **Runs of one design differ by a tenth,** and an hour takes five minutes to play, so only the large gains were measured by themselves.

## Where the frames and the time went
A probe stopped the simulator every ten seconds and read each relay's state. A tap sorted every frame. The mesh was offered 4,500 an hour, and sealed 2,990 and 3,300 on two basins.

| frames in the second hour | the mean mote | the busiest 1% |
| --- | --: | --: |
| readings on their way up | 47 to 60 | 250 to 300 |
| batches and pieces on their way down | 85 | 390 |
| calls, answers and acknowledgements | 245 | 425 |

- **Half of what was lifted was thrown away.** A turn lifted all that its chance admitted, and every reading that was left from the loggers' last instant. So a backlog made each turn dearer, which made the backlog grow.
- **One relay cuts a page, and it is mostly a fork near the leader.** Of about 75 relays with over 230 motes, the second poorest could often afford half as much again. Such a fork lifts its half of the page, and then sends one and a half pages down.
- **The gathering waited for tolls.** The flood reached 97% in 80 s, and the page closed after 250. One mote in twenty waited up to a minute to call over a poor link, and held up its whole way to the leader.
- **A train of four full fragments could vanish.** Its receiver took the silence for a missed acknowledgement, and its sender took silence for success. That cost its branch 85 or 180 s, in most turns, at any rate.

## What was built
| change | why | by itself |
| --- | --- | --- |
| **Sources count their backlog** in four classes of age, and the leader admits one page of it, the oldest first (`backlog.py`). Readings that nobody has counted may fill the rest, as far as the last burst allows | nothing is lifted in vain | 1,000 motes: 2,500 → **3,240** an hour. The mean mote lifts 45 frames an hour, and lifted 120. At 3,000 motes 47 to 60 → 30 |
| The flood does not wait for a call that is over 8 s away. The leader waits 8 s for the last 1%, and not 45, once the readings have come. The next leader is sent the terms ahead of the page | turns follow each other sooner | with the row above, 14.5 turns an hour and not 12, and 3,300 to 3,670 seals |
| **A share waits** up to four minutes for that of a page which it has overtaken | a mote votes only in order, so a page that was slower than a period failed | three such failures in four turns of one run, and none seen since |
| Relays plan with what a page was measured to cost | the old estimate was 15% too high, and 30% at forks | in the model, 120 frames more are 12% |
| A relay may finish a closed page with 55 of the frames that are kept for control | a page that fails wastes everybody's frames | not measured |
| Readings that fill a report, and pieces that fill an offer, go on at once. The second holds for every survey | a relay of two trees has no RAM to keep them | relays then lost 0 to 27 readings of a page, where a page had lacked up to 150 |
| The leader calls all of its good neighbours at once, and so do the next two rings. A leader whose tree hung on one child stands again less readily | the tree should fork at its leader, which lifts nothing | in the model, 5% |
| A steeper toll, which ends at 35 s, or at 80 s for a relay that is spent | | in the model, 3% |
| Children that share a train wait 25 s for each other, and not 8 | one that falls out of step needs trains of its own | not measured |
| The receiver of four fragments always notices their loss. This holds for every survey | | |

No rule of safety changed. A share that waits is stored later under the same test of order, and the models already let any message be late.

## How far it came
**3,700 readings of 64 bytes an hour, and 6,600 of 28, held by the whole rule** on basins 701 to 703. That is 62% and 55% of the aims. At least 99.98% sealed in time, at commit f0807d9c.
Those runs include the link layer's quicker replies, which came at the same time, and lack the later mends for bad weather and gateways.

The rates were chosen before the runs, and are not the limit. Each instant's readings had sealed by about when the next came, and at 28 bytes the mesh had the most to spare. Runs at 4,200 and 7,500 were begun, and ended after an hour for want of cores.
On basins 2 and 3, offered 4,200, the mesh sealed 2,500 to 3,500 in each half of the first hour, which also pays for measuring the channels. It then sealed about 3,900.

[The runs of the release](rate-and-energy.md) add three more basins, the processor, the cc2420 and 20,000 motes.

## What binds
[A later ledger](ledger-of-frames.md) counts these frames, and has overtaken some of these figures.

**The frames of forks, beside the calls of every turn.** A relay may plan with about 1,150 frames an hour. Thirteen turns take 270 of them at any mote, before it carries a byte. A fork near the leader then pays 550 for one full page, so a mote that was a relay within the hour cannot be one.
No mote knows during the flood whether it will be a fork. So the least of some 75 relays sets each page, while the mean mote spends under a third of its budget.

**A fork's cost varies.** Its shared trains cost 1.3 pages on average, and 2.4 at worst. A relay that runs out of frames fails the whole page, and the next page then has thicker shares. That is why more boldness loses.

**Turns and RAM come next.** A page closes 170 to 290 s after its turn begins, and its leader has RAM for about 400 readings of 64 bytes, or 680 of 28. Fourteen full pages are 5,600 and 9,500, so **neither target can be met by one page a turn,** whatever the frames.

A model of the trees and budgets, which draws no frames, gave these. It promised a quarter more than the mote gave, as [each model before it did](channels.md#why-eight).

| in the model, each by itself | seals an hour |
| --- | --: |
| the round as it was, if nothing is lifted in vain | 4,570 |
| with 1.8 times as much lifted, as was measured | 3,780 |
| 16 frames of control a turn, and not 22 | 4,990 |
| the two poorest relays are relieved for nothing | 5,190 |
| a fork's second child hears 92% of a shared train, and not 75% | 4,630 |
| large branches choose another parent as they report | 4,580 to 4,640 |
| leaders anywhere | 4,810 |
| the flood calls over every link, for no more frames | 4,690 |

## What lost
| | |
| --- | --- |
| **Bolder relays.** 80 frames kept, and forks reckoned at their mean cost | 4,100 to 4,500 an hour between failures, but 4 pages of 19 failed on basin 3. Forks now keep a margin |
| A toll of its own within eight hops of the leader, where the forks are | pages closed 50 s later, and were no larger |
| A toll that is steeper still, at 180 frames for a second | floods took 110 s and not 85, trees were ten hops deeper, and a third more calls were in vain |
| Leaders anywhere | deeper trees, so pages overtook each other. It was tried before shares could wait |
| A large branch that chooses another parent, or fetches from another neighbour | not built. In the model the new parent's way to the leader is as poor |
| Votes and outcomes that ride on the next turn | not built. They are 3 of 22 frames, which the model makes 4%, and votes would need a new proof |

### Wrong guesses
- **That tolled calls to dozing neighbours made the leader believe in bad weather.** They were left out of its count, and nothing changed: 3% of calls go unheard either way, and it takes 8%.
- **That a page may close once its motes have been heard.** Marks travel ahead of the readings, so the last readings came too late.
- **That a leader who waits for no child has heard all there is.** With tolled calls not awaited, one closed a page with 100 motes. It now waits for a crossing.

## A small site on a radio that is always on
100 such motes were accepted at 3,000 readings of 28 bytes an hour, and sealed 2,300, 1,770 and 2,720 on three rough basins, also with a counted backlog. They have one channel, so two or three relays are in every tree.
`survey new` now gives such a site 80,000 bytes an hour, which is 2,000 of those readings. That held for 12 hours on those basins and a fourth, with 99% sealed within 22 to 39 minutes.
A rate that 0.5.0 accepted is still accepted. So 100 such motes may log 1,120 readings of 64 bytes, though at 1,199 one basin of four fell behind.
