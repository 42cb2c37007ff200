# The round's checks that had been eased, judged again

| check | verdict | reason and evidence |
| --- | --- | --- |
| `check` attacked at most 160 groups | **Restored** | Promise 2 is of every reading. Now every page's coefficients meet every shape and the adversary. By the old comment's figure that takes half a second each at full size |
| `test_hints`: one report may be missing | **Restored** | It stood for [a real fault](bugs/s5-latecomers.md). All 64 are counted in each turn |
| `test_hints`: jumps of a clock, marked S5 once they broke | **Restored** | The same fault. All five cases pass unmarked |
| `test_hints`: a stale hint may start a wave | Stays | A rolled-back mote cannot know that its turn is past. Nobody else may join that wave, and the next turn must come at the calm run's time |
| `test_poor_links`: a small mesh at half loss, marked S1 once it broke | **Restored** | It had since passed by chance: 4 seeds of 12 were late. Now none is, and the case of 120 motes passes too |
| `lpl` after reboots, marked S5 once it broke | **Restored** | The round [repeated frames too soon](bugs/s5-latecomers.md#two-faults-of-links-that-this-brought-out). It passes unmarked, and so does `tsch` |
| `test_thin_monitor`: 59 to 63 holders | Stays, with a new demand | Promise 1 asks for 40 at the seal, which need not wait for the last vote. What 63 also showed is now asserted: in the end all hold every page |
| `test_necks`: 85% of fresh readings are invited | Stays | Twice the neck's room is waiting there, so the 86.6% that go are 1.7 times what a page can take |
| `test_necks`: a backlog may be invited at three times the room | Stays | One in 127 is the least chance that a forecast can give, and that is 3.15 times the room for a backlog of 400 times. Relays drop what they cannot afford, old readings first |
| `test_sleeping_mesh`: a fifth of the air time, for a quarter | Stays | It only shows that the fault made the mote search. The promised 72 s is asserted as before |
| `test_sleeping_mesh`: 90 minutes to merge | Stays | No promise times a link. `test_necks` holds the seals after a partition to promise 7 |
| `test_flying_as_planned`: half a second, for a second | Stays | It is a floor against empty visits. A shorter visit breaks nothing, and no mote may be missed |
| The cost of a second dead parent | **Tested again,** at a third of the budget | Each costs about 235 frames, in the four minutes until it is given up. The quarter was the tree round's ration of joins, and is no promise. Fewer tries would give up links that flicker |
| The model had lost its fifth mote and third roll call | **Restored** | `pages-five-motes` holds in 39,345,155 states, and `pages-three-roll-calls` in 34,849,581 |
| The monitor counts a voter that has just lost its codeword | Stays | No seal can know of a fault between a vote and the outcome. It is only for the page that seals, and only if an injected fault took the share |
