# A2: a flipped bit in the archive was exported as a sealed value

**Found by** independent tests of the clients and of their histories.

**How it showed.** One flipped bit exported −3.2 as −7.2, `sealed`, in a `complete` hour. No later flight mended it.

**Cause.** A reading was checked when it was decoded, and never again. `batches` said that its batch was rebuilt, so no flight asked for it.

**Mend.** Every row has a checksum, and triggers keep their sums by table, by hour of readings, and in all (`drone/archive_tables.py`). Each opening checks all of it. From a file that fails, the sound rows are read page by page, without SQLite (`archive_pages.py`), into a new archive (`archive_mending.py`). The sums show which hours lost rows. Those are judged by later flights alone, and the next flight fetches every batch again. It keeps the damaged file beside the new one.

The sources' MACs would not do as the check: readers have no key, and a MAC says nothing of a row that is gone. They do check an earlier format's readings, at the flight that upgrades it.

**Tests.** `tests/drone/test_damaged_archive.py`: one flipped bit, archives of earlier releases, and 2,100 flipped bits, zeroed pages and truncations, each through `export`, `load` and `watch`.

**Cost.** The archive's format is 3. With 100,000 readings the file is 21.4 MB and was 20.2, saving them takes 3.8 s of processor and took 2.4, and each opening takes 0.6 s and took a millisecond. That grows with the archive.
Damage to `flights`, `missing`, `open_rounds` or the head leaves every hour that the motes no longer hold `unconfirmed`, unless a backup is restored. An earlier format's payloads cannot be checked until a flight has upgraded it.
