# S5 and S10: causes of late seals that four bytes brought out

**Who found them.** The long seeded tests. [The mend of K30](m4-twins-in-one-mesh.md) made reports four bytes longer, so each run on a sleeping radio took another course, and some failed. So did later mends. Each failure was traced, and its seed kept.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After half of 150 motes rebooted, four spent about 1,300 frames each, and two readings took over 90 minutes | A relay joined again below its own child, which took it back as its parent. `HERE` is moved and never dropped, so it went round that ring | A mote whose new parent is deeper, and whose own id then comes from below, reports no more | `test_page_rings.py`, `test_a_round_outlives_a_crash_of_half_its_motes` |
| The next turn missed one of the same motes again | It waited only for as many as the last had reached | After reboots a turn expects all, and spares none for a crossing | the second of those |
| A rebooted mote lost a neighbour, and swept | Its hint takes every offset to be good to 1 ms. That link had been idle, and was 7 ms out or more | Calls that fail widen to an error of 5 ms, until a stamp has come | `test_motes_resume_without_a_sweep` |
| A rollback of one mote cost an extra turn | The owner spared as many absent motes as then made it hurry | At first it spares fewer | `test_a_root_that_is_rolled_back_…` |
| A neck spent its hour's frames on 276 to 373 old readings, of which the page took about 100 | A backlog may take half of what a relay affords. But it took half of the rest in each report | The half is for all reports together | `test_lobes_meet_again_across_one_poor_link` |
| After uploads to three of six motes, 1.2% of later readings found no room (S10) | Sources that had missed pages saw room to spare, and owners with none filled each page with their backlog | An owner takes a backlog only up to a turn's usual load, and its own spare room | `test_an_upload_to_a_full_window_…` |

**A wrong guess** for the last was that full motes should not lead. Then 4.2% waited.

**What they cost.** Some pages close up to a crossing later. The motes in and below a ring still miss that turn.
With all these mends of the round, 3,000 motes on rough ground played nine fair hours, once. The radios of the busiest 1% spent 165.8 mJ an hour, against 168.7 at 4a52130b.

The fourth fix at first held where nothing could seal too, though absent motes hurry no turn there. That shifted `test_two_halves_that_heal_out_of_phase_…`, in which two readings then took 98 minutes. It passes again with the fix kept to sealing meshes.
But what made them late is still there. Sources learn only from its terms that the first turn after a healing can seal, and so have kept back the readings that were already stored. An owner that floods once more in that case also passed that test. It is not in, since no other test was run with it.

One case of S1 and one of S5 began to pass by the same chance. The second failed again after the next change. Neither was mended. The case of S5 on `lpl-timed` passes too now, which was not traced.

## Was there a step back in harsh weather?
After the first mends of the round, one run of 3,000 motes on harsh ground was worse than 0.4.0's in flicker, and one in fog. Both repeat exactly.
In the fog the two releases decide the same pages until it falls, and afterwards seal at about the same pace. So the same ground was played with other seeds, on the board's radio.

| | seed | 0.4.0 | 4a52130b |
| --- | --: | --: | --: |
| flicker: sealed within 90 minutes | 802 | 83.1% | 80.1% |
| | 803 | 86.1% | 87.6% |
| fog: readings of the backlog that were late | 802 | 480 | 872 |
| | 803 | 857 | 155 |
| | 804 | 0 | 432 |

The order changes with the seed, so these runs show no step back. They are too few to rule out a small one. Both weathers are mostly late, in both releases.
With the mends of this page, fog on seed 802 had one reading of the backlog late.

## A step back in harsh flicker
After the third mends, one run of `make weathers` fell from 87.0% sealed within 90 minutes to 79.4%, where 0.4.0 had 83.1%. To see whether that was chance, `benchmarks.weathers play --only flicker --grade harsh --no-decode` played two more seeds on 3,000 motes.

| seed | 7255b360 | after those mends and [that of S29](s29-a-busy-source-on-lossy-links.md) |
| --: | --: | --: |
| 1 | 91.0% | 84.7% |
| 2 | 85.2% | 80.8% |

Every pair fell, by 4 to 8 points. Seeds differ by as much, and three pairs prove little, but it is likely to be real. Release 0.4.0 was not played on these two.

The cause is not traced, since a run takes 16 to 20 minutes, and so nothing was undone. By reading, the first to try is 0b5f47c0: it hurries no turn while relays afford under half a page, and in flicker they afford little.
The next is 7847d5c4, by which an owner waits longer where links are poor.
