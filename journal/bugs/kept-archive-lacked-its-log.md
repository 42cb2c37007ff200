# The archive that was kept from before an upgrade lacked its log

**Found by** an independent test of [an earlier mend](drone-upgraded-before-its-motes.md), on real daemons.

**How it showed.** A flight of 0.2.0 had been killed. The new `fly` visited nobody, and advised renaming `archive.sqlite.before-upgrade-1` to `archive.sqlite`. That left 1 reading of 5. Also, with no room nothing was kept and nothing said, and a later `NO VISIT` did not name the kept file.

**Cause.** Only the file was kept, and the killed flight's readings were in SQLite's log. The advice then overwrote the upgraded archive, which had them.

**Mend.** What is kept is the file with its log laid over it, if SQLite finds that whole, and it gets its name only once it is written. The advice is to move the upgraded archive away first, and to keep both. Every flight that visits nobody gives it, until the archive has a flight that the kept file lacks. If nothing could be kept, the flight that upgraded says so in its place. A test of this mend found that nothing was kept if the killed flight was the first, so that all was in the log. That is kept too now.

**Tests.** `tests/device/test_drone_upgraded_first.py`.

**Cost.** With a log, the old file is copied and not linked, which takes its room at once.
