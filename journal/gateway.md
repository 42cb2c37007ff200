# How a gateway gets every page

## The problem
Between flights a survey was blind: 10 of 24 motes could die two days after a monthly flight, and nobody would know for 28 days.
A gateway must bring 99% of the readings to the office within an hour, name a silent region as soon, and cost the other promises nothing. But an ordinary mote gets only its own share of a page, from which nothing can be decoded.

All figures are from `benchmarks/gateways.py` on the board radio and rough basins, one run each. Unless it says otherwise, a run has 3,000 motes at k = 800. The first sections' are from before links had channels, except where marked. [The results](../docs/results.md#a-gateway) have the present ones.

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

**The same at 3,700 an hour.** Once the round filled its pages to what the relays can just afford, four gateways made 6 of the first 12 rounds fail. A dump showed a leader with three large children. It had drawn a fourth of 81 motes, took itself to be able since it was on the trunk, and ran out of frames in the middle of the page.
Now each child is judged alone. One that gets the whole page anyway costs nothing, and the largest is chosen. Any other is served only with frames that are left once the whole branch is. On the same basin all of the first 12 rounds then sealed, but some pages found no way to any gateway.

**Too many vetoes.** That mend left 76% of the readings in time, on 3,000 motes with the traffic of `benchmarks.paces`. I had guessed that the relays were simply spent. A dump of every gateway's ancestors showed otherwise: the way from the trunk has up to 30 relays, each may refuse, and those that did had 600 to 800 frames for a page of 350.
They reckoned with a full page, kept their reserve twice, and charged a whole train for a child that would share its sibling's. Now a relay prices the page with the same sum that sizes its pages, as if that child wanted all of it.

| four gateways, 3 hours | pages that reached none | at the office in an hour | sealed in time | minutes for 99% to seal | busiest 1%, mJ |
| --- | --: | --: | --: | --: | --: |
| before, basin 11 | 8 of 35 | 76.4% | 100% | 26 | 523 |
| after, basin 11 | 0 of 35 | 99.99% | 100% | 29 | 478 |
| after, basin 12 | | 100% | 100% | 16 | 490 |

The three changes were not measured apart.

**A survey whose rate is being raised.** A recorded history had almost no page at a gateway for three hours, after a flight had told 19 of 30 motes of a rate above 1,200 an hour. A mote that knew passed a page on only if its parent had chosen it, and a parent that did not know chose nobody. Now a parent marks every child to which it sends a gateway's page.

**A gateway whose uplink is down (S40).** A page for one gateway waited if that one could not send it. The uploader now notes on the disk whether it is behind, and such a gateway asks with a lower rank.
If the uplink fails after the choice, the lower rank goes up as news, and the nearest fork with a better gateway serves that too. A dead child counts as no gateway.
I first designed a receipt from the gateway, and a timeout at every fork. That took a third bit, and a wait of three crossings, by when the next rounds have taken the RAM. The withdrawal needs neither.

## When no gateway gets a page
Among 300 motes at k = 800, an hour of four times the traffic left 304 to 1,392 sealed readings to a flight, on three basins of four. A dump of the gateway's ancestors showed the same each time. One relay had too few frames, and before it had more, another had dropped the page for RAM.

| way | verdict |
| --- | --- |
| keep an owed page for 90 minutes, and never drop a branch that holds no batch | Built and removed. Old pages then took the new frames, and were dropped half way. Promise 8 was breached on two basins of four, where it had been on one |
| make a page no larger than the way to the gateway can afford | Not built. It would slow the seals of a landslide's surge for the sake of a view |
| a second gateway | It works: promise 8 held on all three basins, though one still left 608 readings to a flight |
| **the sources offer the lost readings again** | Chosen. On one basin 238 readings had not come when the run ended, against 1,289 with it switched off |

A source still has its readings, so nothing need stay in any relay's RAM. Gateways report a bitmap of the turns that they lack. Forks combine those with AND, so a page that any gateway has is never sent again, also when they take turns.
The price is a second copy on every mote's flash. So a reading goes again only once, as an old one, and only while half of the spare flash is free.
At first the sources began at once. That filled the next pages while the relays were still spent, and lost those too: 92% of what was owed was in time, against 96% without. They now wait until two pages in a row have got through.
So this brings no reading within its hour, and that miss stays open as S60.

**Seals go first.** A gateway with one link of 55% made its own seals late among 20 motes at k = 800: 96.9% were in time, against 100% with no gateway. Its relay had reckoned with a sound link, and had kept frames for two rounds where an hour had ten.
Allowing for the link gave 98.7%, and keeping 120 frames more for each further round in 27 minutes gave 100%.

## Does a gateway make seals later in a storm?
One long storm among 3,000 motes had sealed 38% in time with a gateway, and a shorter one 86% with none. Those runs had different victims, so the benchmark now gives a run with no gateway the same faults.
These pairs are of flicker with 12 motes stopping every 47 minutes, on 3d242448, among 300 motes at k = 800. The last two are basin 2 again, with other draws of the radio.

| basin | minutes to seal, median and 99%, with no gateway | with one | mean mJ, with none and with one | at the office in an hour |
| --- | --: | --: | --: | --: |
| 1 | 17, 84 | 18, 96 | 275, 284 | 99.9% |
| 2 | 18, 96 | 21, 102 | 300, 328 | 89% |
| 21 | 18, 91 | 17, 96 | 274, 274 | 100% |
| 22 | 17, 86 | 17, 85 | 267, 273 | 100% |
| 23 | 18, 90 | 18, 82 | 265, 287 | 92% |
| 24 | 18, 98 | 18, 87 | 262, 267 | 100% |
| 2 | 18, 95 | 20, 90 | 295, 296 | 99.97% |
| 2 | 20, 98 | 18, 41 | 301, 288 | 100% |

All kept promise 7, and neither side is later throughout. But a pair is only alike until the first round that has a gateway in it, since one more frame draws other leaders and trees.
That luck is large among 3,000 motes. On basin 5 the storm's first round gathered 2,478 motes with no gateway, which could just seal, and 1,948 with one, which could not. The runs sealed 99.4% and 74.7% in time. In that round, up to its close, the gateway only set two bits in reports. On basin 103 the luck went the other way: 98.6% with no gateway, and 99.4% with one.
On basin 5, 80% of the readings came within an hour, and one of three alarms was false.

I tried three rules that give seals more room all the same, on basin 2, and kept none:

| rule | median minutes to seal | at the office in an hour |
| --- | --: | --: |
| none of them | 21 | 89% |
| nothing is sent again while links fade and relays are short, and a page that was held up waits for the frames that later rounds need | 21 | 83% |
| those two, and no sooner round for a gateway once the mean mote has spent 500 frames | 42 | 68% |

In the last run a relay of the trunk stopped in the middle of a round, and the mesh never caught up. So that figure says more about luck than about the rule.

The pages that did not come had two causes. In some a relay on the way had no frames, while the gateway's other neighbours all hung below it. In others a mote above the gateway had stopped in mid-round.
A starved relay could tell its child to find a parent nearer to the leader. That was not built: it needs a new signal in an offer, and spends more frames in just the weather in which seals lack them.

## Two torture seeds
An hour gives a reading two rounds, where a seal has three. Both seeds are of `torture --gateways --radio board`, and in each a fault spoilt one round and a rule for saving work the other.
- **Seed 5** had 2 of 142 readings late. The mesh could not seal and had just shrunk, so the leader stored nothing, lest it store repeats for motes that were gone. If a gateway waits, it now keeps the fresh readings.
- **Seed 10** had 5 of 387 late. A leader found more motes than it had foretold after 12 minutes, flooded again, and had to close three minutes later with half of them. If a gateway waits, it no longer floods again when as slow a wave would not fit. Sealing then also resumed 39 minutes sooner.

## Who is silent
The leader's list of motes follows the page to the gateway, when the page closes and again at the decision. A full chunk of 256 ids takes five bytes.
Rounds are 27 minutes apart, and a list arrives up to ten minutes after its round began. So only one round is sure to fall within the hour after a death, and the office must name a region on one round's word.

Among 300 motes that named all 7 regions of 12 motes within the hour, with no false alarm there or in fog, flicker, fading, a squall, reboots or a blackout.
Among 3,000 motes in flicker, one round lacked 206 living motes, and the office raised a false alarm for 33 of them. So the news now says whether links were fading, and such a round counts half. The same season then had no alarm. The price is that a real region is named later than an hour in a storm.

## What is still late
The office can be no quicker than the rounds that lift the readings. In flicker, 3,000 motes had 96.9% at the office within an hour in a run in which no page was lost, because relays could not afford to lift them all.
With a third of the motes dead and nothing sealing, all 3,680 readings were in time.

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

## The runs for the release
All are of `python -m benchmarks.gateways` on 7cddcff5, as is the one run of `benchmarks.office`. No run was repeated or left out.

| arguments | promises that were breached |
| --- | --- |
| `fair --hours 25 --seeds 101`, also with `--gateways 0` | |
| `fair+stuck --hours 6 --seeds 104` | |
| `urgent:25 --hours 24 --seeds 121,122,123` | |
| `fair+rockfalls --motes 300 --hours 48 --seeds 111,112,113,119` | |
| `fair+outage --motes 300 --hours 88 --seeds 106` | |
| `fair --small --hours 14 --seeds 107,108 --limit 100000` | |
| `rate:3000:3700:64 --hours 4 --seeds 102 --gateways 4` | |
| `rate:3000:6600:28 --hours 3 --seeds 105 --gateways 4` | |
| `rate-2100 --hours 3 --seeds 109 --gateways 4` | |
| `fair+storm+rockfalls --hours 7 --seeds 103`, also with `--gateways 0` | 7, with no gateway only |
| `fair+storm+rockfalls --small --hours 7 --seeds 131,132,133,134`, also with `--gateways 0` | 8 on 131 and 133 |
| `fair+storm+rockfalls --motes 300 --hours 30 --seeds 114,115,116` | 8 on all three, by regions that were named late, and on 115 by readings too |
| `burst --small --hours 8 --seeds 135,136,137` | 8 on 137, where 1,154 sealed readings had not come when the run ended |

The small storms' median seals took 18.2, 19.1, 19.5 and 17.4 minutes with a gateway, and 16.9, 17.8, 19.0 and 17.3 with none. With the earlier pairs, that points to a real cost of about a minute.
The simulated office never reboots, so only the tests of real offices cover that.
`rate-3700`, in which all sensors read on the hour, was played only before the mend of the vetoes, on basin 11. It sealed 95.7% in time and had 68.5% at the office, and was not played with no gateway.
