# A68: of two boards in reach, the drone only ever visited the quicker

**Who found it.** An independent test saw a dismissed copy's readings take five flights to come home. It repeated once while the script of a later test was rerun.

**How it showed.** The copy kept asking for a visit, and its readings stayed on it.

**The cause.** Both boards answer an opening, and the drone went on with the first reply.

**The fix.** Where it expects two, the drone first asks which board it has. If that is the wrong one, it repeats the opening. A board answers no repeat once it has had a request, so only the other replies.
While a copy is awaited, an ordinary visit so goes to the mote's own board, and the second to the copy.

**The test.** `tests/device/test_boards_in_reach_together.py`.

**What it cost.** One more request in such visits, and sixteen tries of the opening if the wanted board is not there. The flight that first meets a copy may still leave its original to the next.
