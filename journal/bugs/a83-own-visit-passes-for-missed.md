# A83: an archive takes its own unrecorded visit for a missed flight

**Who found it.** An independent test of [the mend of A69](a69-teams-in-the-air-at-once.md), which brought it. [Named visits](../visit-names.md) have mended it.

**How it showed.** `archive.sqlite` was copied without its log after a killed flight. The copy said `OLD ARCHIVE`, though no flight had followed. With two of six motes dead, roll calls were refused until those were retired.

**The cause.** The times sent in the last minute were only in the log, and a visit that the record lacks is taken for another team's. The same holds for one whose reply 0.4.0 lost in mid-flight.

**What was tried.** To move each time into the file at once began a new log at every visit. A folder that was copied in mid-flight then lost its whole record.
To excuse such visits again would bring back a false `complete`, which is worse.

**The test.** `tests/drone/test_teams_in_the_air_at_once.py`.
