# S1: links that lose 40% stopped most sealing on a radio that sleeps

With no fault and about eight neighbours, it is mended up to a loss of 0.4, and at 0.5 for up to 120 motes and on the board. That took two steps, of which [the second](#fewer-calls) is at the end. The rest [is open](../../docs/known-issues.md).

**Who found it.** An independent test of rehearsals, with a process for each mote.

**How it showed.** With no fault, 48 motes on the cc2420 and links that lose 40%, 6 to 13 of 48 readings sealed within 90 minutes.

**The causes.**

1. A mote votes without a batch once its deadline has passed. That deadline is set by the timeout scale, which knows nothing of calls, and stays at its floor. So motes gave up batches that were on their way,
   and the rounds that were then repeated spent the frames.
2. A call had six tries on any link, and every second try aimed at a slower sample with a wider guard. On a poor link silence is mostly loss, so that was slow, dear and soon over.

**The fix.** Where neighbours must be called, the deadline is four minutes longer (`round/commit.py`). It is a constant since a mote far downstream sees no progress by which to renew it, and asking would take
frames where they are shortest. Each try is made up to three times, by the link's round trip, before the aim changes (`csl/caller.py`). No format changes.

**The test.** `tests/mote/test_poor_links.py::test_a_small_mesh_that_sleeps_seals_in_time_on_lossy_links`.

**Before and after.** Commit c4ef9a75, without and with this change alone. Simulated for 6 hours, with 8 neighbours and a reading an hour for every second mote. The shares are of seeds 1 to 3, and the energy is their median.

| radio | motes | loss | % in 90 minutes, before | after | busiest 1%, mJ an hour, before | after |
| --- | --: | --: | --- | --- | --: | --: |
| cc2420 | 48 | 0.1 | 100, 100, 100 | 100, 100, 100 | 77 | 76 |
| | | 0.3 | 100, 100, 100 | 100, 100, 100 | 165 | 118 |
| | | 0.4 | **49.5, 35.8, 11.9** | 100, 100, 100 | 349 | 153 |
| | | 0.5 | **0, 0, 0** | 100, 100, 100 | 462 | 234 |
| | 120 | 0.1 | 100, 100, 100 | 100, 100, 100 | 76 | 75 |
| | | 0.3 | 99.6, 100, 100 | 100, 100, 100 | 206 | 127 |
| | | 0.4 | **7, 4.5, 0.4** | 100, 100, 100 | 360 | 178 |
| | | 0.5 | **0, 0, 0** | **69.3, 68.3, 49.4** | 460 | 354 |
| | 300 | 0.3 | 100, 100, **93.8** | 100, 99.9, 100 | 281 | 154 |
| | | 0.4 | **0**, 100, **0** | 100, 100, **98.3** | 431 | 254 |
| | | 0.5 | **0, 0, 0** | **5.6, 15.5, 5.6** | 543 | 423 |
| board | 48 | 0.1 | 100, 100, 100 | 100, 100, 100 | 64 | 64 |
| | | 0.3 | 100, 100, 100 | 100, 100, 100 | 73 | 71 |
| | | 0.4 | 100, 100, 100 | 100, 100, 100 | 87 | 85 |
| | | 0.5 | 100, 100, 100 | 100, 100, 100 | 122 | 92 |
| | 120 | 0.1 | 100, 100, 100 | 100, 100, 100 | 67 | 72 |
| | | 0.3 | 100, 100, 100 | 100, 100, 100 | 80 | 76 |
| | | 0.4 | 100, 100, 100 | 100, 100, 100 | 91 | 85 |
| | | 0.5 | 100, 100, 100 | 100, 100, 100 | 156 | 109 |
| | 300 | 0.3 | 99.9, 100, 100 | 100, 100, 100 | 100 | 93 |
| | | 0.4 | 100, 100, 100 | 100, 100, 100 | 136 | 126 |
| | | 0.5 | 100, 100, 100 | 100, 100, 99.1 | 215 | 150 |

No run broke another promise.

**The tortures,** on the cc2420. Of 40 seeds that nobody had looked at, two were late before (911003, 912001) and another after (911002): `--aimed --upkeep` 911001 to 911012, `--aimed --clocks` 912001 to 912012, and `--aimed --settings --ground shadowed` 913001 to 913016.
Of 15 seeds of those kinds that were known to be late, a trial of the same two changes left four late: 901072, 902016, 903011 and 903089. Any change reshuffles a run, so some of the eleven pass by chance.

**Harsh ground,** with no fault: 3,000 motes for 24 hours, seed 3, which was the worst on both radios. The figures before are [those of 055af68e](../verification.md#the-energy-of-csl). No other seed has been repeated.

| radio | % in 90 minutes, before | after | busiest 1%, mJ an hour, before | after |
| --- | --: | --: | --: | --: |
| board | **97.11** | 100 | 221 | 261 |
| cc2420 | **60.14** | **81.60** | 386 | 369 |

**What it cost.** A round in which a batch is really lost ends four minutes later, and a dead neighbour beyond a poor link gets up to 18 tries. Neither was measured by itself.
At 3,000 motes on the board and rough ground, over 12 hours of seed 1, the busiest 1% spent 156 mJ an hour before and 153 after, which is within the noise.

**What was tried.** Each figure is one run on the cc2420.

| trial | 48 motes at 0.5, two seeds | 120 motes at 0.4: mJ |
| --- | --- | --: |
| a deadline that grows with the mote's typical loss | 68, 97 | 253 |
| and up to three times the tries | 94, 43 | 277 |
| and the aim changes as much more slowly | 100, 100 | 176 |
| and probes and watches are rarer on lossy links | 100, 100 | 162 |
| and the round's own repeats are slower too | 100, 100 | 173 |

So more tries gain nothing unless the aim changes more slowly, and the last two rules were left out. Going by a mote's typical link, for both the deadline and the tries, did as well on even loss but worse in the tortures.

## Fewer calls
After that first step, a fifth of all calls were acknowledged at a loss of 0.5, and most rounds of 120 motes ended `relay_budget`. Few calls carried a train. So, where neighbours must be called:

- A peer that is awaited is probed a quarter as often (`round/tree.py`).
- Leaves are asked for their losses after a lull of 10 s or more, where it was 1 s (`disseminate/base.py`).
- A message is not repeated until its call has had time for the tries that its link needs (`link/transceiver.py`).
- A relay doubts a link by how much worse it is than its others, and not by its loss (`round/relay_cost.py`).
- Where clocks keep jumping, four tries stay timed if the neighbour was heard within the minute (`csl/caller.py`).

**The test** is `tests/mote/test_poor_links.py::test_readings_seal_in_time_on_links_that_lose_half_of_all_frames`.

The table is of commit 09c6bc93, which also has [the bridges](s5-bridge-heard-one-way.md) and [late joins](s5-late-join.md). It has the same seasons as above, with seeds 1 to 5.

| radio | motes | % in 90 minutes at 0.3, worst seed | at 0.4 | at 0.5 | busiest 1%, mJ an hour, median |
| --- | --: | --: | --: | --- | --- |
| cc2420 | 48 | 100 | 100 | 100 | 111, 144, 261 |
| | 120 | 100 | 100 | 99.3 | 126, 169, 320 |
| | 300 | 100 | 99.9 | **59, 83, 44, 57, 35** | 145, 205, 463 |
| board | 48 | 100 | 100 | 100 | 76, 84, 95 |
| | 120 | 100 | 100 | 100 | 78, 90, 108 |
| | 300 | 99.9 | 100 | 99.6 | 94, 116, 149 |

Each rule was added in turn, at 120 motes and 0.5 on the cc2420, seeds 1 to 3. The last rule above does nothing there.

| | % in 90 minutes | a mote's frames an hour |
| --- | --- | --- |
| rarer probes | 75, 100, 99.6 | 438, 317, 317 |
| and the relay's doubt | 95, 100, 100 | 397, 335, 349 |
| and the longer lull | 99.6, 100, 100 | 334, 298, 283 |
| and slower repeats | 100, 100, 100 | 246, 246, 267 |

Of the 20 torture seeds on the cc2420 that had been late at some time, five were late before this step (903011, 903049, 904006, 904011, 904030) and three after (902027, 903011, 904006).

**Harsh ground,** with no fault: 3,000 motes on the cc2420 for 24 hours, at commit 3abb5210. That still had the repeated sweeps which were [then undone](s5-bridge-heard-one-way.md). Both runs kept every promise.

| seed | % in 90 minutes, at 055af68e | now | busiest 1%, mJ an hour, at 055af68e | now |
| --: | --: | --: | --: | --: |
| 2 | **82.68** | 99.06 | 386 | 364 |
| 3 | **60.14** | 99.99 | 386 | 358 |

**What it cost.** A relay that dies while its peers only wait for it is noticed after 96 s on good links, where it was 24, and after up to about six minutes on the poorest. A lost message is repeated up to four times as late.

**What was tried.** Reckoning 30% fewer calls for each burst gave 38, 72 and 57 at 300 motes, against 51, 24 and 54, and was left out. So was taking at least one batch in every round.

**What stays open.** At 300 motes and 0.5, relays still run out of frames.
The six busiest sent 6,100 calls and 2,215 codewords in 2.5 hours, and 18% of the calls were acknowledged. The round's own `Ack` was 22% of them, and `RankReport` 14%.
Both are answers that are asked for again if lost, so a third trial gave them two tries each. On seeds 1 and 3, 48% and 57% sealed in time without it, 66% and 46% with brief `Ack`s, and 22% and 66% with both. So it was left out.

## On a radio that is always on

### How it showed
The project's own tests found it. With every link losing half, 1,200 motes at 800 readings an hour sealed many readings late. On a busy site of twelve, three outlying motes with poor links made over a quarter of the others' readings late.

### The cause
On a radio that is always on, each long message took about six repairs, and each repair six frames to ask for. Relays spent more on asking than on the readings, and so could afford only small pages.

### The fix, and its cost
A burst on a lossy link is followed by [parities](../lossy-links.md#parities). Both cases now seal in time, the small one on three seeds and the large one on the one that was played. A sender works out about one sum for each fragment, and only on such links. A mote of 0.6.0 ignores them.

### What is still open
300 motes on the cc2420, which sleeps and has no parities, are still late where every link loses half.

### The tests
They are in `tests/mote/pages/test_parity.py`, `tests/mote/test_poor_links.py` and `tests/mote/test_accepted_rates.py`. The open part's is in `tests/known/test_sealing.py`.
