# S29: relays dropped the readings of a busy source

It is mended in part. The rest [is open](../../README.md#known-issues).

**Who found it.** The script of [S21](s21-what-a-source-offers.md), played again on real daemons and a busy machine. One mote of 56 takes 780 readings an hour, at k = 800. Of 429 that were sampled, 21 were late.

**How it showed.** That run did not repeat: four more had none late, one of them on two cores. Nor had 24 seeds of its history in the simulator.
But the daemons on two cores lost links, as if the air were lossy. With loss, the simulated source fell behind for good.

**The cause.** [The mend of S27](k25-overload-stops-seals.md) let a relay lift only its branch's part of a page, and reckoned that part by motes. So a relay with 19 motes and all the readings behind it lifted 142 of 331, with 800 frames to spare.
The source had paid for the rest, and paid again in the next turn. After two such turns its budget was spent, and it never caught up.

**The fix.** A branch's part is that of the motes or of the new readings, whichever is more (`Branch._lifts`). Reports and terms already had both counts.

| links deliver | readings an hour | seeds with over 1% late: before | after |
| --: | --: | --: | --: |
| all | 780 | 0 of 24 | not measured |
| 80% | 780 | 8 of 12 | 0 of 12 |
| 70% | 780 | 1 of 1 | 1 of 1 |

At 80%, 5,795 readings had been late, and now none is. Whether the first run on real daemons had this cause is not known, since its logs were not kept.

**The test.** `test_a_relay_with_few_motes_behind_it_lifts_all_of_a_busy_source` in `tests/mote/test_offers.py`.

**A wrong guess.** The part by readings first had no quarter added, and one seed of four was still late. A hurried turn has fewer new readings than the one before, so the part seems smaller than it is.

**What it costs.** One number in RAM. S27's neck sealed 278 to 358 readings an hour on eight seeds, with a mean of 318. It now seals 258 to 357, with a mean of 316. Seed 3 of its test passes by that chance, so seed 4 shows S27, as it did before too.

## What is left
Where links deliver 70%, 780 readings take over 1,100 frames of the 1,280 that a source may spend on them in 65 minutes. It also has each turn to pay for, and any reading that a page leaves out.
With no limit on relays at all, three seeds of three were late at 75%.
