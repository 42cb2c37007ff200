# Six guards that no test held

## The problem
Six checks in `mote/round/` were broken, one at a time, on commit 5b7ad6f. Each time the quick tests and 140 cases aimed at safety still passed.
So a rewrite of the round could have dropped any of them unnoticed. Each had to get a test, or go if another check did its work.

## The options
| way | verdict |
| --- | --- |
| more torture seeds | no. The histories are too narrow to draw: one needs two motes to draw the same 20-bit nonce, and another a count that is exactly one short |
| call each guard's function, and assert what it returns | no. That repeats the code, shows no harm, and goes when the function does |
| play one real mote the frames of the history, and judge the frames and notices that it gives | chosen. All of them together take under a second |

## What each test catches
Each change was made alone, and `tests/mote/test_false_seals.py` and the quick tests of `tests/mote/test_graft.py` were run. With no change, all 34 pass.

| guard | the change | the history | what then happened |
| --- | --- | --- | --- |
| `Root.decision` | a batch seals on one vote fewer | The root is a source. Just enough motes report, and one does not vote | The sensor was told `sealed` in all three surveys: with 39 other holders, with 32 of a roster of 64, and with a whole quorum of 3 holding nothing |
| `Adopter._adopt_with_indices` | an orphan may overlap a living child | Two orphans whose indices overlap both ask to be adopted before either votes | 8 motes were counted as 16, or as 10 where one range lay inside the other. 18 were counted as 19 |
| `Collector.collect` | the readings' checksum is ignored | A child is wiped and joins again. A fragment of its earlier boot is replayed, and its new one is lost | The relay forwarded the old reading, and told the child that the new one had sealed |
| `Round._on_decision` | a decision is believed from any mote | A mote in another branch has drawn the same join nonce. Its reading seals, and this mote's does not | The sensor was told `sealed` |
| `Disseminating.on_vote` | a vote's nonce is ignored | A child reports, reboots, and joins another parent. Both parents hear its vote | The first parent counted it too |
| `Tree.adopt` | a child's second boot is adopted too, under its new nonce or as a new child | The first boot's reading has been collected. The second boot's report comes, and its fragments do not | The second boot was told that its reading had sealed, though only the first's had been forwarded |
| `Tree.adopt` | it returns true for a second boot, and keeps the first one's nonce | The same | The second boot was not refused. No false seal follows, since the acknowledgement names the old nonce, so the mote only wastes its tries |

No guard went: without each, one of these histories counts a mote twice or tells of a seal that is false.
The root's test also fails if a seal takes one vote *more* than it should.

## A wrong guess
The first form of the root's test passed with the guard broken. The child's short vote came before the root had stored its own codeword.
A mote that has lost too many votes ends the round at once (`Disseminating.is_ready_to_vote`), so the count was two short. The child now votes after the root has sent a codeword.
