# A74: one bad sector took all of an archive of 0.2.0

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** With its first 512 bytes zeroed, every command refused the file.

**The cause.** Only its header showed that it has no checksums.

**The fix.** A reading's row with none shows that too. The readings and the survey's row are taken from the pages, and the survey's key checks each reading.

**The test.** `tests/drone/test_merged_doubts.py`.

**What it cost.** Such an archive keeps no verdict, since SQLite cannot find its flights.
