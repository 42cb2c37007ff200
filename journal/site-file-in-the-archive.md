# The archive keeps the site file

**The problem.** A record holds only a digest of its borehole's name and depths. The manual warned that no record could be read without the site file, so one lost text file lost a whole archive.

**When does a version reach the archive?** Rows are packed on a mote's board, and the archive is on the drone's computer. These were weighed, and the last two were built.

| option | verdict |
| --- | --- |
| `submit` sends each description through the vault, as readings | It alone covers an edit that exists only on a board. But a string of 200 depths needs a dozen readings for each revision, they can be lost like any other, and corrections would still need the file. |
| the daemon keeps the file, and the drone fetches it | It needs room in a fixed flash, and a new kind of request. |
| `export` and `load` write to the archive | Readers must work on a backup, and during a flight. |
| **each flight stores the survey's file before take-off** | No record comes home before the version that reads it, if the boards have copies of the survey's file. |
| **other commands leave a copy in `site-versions`** | Corrections are mostly written after a flight, and would otherwise be in no archive for a month. The next flight stores the copies. |

So an edit that is made on a board and never brought home is not kept. Its rows are in the archive, the export names them, and they are read once the edit is made again.

I first meant to put the copies in the user's state folder, by the survey's name and start. A rehearsal and the real survey can share both, and would have swapped site files.

**Which is the newest?** [Each version now names its parents](bugs/t79-stale-site-files.md), since the rule of release 0.6.0 lost edits. By that rule a version has its file's time of modification, but always later than the version before it, so a restored file or a clock that was set back still counts as the newest. A merge pools the rows, in any order. Between two teams only their clocks decide, so a command that falls back on a kept version names its date.

**The format.** The table makes format 10. Archives of formats 8 and 9 are still read in place, with an empty temporary table, and a flight adds the real one without rebuilding anything. Damage to the table costs only the versions that it hits. A backup or the next flight gives them back.

**Tests.** `tests/sites/test_kept_versions.py`.
