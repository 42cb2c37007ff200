# A123: a restored backup loses every verdict

**Who found it.** An independent test of the fixes to flights and deadlines.

**How it showed.** A lost flight had met one mote that the backup never had. The backup then flew over all motes, and was told that its verdicts stand. Every hour was `unconfirmed` from then on.

**The cause.** Since the fix of [A105](a105-a-visit-hides-a-roll-call.md), the doubt begins at the last visit of this archive to that mote, which is hour 0 if there was none. `SurveyState._may_have_sealed_without` counts only motes that were first met before that time, so none counts.

**The fix.** The archive keeps two times: the start of the doubt, and the missed visit that a mote remembers. A mote that was first met before that visit counts, unless its flash is known to have been replaced since the doubt began. Verdicts from before that visit are given up for good only after such a replacement.

**What it cost.** As in release 0.6.0, a roll call that no mote remembers goes unseen if its motes were wiped before this archive first met them.

**The test.** `tests/drone/test_a_mote_that_a_lost_flight_met.py`.
