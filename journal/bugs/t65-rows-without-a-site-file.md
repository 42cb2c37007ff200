# T65: rows without `--site` joined no borehole

**Found by** an independent test of the clients.

**How it showed.** In a survey from `survey new --site`, a file without `--site` was taken. The export said `NO DATA` and `UNREAD`, and advised to undo an edit that nobody had made.

**Cause.** Such a survey has no depths, so the rows were packed for their file's headings. The site's reader tried only the survey's depths.

**Fix.** It tries each deployment's too (`Site.probes`). A row joins only if just one deployment has its mote, its time and all its columns.

**Limit.** A file with only some of a deployment's depths stays `UNREAD`, and the message now says to submit it with `--site`. To try every subset of 18 depths would let one foreign payload in 16,000 pass the check.
My first mend also joined rows to a deployment with `unit = "F"`, where they may have been taken as °C. Those stay `UNREAD` too.
An independent test of the mend showed the same for `zone` and `columns`, where it spoilt a series that had been right. Now no such row joins a deployment that says how to read its files.

**Cost.** Rows that went in with a wrong option and no `--site` now count, as in any other survey, until they are withdrawn.

**Tests.** `tests/sites/test_whose_rows.py`.

**The same test** found that a row of only `NAN` stayed `UNREAD` on a mote that also served a mast, since no depths fit a sensor too. Only boreholes are now tried. If the mote serves two strings at once, nothing says whose that row is, and it stays `UNREAD`.

**Since 0.5.0** [a record names its logger and its revision](../records-name-their-origin.md), which closes this for new records. The rules above remain only for older ones, in `sites/earlier.py`, with their tests in `tests/sites/test_earlier_rows.py`.
