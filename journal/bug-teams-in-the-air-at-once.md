# A flight at the same time as the archive's own was never missed

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** One team called a roll while the other was in the air. A mote later told the second team of that visit, but there was no `OLD ARCHIVE`, and an hour was falsely `complete`. A merge dropped a third team's doubt in the same way.

**The cause.** Any visit within one of the record's sorties passed for its own, though that sortie had never met the mote.

**The fix.** The record notes for each mote the latest time that it was about to send, and for each sortie until when those notes are whole. A later visit within that span is another team's.
It also keeps which mote told of a missed visit, so a merge asks the same of each archive. To save each note before its request would have cost a write of the whole record at every visit. They go with the next save instead.
A visit up to 20 s after the record's own passed too. That allowance is now only for an earlier release's.

**Faults of that fix.** An independent test of the drone found two more ways. A flight that met all motes excused every visit up to its landing, though each mote had spoken only as of its own visit. And a kill left open all the time since the last visit but one. The span now moves at each opening.

**The test.** `tests/drone/test_teams_in_the_air_at_once.py`.

**What it cost.** The record has one more number for each mote and each sortie.

**What is left.** The old rule still holds for sorties of an earlier release, from the last visit of one that was killed until a minute after that, and for a mote that a fast clock has sent a later time.
