# A logger's file that was cut within its last number gave the short value

**Found by** an independent test of the clients, as a lead.

**How it showed.** A file that ended in `-1`, cut from `-12.75`, was read as -1 °C.

**Cause.** The last line had all its cells, and nothing asked whether it had ended.

**Fix.** A file with no last line break is refused. At first it was taken if its last value had as many decimals as any other, but a logger whose decimals vary could then still lose the last of them.

**Cost.** A whole file that lacks its last line break is refused until it is given one.

**Tests.** `tests/exports/test_cut_logger_file.py`.
