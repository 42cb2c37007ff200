# The bytes and frames of a page

## The problem
Release 0.5.0 accepts 2,100 readings an hour from 3,000 motes, however short they are. The aim was 6,000 of 64 bytes and 12,000 of 28, with the busiest 1% at 90 mJ of radio an hour at k = 800.

A tap on the simulated air sorted every frame by what it carried. Offered 3,200 an hour, 0.5.0 sealed 2,494. Its pages were cut to 3 to 6 of their 8 batches by the relay that could afford least, and 58% of all frames were control.

All figures are single runs of 3,000 motes with a quorum of 920, on the board and rough ground, with random payloads. The first hour is left out. Runs of one design differ by about 7%.
*Basin 1* was tuned on. Each run that ended was decoded, and `frostline check` found no breach but lateness in overload.

## What each change gains by itself
Basin 1, one channel, readings at random instants. Each row adds to the one before.

| | offered | sealed an hour | frames for each sealed reading | k = 800, hours 1 to 10, mJ: mean, busiest 1% |
| --- | --: | --: | --: | --: |
| 0.5.0 | 3,200 | 2,494 | 450 | 74, 156 |
| true length, with records of 28 bytes and the former shares | 6,400 | **5,484** | 220 | |
| lean shares, with records of 64 bytes | 3,600 | **3,104** | 382 | 66, 144 |
| frames that are owed, and trains with no answer | 3,600 | **3,448** | 323 | |

### A reading costs its true length
A reading went up the tree in 80 bytes, and a batch closed at 53 readings. It now goes up in 13 bytes more than its payload, and batches, pages and the relays' allowances count bytes.
A batch holds 55 readings of 64 bytes, or over 110 of 28. A page holds 424 or 771, since RAM keeps each reading's head and MAC.

In a batch a head still takes 7 or 8 bytes. 27 bits of those are the boot's random number, which the drone cannot guess and the proof of a whole series needs. Sorting by source and coding differences would leave 6 bytes. That is 2% of a reading of 64 bytes and 4% of one of 28, and was not built.

### Lean shares
[Thin shares](thin-shares.md) stopped at 18 slices. With 27 a share is 8 bytes a batch, and a page spares 272 votes, not 440.
The leader takes the thinnest shares that spare 24% of a quorum, so 153 absent motes give 10 bytes and not a jump to 12. Relays learn from the forecast how thin the last page was, and reckon with that.

A page that all motes hold decodes from a random 500. **One that has only just sealed may need 550,** since a tenth of the motes then lack it. The checker found 537 on a flight in overload. Any quorum decodes it all the same.

### Frames that are owed
Above about 2,300 readings an hour, a turn begins before the last has ended. A relay promised the same frames to both. It now takes off what earlier pages will cost it.

### Trains with no answer
Most offers are one to four fragments, and each drew an answer and its acknowledgement. The receiver of so short a train notices even the loss of all of it, so it now answers only if something is missing.
Answers fell from 2.5 to 1.3 for each mote and turn. The sender waits 20 s for one, since a loss that nobody noticed would hold up its whole branch. In bad weather every train is answered.

### Stored bytes
At k = 800 and in calm weather, the median mote's answer to a flight after ten hours fell from 2,398 bytes to 1,720. That is about 170 bytes an hour, before the late seal's records. A month in which a fifth die stored 268, and was not played again: its later pages are as thick as before.

## Loggers that read at once
The rule for a rate is stricter than those runs: all loggers read at the same instant, and ten sources give a twentieth of the readings. At k = 2,800, 3,000 readings then come every 68 minutes.
On basins 21 to 23, which had not been seen, that showed four faults. Up to four pages in twenty failed, each because one relay ran out of frames.

| fault | mend |
| --- | --- |
| The mend of [K31](bugs/k31-what-the-sum-leaves-out.md) sized offers by the free RAM, which the next turn's readings had filled. A relay then sent pieces one by one, and abridged nothing | those readings make way |
| In the first turn after the instant, every trunk lifted a whole page. Every source then held its reading back from the next turn | a relay that sees most of its motes read at once lifts twice its part, and that turn is not hurried |
| What was left of one instant drew lots with all of the next | it goes in every turn |
| A relay lifted its part of what it could afford *before* lifting, and took the readings that it had dropped for ones that it could abridge | it solves for both costs together, and counts only what it passed on |

| one channel: sealed in two hours, and of the first instant, % in 90 minutes | basin 21 | 22 | 23 |
| --- | --: | --: | --: |
| before | 4,316, 98.8 | 4,202, 98.6 | 4,247, 84.2 |
| the first mend | | 3,826, 99.7 | |
| the first three | 4,109, 78.1 | 5,422, 99.9 | 4,896, 99.9 |
| all four, and long tolls that vary by 30%, so that a spent relay seldom gets a second child | 5,006, 99.97 | | |

These runs were stopped without a decode, and their basins were thereby tuned on. The last went on for six hours, and **98.2% were in time.** So 2,800 does not count on one channel.
The last three mends hold only where turns can overlap, which at 3,000 motes is from about 1,400 readings of 64 bytes an hour. They did nothing for a small bottleneck, and slower surveys had no need of them.

## How far it came
[Later work](filling-the-round.md) has overtaken this section.

**No rate has been shown by the whole rule,** which asks for 12 hours on three new basins. An hour of 3,000 motes at these rates takes four to six minutes to play, and the channels came late. So `survey new` still accepts 2,100 readings of 64 bytes, and as many bytes in shorter records.

| readings of 64 bytes an hour | one channel | each link on its best of 16, as an ideal |
| --- | --: | --: |
| at random instants, basin 1 | 3,450 | 4,420 to 4,660 with bolder relays, offered 4,800 and 6,200 |
| all at once, tighter basins | just under 2,800 | not played |

**With the real channels,** one run of three hours was decoded and checked. On basin 22, offered 3,400 all at once, it sealed 2,258, 3,067 and 3,285 in its three hours, and **87.7% were in time.** No page failed, and a random 514 motes decoded.
That is little more than on one channel. Pages were still cut to 4 to 7 batches, the first hour also pays for measuring the channels, and calls in vain rose from 2.7 to about 4 for each mote and turn. The energy at k = 800 was not measured with channels here.

**What binds.** On one channel it is the frames of a few relays at the basin's narrows, and a fork among them first. With ideal channels hardly a page is cut at 4,800, and three other limits meet:

- **Turns.** A turn's heirs are named when its page closes, which takes four minutes. That allows 14 or 15 turns an hour, and one in twenty is lost to a slow gathering.
- **RAM.** A page has 424 readings at most, so 15 full pages are 6,360.
- **Control.** A turn costs every mote 20 frames, of which the flood is over two fifths. At 14 turns that is a quarter of what a relay may plan with, before any data.

A page that stalls for one period is lost, since its motes then vote for the next. That is why bolder relays lose.

**One leader cannot carry 6,000.** It would need every turn on time and every page 95% full, with nothing left to make up for a failed page. When it was offered 6,200, pages were 85% full and the mesh sealed about 4,500. By the rule this round is now near 3,000. With channels as good as the ideal ones it might reach 4,000, and twice that with records of 28 bytes.
A new round should spread more readings for each flood, on several trees at once. More turns do not help: their control takes the frames that the pages need.

## What lost
| | |
| --- | --- |
| bolder relays: 60 frames kept and not 120, 125 readings for 100 frames and not 112, and a steeper toll | 2,180 sealed an hour against 3,448. Three pages failed, and two were cut to nothing |
| a *deputy*, who starts a turn before the last one has named its heirs | with ideal channels turns already came every four minutes, and where floods were slower the relays had no frames for more. In a model, turns that never wait sealed 3,490 against 4,570. [The patch](../rivals/README.md#trials-on-the-round) is kept |
| a toll that rises with each child, so that a busy mote does not become a fork | in the model relays afford a tenth more, and floods take a fifth longer. The rate is the same |
| for a bottleneck of one mote on links that deliver 60% (S27): twice the frames kept; turns timed to the budget's window; a higher guess at the cost of asking; the mends above | over ten seeds 0.5.0 seals 319 an hour, and these sealed 235 to 308. Nearly half of that mote's frames are asks and answers |
| leaders from anywhere, and not from the middle | in the model, within 3% |
| calling fewer neighbours in a flood | in the model, 13% less control, floods a fifth slower, and 8% fewer seals |

**A fork's sharing was not changed.** Children that each want two fifths of a page already share one train. One that shares is sent a fifth of the page again for what it misses, so by arithmetic a limit of a quarter saves a tenth of a page at most. That was not played.
Outcomes are under 6% of all frames at high rates, and still go down the tree.

**A wrong guess.** Lean shares were expected to harm only the margin of votes. They also tipped a hub with 39 children from one shared train into 39 offers, whose answers queued until it had repeated its budget away. A mote with 24 children now shares whenever that is shorter.
