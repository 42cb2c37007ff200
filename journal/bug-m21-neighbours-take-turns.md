# M21: pending readings passed for spread among motes that could not decode them

**Who found it.** Independent tests of the round and of the store, on real daemons. The third history came from reading the mend of the first.

**How it showed.** Nothing could seal, a source was joined to a quorum for hours and then died, and a flight over that quorum lacked its readings.

| history | cause | fix, in `mote/store/spreading.py` |
| --- | --- | --- |
| Three groups stored 12 readings one after another. Then what was left of all three was in reach, and none came home | A span united the holders of different pages, whose shares do not add up | It keeps each page's company apart, and one of them must do for the quorum by itself |
| A block was unreadable while the readings around it were spread (M35) | The span of its neighbours covered it too | A stretch that the flash will not give is cut out, and keeps the companies that it had |
| Newcomers left three times just as readings went again for them. The next ones stayed | The source then rested for 16 or 64 rounds, whoever came | Newcomers that stay for four rounds end any rest |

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

**What it costs.** 462 bytes of packed RAM, and those copies. Once its flash has failed, a source reads its pending readings once more in each round that cannot seal. Of more than four unreadable stretches, only the newest four are cut out.
