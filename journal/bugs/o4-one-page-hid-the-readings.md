# O4: one bad page hid most of the office's readings

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** One zeroed page with 30 readings took nearly all readings out of the export. Merging failed in both directions.

**Cause.** Each mote's query gave up at the first bad page, and all motes share each page. Nothing read the file page by page, as the archive does since [A2](a2-damaged-archive.md).

**Fix.** A reader that meets damage goes on with a copy that is rebuilt from the pages, and a writer puts that copy in the file's place. A lost reading keeps its row, with the id that the index gives it. So it is reported until a backup, a gateway or a flight brings it, and no merge hides the loss, as one did in [A75](a75-merge-hid-damage.md). The table `extent` shows a file that was cut short ([A82](a82-cut-archive-hides-flights.md)). A reader also compares the index with the table, since one flipped bit there hid a sound row.

**Cost.** Each reader makes one pass over the table. A damaged file is rebuilt for each reader until it is repaired. If both a row and its entry in the index are lost, only a backup of that same file ends the report.

**Tests.** `tests/office/test_file.py` zeroes each page in turn, flips bits and cuts the file.
