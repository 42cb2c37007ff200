# How a gateway gets every page

## The problem
Between flights a survey was blind: 10 of 24 motes could die two days after a monthly flight, and nobody would know for 28 days.
A gateway must bring 99% of the readings to the office within an hour, name a silent region as soon, and cost the other promises nothing. But an ordinary mote gets only its own share of a page, from which nothing can be decoded.

All figures are from `benchmarks/gateways.py` on the board radio and rough basins, one run each. Unless it says otherwise, a run has 3,000 motes at k = 800. They are from before links had channels, except where marked.

## Options
| way | verdict |
| --- | --- |
| a mote that only listens | Not built. In an earlier run of 300 motes, no mote overheard all seven pages |
| the gateway leads every round | Not built. It would have each page for nothing, but its neighbours would carry every trunk, and its death would cost an election |
| the gateway decodes its neighbours' shares | Not built. That takes the shares of about 330 motes, from ten hops around |
| **its branch asks for the whole page** | Chosen. The trunk has the page anyway, so only the last hops pay, and the flood's tolls make the gateway's neighbours take turns |

The roofline is one page over each hop from the trunk to the gateway. A page is about 350 frames, so at 2.2 pages an hour the gateway's eight or so neighbours share 770 frames.
They were measured at 39 to 154 mJ an hour, where the same motes spent 35 to 83 with no gateway. That is no more than any mote on a trunk spends, so the busiest 1% hardly notice:

| run | busiest 1%, with one gateway | with none | mean, with | with none |
| --- | --: | --: | --: | --: |
| 6 hours, basin 1 | 184 mJ | 180 | 73 | 70 |
| 24 hours, basin 2 | 137 | 139 | 78 | 78 |

The uplink took 79 to 81 bytes a reading, with all news, requests and handshakes. A reading has about 75 in a batch.

## Pages that did not come
Each lever was found by a miss.

**A gateway that is down for a moment.** Motes keep a round until the next begins, so the gateway asks a neighbour for the wave and joins late, or takes another parent. With 64 motes and an outage of five minutes in every 32, it had 85.5% within an hour without this, and 100% with it.
The question is a wave of turn 0, which a mote in a round answers with its own. A mote in no round took it for a real wave and flooded it, until a test's trace showed a round that began before hour 0.

**A relay with no frames.** The first rule was that such a relay does not pass the wish on. Six hours in fair weather gave 100%, and I thought it done. In 24 hours one page never came, which made 98.8%.
Another parent did not help, since all the gateway's neighbours hung below the same relay. And what was on its way was dropped when the next round began.
On 300 motes at k = 800 in flicker, where that happens often:

| rule | readings that sealed and never came, on basin 2 | on basin 3 |
| --- | --: | --: |
| a relay that is short of frames stops the wish | 101 | 190 |
| it looks again each minute, and a held-up page outlives the next round's start | 413 | 0 |
| the wish always goes up, and a relay that waits asks again after five minutes | 0 | 0, with channels, as on a fourth basin |

The second row's loss had two causes, which a dump of the gateway's ancestors showed. The motes above the starved relay had dropped the page, never having been asked for it. And a parent that had given a child up never sent again, since that child had nothing more to say.

**Four gateways at the top rate.** At k = 2,100, with all sensors reading on the hour, a page for each of four gateways spent frames that overlapping rounds needed. Only 64.6% of the readings sealed within 90 minutes, where 99.95% did with no gateway. That broke the promise that a gateway only adds.
So above 1,200 readings an hour a page goes to one gateway only. That threshold is a guess between the two rates that were measured.
My first rule let each relay serve one child, and saved nothing, since each gateway hangs from its own part of the trunk. Now the leader draws a branch, and its offer tells that child to draw in turn.
Each relay was at first to keep the frames for a second page. All seals were then in time, but only 8% of the readings came, since no relay of the trunk ever has so many. Now a relay of the trunk always volunteers, and any other if it has a page and a half.
In a run of two hours all 4,200 readings then came within an hour, and all sealed in time. These last two runs had channels, and the first two did not, so part of the gain in seals may be theirs.

## Who is silent
The leader's list of motes follows the page to the gateway, when the page closes and again at the decision. A full chunk of 256 ids takes five bytes.
Rounds are 27 minutes apart, and a list arrives up to ten minutes after its round began. So only one round is sure to fall within the hour after a death, and the office must name a region on one round's word.

Among 300 motes that named all 7 regions of 12 motes within the hour, with no false alarm there or in fog, flicker, fading, a squall, reboots or a blackout.
Among 3,000 motes in flicker, one round lacked 206 living motes, and the office raised a false alarm for 33 of them. So the news now says whether links were fading, and such a round counts half. The same season then had no alarm. The price is that a real region is named later than an hour in a storm.

## What is still late
The office can be no quicker than the rounds that lift the readings. In flicker, 3,000 motes had 96.9% at the office within an hour in a run in which no page was lost, because relays could not afford to lift them all.
One of twelve torture seeds had 2 of 142 readings late, after two rounds in a row lost their relays and their leader. With a third of the motes dead and nothing sealing, all 3,680 readings were in time.

## The uplink
The disk is one SQLite file, whose journal and first megabyte are allocated at the start. So a full disk can still record an attempt and delete what was sent, without which it would never empty.

The limit counts only time for which the gateway has run, since no clock of an unattended board can be trusted to say that an hour has passed.
The hard part was a backlog, which must not spend the hour's bytes just before a fresh page. This is 12 hours of backlog at k = 800, under a limit of 120,000 bytes, which is twice the traffic:

| the backlog | longest wait of a fresh page, from half an hour after the uplink is back |
| --- | --: |
| takes a quarter of the limit in any 15 minutes | 26 min |
| also leaves a quarter free | 23 min |
| leaves the mean of the last two hours' fresh bytes | 60 min, since all that is sent in one burst is freed in one burst |
| leaves enough that fresh pages should wait ten minutes at most | 23 min, since the waits add up. It cleared within 18 hours |
| **leaves what the busiest span of each length has lately brought** | 16 min once, and then none. A sixth of it was left after 18 hours |

The last was chosen, since fresh readings go first. On an uplink that only just suffices, a backlog then hardly moves.
