# M21: pending readings passed for spread among motes that could not decode them

**Who found it.** Independent tests of the round and of the store, on real daemons. The last three histories came from reading the mends, and from a drawn history.

**How it showed.** Nothing could seal, a source was joined to a quorum for hours and then died, and a flight over that quorum lacked its readings.

| history | cause | fix, in `mote/store/spreading.py` |
| --- | --- | --- |
| Three groups stored 12 readings one after another. Then what was left of all three was in reach, and none came home | A span united the holders of different pages, whose shares do not add up | It keeps each page's company apart, and one of them must do for the quorum by itself |
| A block was unreadable while the readings around it were spread (M35) | The span of its neighbours covered it too | A stretch that the flash will not give is cut out, and keeps the companies that it had |
| A sector read wrong, with no error, and 7 of 40 stayed behind. A test of that mend found it | Only reads that failed were looked for | Any stretch that gives no entry is cut out |
| Newcomers left three times just as readings went again for them. The next ones stayed | The source then rested for 16 or 64 rounds, whoever came | Newcomers that stay for four rounds end any rest |
| Among 100 motes, eight holders made way for eight others | The sample had every third id, and none of theirs | It has every id if a quorum is 28 or less, and otherwise about 14 of a quorum. If they are more than its bits, each flips one, so that a change still shows |
| Three motes joined after twelve hours, and 283 of 346 came home | Each page was as full as a piece allows, while the motes used a fifth of their frames | A turn that cannot seal, and leaves over a page, is followed twice as soon |

The long rests are for a mote that is present and cannot store. So they still hold after a try in vain, until a round with no page shows the newcomers gone, or a page shows that they can store.

**What to do when the companies do not fit.** No table of fixed size can hold every history.

| option | what came of it |
| --- | --- |
| A quorum's page replaces the holders before it | Pairs that take turns are sent it at every turn: 46, 45 and 18 copies in 90 rounds, where the test allows 5, 3 and 3 |
| Keep four apart, and unite them at the fifth (35364da3) | No group is sent it twice, but five groups lose the readings as three did |
| **Keep four, and forget the oldest** | Nothing is lost, however many there are. Five or more quorums that only take turns are sent it at each turn, from the spare room |

So the cap now bounds only thrift. A boot keeps one company of each span, in the register's old layout. Holders that an earlier release has united there stay so, until their readings go again.

**The tests.** `tests/store/test_turns.py`. It has groups of every size, and 20 drawn histories of comings, goings and boots. After each stay of a quorum, one page of every reading must do for it.

**A wrong guess.** An unreadable stretch was taken to read as a loss. A bad sector within a block reads as struck out, and 7 of 120 readings stayed behind.

**What it costs.** 462 bytes of packed RAM, and those copies. A source reads its pending readings once more in each round that cannot seal. Where ids share bits, a death looks like a newcomer, and may cost a copy.

## What is left
- [Holders that never stay for two rounds, and a flash with nothing to spare](../spreading-again.md#what-no-mend-can-reach).
- A source may send 4,500 frames in three hours, so no mend can repeat every backlog in that time. That is a test that is expected to fail.
- Of more than four damaged stretches, only four are cut out. With stripes there is no sample.
- A sample can miss. With a quorum of over 28 it always misses newcomers whose ids all lie between its own. Of 2,000 drawn replacements of a quorum, with a page that spares a third of one, so many went unseen:

| motes | quorum | before | now |
| --: | --: | --: | --: |
| 100 | 8 | 3.1 to 3.3% | none |
| 200 | 12 | 6.3% | up to 0.15% |
| 1,000 | 50 | 8.0 to 8.3% | 0.2 to 0.4% |
| 3,000 | 920 | none | none |
