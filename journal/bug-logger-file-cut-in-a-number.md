# A logger's file that was cut within its last number gave the short value

**Found by** an independent test of the clients, as a lead.

**How it showed.** A file that ended in `-1`, cut from `-12.75`, was read as -1 °C.

**Cause.** The last line had all its cells, and nothing asked whether it had ended.

**Fix.** With no last line break, a file is taken only if its last value has decimals, and as many as any other.

**Cost.** A whole file may be refused until it is given a line break. A logger whose decimals vary can still lose the last of them unseen, if no other value in the file has more.

**Tests.** `tests/exports/test_cut_logger_file.py`.
