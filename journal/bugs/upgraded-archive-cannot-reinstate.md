# A roster that an earlier release had closed never opened again

**Found by** an independent test of upgrades, on real daemons.

**How it showed.** Most of a roster was retired by mistake, and a mote added. After an upgrade and `--reinstate`, the added mote went on counting while the others sealed under their old roster. An hour was `complete` without their reading.

**Cause.** An earlier record does not keep the rosters that closed only on the operator's word.

**Mend.** The first flight with such a record gives it one that stands for them all, as a recovery does, but closed. It opens once over half a quorum are reinstated, speaking or written off. [A later mend](upgrade-takes-unseen-members-to-have-moved.md) counts more strictly.

**Test.** `test_a_roster_that_an_earlier_release_closed_opens_again_at_a_reinstatement`, in `tests/device/test_lost_records.py`.

**Cost.** If it opens, no mote counts until it has closed again, and for a window after.
