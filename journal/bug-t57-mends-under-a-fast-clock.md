# T57: a mend missed its rows if the mote's clock had been ahead

**Found by** an independent test of the clients.

**How it showed.** A flight set a clock back between a wrong file and its mend. `keep = "last"` then kept the wrong values, and `taken_until` withdrew nothing.
If `taken_until` was the mote's own time instead, it withdrew every sound row after the flight, for as long as the lead.

**Cause.** Both went by stamps alone.

**Fix.** `sites/turns.py` orders readings by their numbers where those are consecutive, and dates none after the landing of the flight that brought it home.

A clock that is set back passes a time twice, and the stamps of the two histories above can be the same. I found nothing in the archive that says by which clock a `taken_until` was read.
So the first passing counts only if rows went back in time within 15 minutes of it, as a file given `--again` does. Otherwise the later counts, which withdraws more and flags it.

**An independent test of this mend** found three more histories.

| history | now |
| --- | --- |
| The file went in 20 minutes after a `taken_until` by the mote's clock, and my mend withdrew it | No limit applies if the row before is itself stamped too late |
| The clock was put right by hand, with a restart | Stamps that are too late are from before a boot whose clock the visit found right |
| Power cuts reset the clock, long after a mend | A stamp in doubt counts as no earlier than the last visit that did not bring it |

**A wrong guess.** I first took numbers within 65,536 for one boot. Readings from before they were numbered would then have been shuffled.

**Cost, and what is left.** Every id is parsed, for the order. A fast clock that is put right by hand, with a restart, leaves no evidence if the next flight comes after its last stamp.
The live map's latest value still goes by its stamp.

**Tests.** `tests/sites/test_turns.py`.

**Undone in part, and still open.** A third test broke the rule of the two passings in three ways: it withdrew the mend of a short file, and a sound upload after mere drift, and it took two loggers' rows for a mend. None had happened before it.
So `taken_until` goes by stamps again, but for those in doubt, and only the order for `keep` stays as above. A sound mend needs the site file to name a reading's number, and not a time.
