# A140 to A142: a flight ends the holders' news, and its debt is not kept

**Found by** an independent test of [the fix for A131](a131-a-killed-flight-ends-the-news.md), on real daemons.

**How it showed.** Eleven of 21 motes were cut off, and one of them erased 920 held readings. A flight emptied three of the eleven, which are too few to decode those pages. The three rejoined, and sealing went on. A flight over the other ten then exited with 0, named no mote, and moved the deadline about ten hours past the time for which the shares are kept.

The test saw no final loss, since at its light load the holders had yet to need the room.

**Cause.** A mote's news ends when a drone has fetched its shares, so from then on only the drone knows of the held pages. `HeldPages` forgot them in three ways.

- **A140:** The drone's clock was a day slow. The flight landed undated, but dated its debt by that clock. The next flight, with a right clock, dropped the debt as over a window old.
- **A141:** A sortie was killed, and flown again. The flight keeps its number, so it does not count as one that follows a killed flight, and it recalls only the motes of sorties that landed.
- **A142:** The flight was killed, and its archive was merged with that of a team which flew later. The last flight is then one that landed, so the killed one is not looked at.

**Fix.** Every flight now owes the recent pages of which the archive has undecoded shares, though no mote that it met lists them. Before, only a flight straight after a killed one did. The cost is that such shares can call for a wider flight.

**Tests.** `tests/drone/test_lasting_debts.py`.
