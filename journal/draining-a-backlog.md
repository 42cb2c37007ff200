# A backlog drains with rounds that follow each other

## The problem
After a third of 3,000 motes had been cut off for two hours, 99% of the backlog took 2.4 to 6.5 hours to seal. The same mesh carries 3,700 readings an hour when it is set up as a busy survey, which would do it in about 0.7.

The season is `partition` of `benchmarks.weathers`. A probe stopped the simulator every five seconds. At each page's close it printed the round's sums, what had reached the leader, what the relays afforded, and why each pending reading had not been offered.
Figures are of 3,000 motes on the board at k = 800, and of one run each. Some runs moved the partition to hour 0.7 or 1.2, and forked at the healing, so that variants shared a past. Other changes to the round came between the runs.

## Where the time went
On harsh basin 2601, the backlog of 1,772 readings took 4.7 hours.

| cause | how it showed |
| --- | --- |
| **The pace.** A hurried round came every 16 minutes, and took 9 | pages were nearly full, but 210 of their 400 readings were fresh |
| **The first round that could seal was not metered.** While nothing can seal, nobody counted the stored readings, so all were sent at once | 2,035 readings were lifted for a page of 400, and a relay had spent 1,478 frames. Relays were dry *because of* the healing: just before it, the busiest had spent about 700 |
| **Pages that never could seal counted as failures.** After two failures a leader asks for no stored reading | the round after the healing took 209 readings while 2,068 waited |
| **Sources waited for a list that could not seal.** They compared their page's holders with the motes present, and not with the roster | 974 readings were kept back for two rounds |
| **Old readings got half of what fresh ones left,** also at the leader | 408 readings reached it, and the page had 6 batches of 8 |
| **The first flood after a healing often misses the other side,** which is asleep | in 3 of 6 healings the page closed with 23 to 608 newcomers, and the next round came 27 minutes later. These were runs with some of the changes below |
| **A relay that had spent its frames dropped its own readings** | in fog among 300 motes, one source offered its readings in six rounds in a row, and none sealed. In the two rounds that were traced, they never left it |

## What was built
`mote/pages/waiting.py` has the first two rules. No rule of safety changed, and nothing new is stored. The forecast has one more flag, which 0.6.0 passes on and ignores.

| change | by itself, in hours for 99% |
| --- | --- |
| **Each round starts as the last ends,** once half a page of old readings waits, and the leader takes all that its relays afford | 1.44 on harsh basin 3102, with rounds 558 seconds apart. The old round was not played there |
| **The stored readings are counted** while nothing can seal, so the first flood that can admits one page. With it came the mends of the failures and of the lists | 1.44 → 1.40 on that basin, so its gain is in frames. 611 readings were lifted and not 1,915, and in the next round the 30th busiest mote had spent 621 frames and not 794 |
| The next round begins when two thirds of the page's spreading should be over | 1.31 on harsh basin 3107. The run beside it took 1.52, but it also had the counted admission that lost below |
| A leader that cannot seal, and finds 16 more motes than last time, waits until no more come. If it still cannot seal, the next round follows at once | not measured. In the two later runs the first flood reached the other side |
| A mote sends up to eight readings from the frames that it keeps for votes | not measured in a whole run |
| A relay of three trees in a row gives a drain only half of its frames | see the neck below |

With all of them, basin 2601 took 1.14 hours on harsh ground, where it had taken 4.7, and 0.88 on rough. No page failed, and 99% of the next half hour's readings sealed within 32 minutes.
With the first two, the harsh landslide's backlog of 2,503 was down to a few readings within 1.6 hours of the roll call, but for those of motes that were cut off.
[S70](bugs/s70-fetched-readings-seal-late.md) went with them.

## What lost
[tried/drain-variants.patch](tried/drain-variants.patch) has each of these behind a switch. It applies to commit 6a362f03.

| option | result |
| --- | --- |
| **A mesh that drains works as a busy survey,** with overlapping rounds, bold relays and an overdraft | Unmetered, 5 of 17 pages failed as relays ran dry, and 272 readings of 1,778 were pending after 2.4 hours. Metered, it took 1.04 hours against 1.40, with no failure. Without the boldness, and against the shorter gap above, it tied at 1.31. So the second mode was not worth its risk |
| The counted admission of a busy survey, whenever the fresh readings do not all fit | Readings age out of the fresh class between the count and the next round, so pages had 329 readings of 429, and once 69. In fog, 170 and 1,365 readings were late, against 252 and 1,292 |
| Relays drop their rule of half, and their fair part, during a drain | 1.40 against 1.26. With metering, neither binds often |
| A mote that a flood wakes calls its neighbours as sleepers | the page closed after 705 seconds against 730 |
| A neck reckons with the frames of its own lifting | 431 and 441 seals an hour in two forms against 419, on six seeds that range from 322 to 547 |
| **The period grows smoothly as relays afford less,** and old readings always take all | At a neck the same relay is in every tree. Each early round found it dry, lifted readings that could not come down, and sealed nothing: 281 an hour against 364. So a drain starts only if relays afford two thirds of a page, and such a relay keeps half |
| Any half page that waits starts a drain | Loggers that all read on the hour then had an extra, empty round in each hour. So one page of fresh readings does not count |

### Uploads
The whole suite showed what the drain had missed. An upload counts as fresh for 75 minutes, and fresh readings may take the spare flash whatever waits beside them. At the hurried pace that was five pages, and in a drain it was fifteen.
When all of six motes uploaded 930 rows, their flashes filled, and later readings were refused. So after a load over k a drain may use only a quarter of the spare room. Its rounds also no longer count among the eight that show a lasting overload.

That change uncovered an older fault. Once an upload has used up the spare flash, a few old readings fit each page, and the oldest go first. So ten readings of a mote that had been cut off waited 50 hours behind the upload's rows, unless a round happened to lack those.
While the flash is so short, a source with under half a page of old readings now sends them first, and with four times the chance. `test_schedules.py` showed it, with a file beside live readings.

### Wrong guesses
- **That the partition thrashes the relays.** Both sides hold cheap rounds. It was the first round after the healing that spent their frames.
- **That the leader's rule of half was the main loss.** It cut a page now and then, but most pages were nearly full. They were too few.

## What still stands in the way
- **The first page seals 0.26 hours after the healing at best,** and up to 27 minutes later if no round is due. Its round floods twice, once to find the other side and once to ask for the stored readings.
- **A page holds about 410 readings,** for the leader's RAM, and a round takes 350 to 480 seconds. The backlog and the fresh readings of that hour are seven pages.
- **No drain runs while many links are out,** or on a flash with no room to spare. So [S10](bugs/s10-a-backlog-takes-flash-twice.md) and S30 are as they were. A backlog in long snow still goes at the hurried pace.
- **When fresh readings do not all fit a page, they are admitted by chance,** and not by age. In fog, one can then miss three rounds.
- **A relay that is short of frames lifts its branch's part by motes,** though the backlog may all lie in that branch. That was seen in the code, and not measured.
- The drain was not played on real processes, where the backlog once took 18 hours.
