# M4: two teams each met one clone

**Who found it.** It was on the list of suspects, and repeated with the real commands in one process.

**How it showed.** Two boards had one id and one life, and no addresses. Each team met one. After the merge, the readings of the one that was met no more were in no row of `missing.csv`.

**The cause.** A merge compared uptimes only where the two records had different lives.

**The fix.** With one life there are two boards if the later report is of a boot that was running at the earlier report, and that one is of another boot.
A wrong clock of the drone or the mote makes one boot look like two. So both visits must have dates, and neither may have found a jump or a gap of the clock. The first try lacked the check for dates, and made two boards of one in 8 of 20 cases.
The drawn histories of merges then caught another: a restart between a flight's report and its later sortie passed for a clone.

**The test.** `tests/device/test_clones_of_two_teams.py`. The fix costs nothing.

**What is left.** Clones that were switched on within two minutes of each other, and those that a wrong clock met.
