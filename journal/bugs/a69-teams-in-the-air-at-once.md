# A69: a flight at the same time as the archive's own was never missed

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** One team called a roll while the other was in the air. A mote later told the second team of that visit, but there was no `OLD ARCHIVE`, and an hour was falsely `complete`. A merge dropped a third team's doubt in the same way.

**The cause.** Any visit within one of the record's sorties passed for its own, though that sortie had never met the mote.

**The first fix.** The record notes for each mote the latest time that it was about to send, and for each sortie until when those notes are whole. A later visit within that span is another team's.
It also keeps which mote told of a missed visit, so a merge asks the same of each archive. To save each note before its request would have cost a write of the whole record at every visit. They go with the next save instead.
A visit up to 20 s after the record's own passed too. That allowance is now only for an earlier release's.

**Faults of that fix.** An independent test of the drone found two more ways. A flight that met all motes excused every visit up to its landing, though each mote had spoken only as of its own visit. And a kill left open all the time since the last visit but one. The span now moves at each opening.

That still left the old rule for sorties of an earlier release, for the minute after a kill, and for a mote that a fast clock had sent a later time.

**The second fix.** Each time is on disk before it is sent, so a kill leaves no span open. The record keeps the exact times of the last sortie that sent a mote any, and a bit for each sortie and mote. Neither depends on the order of two clocks.
A sortie of an earlier release excuses nothing after the mote's last recorded setting, but within a minute of its end. Without that minute a killed flight with 0.4.0 passed for a missed one, as an independent test of the fix found.

Two other ways were weighed, and not built. To keep every time ever sent would add a number for each visit of the survey to every save.
A mote could keep the name of the sortie that set it, which alone would remove what is left. That changes its settings, a reply and the rules of a merge, and was too much to test before the release.

**The test.** `tests/drone/test_teams_in_the_air_at_once.py`. Eight of its cases fail without the second fix.

**What it cost.** A real flight saves its record at every visit, as only the first flight did. These are for a made-up record of 200 sorties, over 15 saves on an overloaded machine:

| motes | record | processor time, mean | wall time, median |
| --- | --- | --- | --- |
| 100 | 23 KB | 1.5 ms | 28 ms |
| 1,000 | 156 KB | 8 ms | 47 ms |
| 3,000 | 463 KB | 19 ms | 64 ms |
| 30,000 | 4.7 MB | 220 ms | 611 ms |

At first each such save also began SQLite's log anew, as other saves of the record do. A folder that was copied file by file in mid-flight then lost its record, as `tests/device/test_backups.py` showed. These saves now stay in the log.

A visit that 0.4.0 made and did not record, because it lost the reply, now passes for a missed flight. So does one whose fast time a later flight with 0.4.0 struck from the record. And so does the rest of a sortie for a copy made in the middle of it. A flight over all motes ends the doubt of the verdicts ([A83](a83-own-visit-passes-for-missed.md)).

**What 0.5.0 left.** A mote knew its last visit only by the second. Another team's passed for the record's own if it told the very same second, or one within 20 s of a visit by 0.4.0 or a minute of the end of its sortie.
If its clock was so slow that the time fell within an earlier sortie over that mote, the mote passed for one that was rolled back. [Visits now have names](../visit-names.md), and all the rules above are gone.
