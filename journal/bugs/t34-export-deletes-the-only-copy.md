# T34, T42, T47: an export deleted the only copy of some profiles

**Found by** independent tests of the clients, and by the project's own list (K18).

**How it showed.** An export of a day was replaced from an archive that had been restored, and 24 profiles were gone. So it was if the export had lost its note, if damage was two flights old, or if `--borehole` named another mote than the damaged one (T42).
And Ctrl-C among the renames left a new `hours.csv` beside old series (T47).

**Cause.** A series is chosen by the sensor's time, and `readings.csv` by the mote's, so the second does not list all that the first holds. The guard therefore asked the note for the flights' take-offs, which say nothing of what they brought. Only the chosen motes were checked for damage.

**Mend.** Unless the archive has only grown, or the earlier export was of everything, each value of its series must be in the new ones, or in the archive's profiles. That needs no note. At first only the new ones counted, and an independent test showed a sound archive being refused after a merge.
A health report that has since lost or got its date is known by its counters. The whole archive is checked before any export into an earlier one.
Nothing is removed until all is drafted. Signals wait for the renames, and a kill leaves `INCOMPLETE.txt`.

**Options.** A list of the readings behind each series would be exact, but exports of 0.4.0 have none. To rename one folder would be atomic, but the folder may hold the user's own files.

**Tests.** `tests/exports/test_only_copies.py`.

**Cost.** With a site file, after a merge, the folder of one month's export is still refused for another month. An export of one borehole into an earlier export reads the whole archive.
