# M5: a wiped mote helped a closed roster to seal

**Who found it.** The model, as the least that breaks the fourth assumption. An independent test then showed it on daemons, with one roll call.

**How it showed.** Two motes of five missed the roll call that took in a sixth. A third was wiped, and came up beside them. The three sealed a reading that a current quorum lacked, and its hour was `complete`.

**The cause.** The drone closes a roster once most of its members have told it of a later one. A wiped mote fell back to the deployment's roster, or took a neighbour's, and voted as if it had never held another.

**The fix.** Each state on flash has the version of the mote's roster. A boot that finds no state, or a gap after the last one or at the start of a full log, or a lower version than that names, puts the mote *in doubt*.
So does a state of format 2 with a loss that no visit has followed, [unless that was only a boot](m5-upgrade-after-a-power-cut.md). That is written in the version's place, and only the drone's admission ends it. Reports count the members in doubt, and a seal takes most of the roster besides them.
They still count as holders, and towards the quorum's inequality, so a few wipes cost nothing. [docs/seal.md](../../docs/seal.md#when-the-roster-changes) has the rule.

**The tests.** `tests/mote/test_lost_roster.py`. In [the model](../../model/README.md), `wipes` and `addition-and-wipes` hold without the fourth assumption, and two mutants of the rule fail.

**What it cost.** Format 3: up to three bytes in each report and each state. With half of the roster in doubt or silent, readings wait for a flight, and `frostline check` reports them as late: seeds 40 and 41 of `frostline torture --aimed` do so.
A mote that was left off a roster that is still open is admitted only at a visit after that has closed. A rollback leaves no trace, and stays within the assumption.

**Since 0.3.0.** Those searches are `pages-wipes` and `pages-wipes-and-two-roll-calls`.
