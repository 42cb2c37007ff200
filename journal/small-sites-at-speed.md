# Why small sites carried so little

## The problem
With 4 MB of flash and records of 28 bytes, release 0.5.0 allowed 25 motes 240 readings an hour, and 100 motes 1,120. Small sites are what most users have, and nobody had traced those figures.

`python -m benchmarks.paces rate:25:1500 rate:100:3000` plays such sites on the board, on rough ground, and checks each run. All loggers read at once, and a tenth of them five times as often as the rest.

## What bound, in turn
| 25 motes, quorum 12 | readings an hour | |
| --- | --: | --- |
| a rule in the settings | 240 | It allowed 48 batches an hour. [That was measured](small-sites.md) on the round of 0.3.0, where each batch cost frames of its own. A page's batches cost only their bytes. A quorum of 12 needs batches of four symbols, which held five readings |
| a page of 150 readings | about 1,000 | A mote's shares of a page must fit one message, which is 30 symbols. The period was worked out for 320, so every turn left readings behind |
| padding | | Each reading climbed the tree as 80 bytes, and a batch held five whatever their length |
| the relays' frames | 2,000 | With readings at their true length, and the period of the true page. 2,600 fell behind |

The same rule, at 28 batches an hour, gave 100 motes their 1,120. Without it, but still with padding, they could not have carried 3,000: a run with the usual batches sealed 1,753.

## The roofline
A reading of 28 bytes takes about 41 on the air, up or down. A fragment has 114 bytes, and takes about 1.15 tries. A relay may plan with 1,150 frames an hour.

A batch must decode with two thirds of a quorum silent, so it has about a third of a quorum of symbols, or over half where shares can be thickened. Any branch with that many motes takes the whole page: four motes of 25, or 28 of 100.
A relay that lifts a branch's readings and sends it the rest pays for each reading once. That is 0.41 frames, so **one relay carries 2,800 readings an hour,** less its turns' calls. A fork pays up to twice that.

| | one relay in every tree | measured | what the rest goes on |
| --- | --: | --: | --- |
| 25 motes | 2,800 | 2,000 | eight turns an hour take 300 frames, and nearly every relay is a fork |
| 100 motes | 2,800, times the relays that can take turns across the narrowest cut | 2,500 to over 3,000 | on a basin where one mote was in every tree, that mote sent 1,100 to 1,260 frames an hour, and its page was cut in most turns |

So a small site is now within a third of what one relay can carry, and only a wider cut gives more.

## The limits
A *small site* has up to 40 motes, or up to 300 and a quorum of two fifths of them. It may have 46,000 bytes an hour, and 1,500 more for each mote of its quorum, up to 120,000. A reading counts for its record and 12 bytes, and for 32 at least. Pages may come every six minutes at most, which binds where a batch has one or two symbols.
No survey that was accepted before is refused.

Each row below is one run of six hours on seed 1, by which the limits were set.

| motes | bytes | k | the limit | sealed in 90 minutes | most frames in an hour |
| --: | --: | --: | --: | --: | --: |
| 6 | 28 | 400 | 255 | 100% | 599 |
| 12 | 28 | 1,000 | 1,020 | 100% | 981 |
| 12 | 64 | 500 | 510 | 100% | 887 |
| 25 | 8 | 2,400 | 2,000 | 100% | 886 |
| 25 | 28 | 2,000 | 1,600 | 100% | 1,261 |
| 25 | 28 | 2,600 | 1,600 | **96.5%** | 1,338 |
| 25 | 64 | 900 | 842 | 100% | 1,225 |
| 50 | 28 | 2,500 | 2,087 | 100% | 1,149 |
| 100 | 8 | 4,000 | 3,750 | 100% | 955 |
| 100 | 28 | 3,000 | 3,000 | 100% | 1,230 |
| 100 | 28 | 3,800 | 3,000 | **81.8%** | 1,234 |
| 100 | 64 | 1,700 | 1,578 | 100%, but falling behind | 1,253 |
| 200 and 300 | 28 | 3,000 | 3,000 | 100% | 1,184 |

## The targets
Each run is 13.5 hours on the board, and `frostline check` passed unless a figure is bold. No limit was set by these seeds, though seed 12 was then used to try the levers below.

| | seeds | sealed in 90 minutes | minutes for 99% | most frames in an hour |
| --- | --- | --: | --: | --: |
| 25 motes at 1,500, on one channel | 11 to 13 | 100% each | 12 to 14 | 1,123 |
| on eight channels | 12 to 14 | 100% each | 12 | 1,100 |
| 100 motes at 3,000, on one channel | 11 to 13 | 100%, **89.4%**, 100% | 20, and never | 1,297 |
| on eight channels | 12 to 14 | 100% each | 19 to 21 | 1,209 |

At their own limits, 12 motes with a quorum of 8, 40 with quorums of 6 and 10, 25 and 50 sealed everything within 24 minutes, in 13 runs of six or eight hours.
On one unseen basin 3,000 motes sealed 4,000 and 4,800 records of 28 bytes an hour in time, for four hours on one channel. So up to 3,000 motes the limit of 2,100 is now counted in bytes too, which allows 3,990 such records.

## What failed
**Smaller pages.** At 100 motes a full page is 820 readings, and a fork often cannot afford it. But with pages of 60% and 45% in place of 85%, the two basins on the ideal radio sealed 2,299 and 1,871 an hour, and then 2,516 and 1,866. At 85% the first had sealed 2,255. The same relay limits every tree, and more turns only cost it more calls.
On the board and one channel, seed 12 kept up with pages of 50% and fell behind with 66%. A mesh so near its limit tips either way by chance, so that showed nothing.

**Lifting less under overload.** A cut page wastes what was lifted for it. But with a fifth less admitted, 100 motes that were offered 3,300 sealed 3,260 an hour and not 3,310.

## Left open
- The limits are those of the board. On a radio that is always on, fragments are a tenth shorter, each train is answered, and there is one channel. So 100 motes that were offered 3,000 an hour sealed 2,250 and 1,870 on two rough basins, while 25 kept up with 1,500. `frostline plan` plays a real site's own links.
- In fair weather 25 motes could decode batches of nine symbols and not four, which would halve the shares. A survey has one shape for life.
