# S49: a burst on lossy links sealed slowly

**How it showed.** Among 64 motes with twelve neighbours each, on links that lose 15%, 225 of 450 readings were still pending after an hour.

**The cause.** The flood's calls collide in so dense a mesh. A seventh of them went unheard, and answered calls took 1.6 tries, so the leader took the weather for fog.
It cut its page to a third, did not hurry the next turn, and that turn's relays reckoned with fog too.

**The fix.** A leader that finds the fog gone no longer keeps to the small page that its relays had reckoned with, and detours are [scouted](../scouts.md). The two were measured only together.

| seeds 1 to 12 | readings sealed within the hour, of 450 |
| --- | --- |
| before | all on eight seeds, and 225, 319, 339 and 443 on the others |
| after | all on ten seeds, and 307 and 444 on the others |

**What is left.** Collisions can still look like fog for one turn. That delays such a burst by a turn, and the gain in the table is little more than chance would give. The runs end too soon to show whether those readings would seal within 90 minutes.

**The test.** The lossy run of `test_a_full_page_and_all_that_is_sent_of_it_fit_in_what_the_other_tables_leave` in `tests/mote/test_buffers.py` again asks for all 450.
