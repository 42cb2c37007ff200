# O24: a missing `--ca-file` stopped the office

**Found by** an independent test of gateways, the office and their clients, on real daemons.

**How it showed.** The file was removed while the office ran, and the next alarm ended the office.

**Cause.** requests raises a plain `OSError` for that, which nothing caught.

**Fix.** It counts as an outage of that destination, so the messages wait.

**Cost.** None. The office still refuses to start without the file.

**Tests.** `tests/office/test_queues.py`.
