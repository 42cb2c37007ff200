# M21: a pending reading is not spread again when others take its holders' place

[The later mend](../spreading-again.md) replaced this one.

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** While nothing could seal, a mote spread 30 readings to two others, which died. Four more then shared its rounds for ten hours. It died too, and none of the 30 came home.

**The cause.** A source knew only how many motes a round had, and not which. Five are not a quorum more than three.

**The fix.** It notes which neighbours it heard when its oldest readings were spread. If it shares a round and has heard none of those for two hours, its readings all go again (`mote/spreading.py`).
That happens once in a window at most, and only if its own flash could take every unsealed round once more.

**Why the rest is open.** A source still cannot tell that its holders are being replaced while it hears one old neighbour. Nor can it know that a link will be up for the next round, so one that is only ever up for [a few](a-missed-turn-was-the-last.md) may carry nothing.
Both could be met only by sending on less evidence, and every copy takes flash from the readings of motes that are already dead. That was tried on a desk, with k = 28, a landslide at hour 72, and a flight 44 hours later:

| each reading goes again unasked | readings sent for each that was taken | of a dead mote's 62, came home |
| --- | --: | --: |
| never, as it is | 1 | 62 |
| once, after six hours | 1.8 | 26 |
| twice, after six and twelve | 2.6 | 5 |

So that loses more than it saves, and with no death but the source's. [Sending on each growth of a round](spreading-again-flooded-the-flash.md) lost all 30 of 30.
A decision that named the round's motes would show a replacement, but takes up to 375 bytes at 3,000 motes and a new format, and would not make the room. It was not built.

For the same reason a boot, which forgets what was spread, [holds older readings back](each-boot-spread-all-pending-readings-again.md) while the flash has little room.

**The tests.** `test_a_reading_goes_again_when_others_have_taken_the_place_of_its_holders` in `tests/mote/test_aged_store.py`, and `test_a_reading_crosses_a_link_…` in `tests/store/test_spreading.py`. The last case of each is expected to fail.
The last two tests of the second file hold the copies to their bounds.

**What it cost.** Up to 120 bytes of RAM, and one more copy of the readings of a source whose neighbours have all changed.
