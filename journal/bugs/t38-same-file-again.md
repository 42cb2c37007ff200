# T38: giving a file again took the square of its rows

**Found by** an independent test under stress.

**How it showed.** Asking after 10,000 pending rows kept a daemon busy for ten minutes.

**Cause.** For each it read its pending readings from the first on.

**Fix.** The command asks in the order in which it offered, and the mote goes on from its last hit. The asking stops at `--timeout`, or after 30 s if that is later.

**Cost.** One number in the mote's RAM.

**Tests.** Time is not tested in CI. The test that found it, which compares 400 rows with 4,000, was run again and passed.

**An independent test of this mend** found that two commands at once defeat the one position: 34 s of the daemon's processor for 4,000 rows, and not done. An id that the flash lacks, as after a wipe, also cost three whole searches.
More positions would only have moved the limit. So the daemon now keeps an index from each id on its flash to its positions (`device/own_index.py`), which costs the mote's own tables nothing.
It says only where to look, and the entry is then read. It reads on from its last end if that finds just the readings accepted since, and else begins anew. While the flash fails, the mote's own search answers as before.
`tests/device/test_own_index.py` counts the reads for three orders of asking, and holds the index to the mote's own search while readings seal, move and expire.
An independent test then found that one bad sector made it begin anew at every question. It now reads block by block, salvages what a bad one gives, and reads only the bad ones again when an id is not found.
