# T43: one mistyped date picked the order of all

**Found by** an independent test of the clients.

**How it showed.** One 31/09/26 made a whole file year-first, and outvoted `--dates dmy`.

**Cause.** The order that fitted most dates won, though by one.

**Fix.** A day past its month's end rules nothing out. Other dates rule an order out only from three rows on, or if they are half of the file.

**Cost.** A file that shows its order in only one or two rows of many needs `--dates`.

**Tests.** `tests/inputs/test_drawn_files.py`.
