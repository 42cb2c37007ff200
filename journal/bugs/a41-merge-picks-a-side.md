# A41: a merge picked one side, and sometimes the wrong one

**Found by** an independent test of the operator's tools, in five histories. A second such test added a corrected layout that was undone (A52), and an old backup that forked a recovered archive (A57).

| it showed as | cause | mend |
| --- | --- | --- |
| A backup replaced the newer roster of an archive that had lost its table of flights | Which record was newer was read off the flights' rows | The record lists the sorties that have saved it (`saves.py`). It is dropped only for one that has all those saves |
| Two teams ended one flight, and the roll call of the one that had saved less often went | A count cannot show a fork | The same. Each sortie draws a name |
| A lost flight was taken for the other team's flight of that number | Numbers were compared | It is known by its health reports, or by the take-off in its saves (`same_flights.py`) |
| A flipped bit in a backup of 0.2.0 replaced a true value | The merge did not pass its key to the reader, and the later input won | It does now. A value with no checksum never replaces one that has one, and the MAC decides between two that have |
| A team that had met the other's roster voided the verdicts of their common flights | Of two copies of a flight, the one that claimed less always counted | A backup's copy does not count, nor does that of a team whose only doubt the other explains |

**The same mistake elsewhere.** Each of these is mended too.
- A third team's roster passed as explained by another of its version. The record now keeps the digests of strange rosters.
- An archive that had lost its record kept covers which the other team's roll call had overtaken. What it had retired since was dropped.
- A reinstatement was undone. The record now counts each mote's retirements, and a reinstatement outranks those that it knew of.
- Whoever flew last gave the layout. Now the team that has mended it most often does, and the merge names what differs.
- A recovery explained an old archive only until the next change of key.
- One team's lost table of flights voided every verdict of the other's sound archive. If its record shows no further doubt, only its own covers are now voided.
- A team that had met the other's next key noted a missed visit that no merge could explain, so the next roll call withdrew that key. An independent test showed it. The note now names the key.
- `fly --out` took a copy from between two sorties for the newest archive.
- A newcomer's doubt of every mote outlasted the merge that explained it (A30). It goes if the other team was in the air for all the visits that it had missed, and a flash counts from its first meeting with either team.

**Options.** The times in the air, which the record already had, tell most forks apart, and stand in for the saves of 0.4.0. But they leave out a sortie whose clock was in doubt, and two teams can take off in one second.
A chain of digests needs no random names, but takes a copy from the middle of a sortie for a fork. A table of its own could be lost apart from the record. All three were judged by reading.

**Wrong guesses.** Reports alone do not identify a lost flight, since a later sortie replaces a report. And a take-off that was made up from the first report undated the flight's reports. The drawn seasons showed both.
The sweep of pages showed that a backup from between two sorties made no damage good.

**Tests.** `tests/drone/test_two_teams.py` has a history for each. `test_merged_histories.py` draws 40 seasons of three teams with the real verdicts. `test_each_page_and_kill.py` blanks each page in turn, and kills a merge and a mend at each step.
`test_archives_of_0_4_0.py` opens and merges real files of that release.

**Later finds,** by an independent test of the operator's tools.
- A merge took back a stolen mote's retirement, unsaid, by another branch's reinstatement of an earlier one. Each branch had counted its retirements from 0. Each retirement now has a random mark, only a record that has the mark can take it back, and the merge names such motes (`test_a_reinstatement_takes_back_no_retirement…`). One that 0.4.0 made has no mark, so there the naming is the only guard.
- A merge went on presuming retired motes silent that the other team's undated flight had heard, and an hour was then falsely `complete`. Such a visit is filed early, and so seemed to come before the retirement. A visit with no date, in a flight that the other team lacks, now counts as the later (`test_nor_is_one_that_the_others_undated_flight_has_heard`). So does one whose confirmed slow clock showed the time of a sortie that both teams have, which a sweep of such clocks found. A later test showed the same after visits that broke off, of which the record now keeps a list.
- A backup that turns up after a recovery retires a mote which the recovery named. That stays, and is said aloud: the backup may know of a theft that the operator forgot, and a recovery with that backup in hand would have kept the retirement too.

**Cost.** The archive's format is 9, with the same tables. The record grows by about 40 bytes a sortie. A merge with a lost flight, or with an archive from before checksums, reads all health reports once more.

**Limits.** A flight has one report of each mote, so where two teams end one flight, the later counts. Its cover is the lesser of the two.
Hours of which one team has lost readings are in doubt in the merged archive too. A backup that lacks the last flight gives back no cover of a lost row.
