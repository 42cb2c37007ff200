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

**Narrowed by asking.** Both failed mends guessed which passing was meant, and the archive cannot know. The user does, so a correction may now say when it was `written`, by the true time.
`sides_of` in `sites/turns.py` goes by the order of the records, which their numbers and the flights give:

| a record is | with no `written` | with it |
| --- | --- | --- |
| stamped after `taken_until`, but was home before that | withdrawn, and counted in a message | corrected if it was home before `written` |
| stamped before, but taken after one that is stamped after | likewise | spared, if it follows a spared one and is stamped after `written` |

So the first record that is surely after the mend ends the correction, however often the clock was ahead. A reading's number in the site file would have been harder to find, and says nothing across a restart.

**Cost.** A key in the site file. Without it, a sound mend by a fast clock is withheld until the key is added; nothing is erased. The test of a mend by the mote's own time now gives `written`, and a new one shows what happens without.

**Still open.** If the true time is given while the clock is still ahead, nothing says whether the clock jumped before the mend or after it. To withhold those rows would punish every sound mend before a jump, so they stay, and exports name the lead and the time to give. `keep` after a clock was put right by hand is as before.

**A slow clock.** A later test of the clients followed the command's advice to mend `taken_until`, and gave the time of a mote that was five hours behind. The next flight corrected the stamps, so no wrong row was withdrawn.
The advice was wrong, and is now to keep the true time and fly first. If the slow time is given all the same, exports name the lag. To go by the old stamps would let any later power cut withdraw sound rows.

**Since 0.5.0** [a record names its logger and its revision](../records-name-their-origin.md), which closes this for new records. The rules above remain only for older ones, in `sites/earlier.py`, with their tests in `tests/sites/test_earlier_rows.py`.
