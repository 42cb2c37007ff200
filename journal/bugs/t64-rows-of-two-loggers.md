# T64: an old logger's rows pass for the new one's

**Found by** an independent test of the clients.

**How it showed.** A logger was pulled, and logged on in the camp for a day. Its file went in, and only then did the site file get the swap. Its 18 °C counted as the new logger's, and that day's mean was 8.25 for -1.5, with no flag.

**Cause.** A record names its borehole and depths, and not its logger. Only values of the very same second were rivals.

**Fix.** Where loggers with different labels share a mote and depths, records that are closer than one logger's jitter allows are all `conflict`s (`are_crowded` in `sites/series.py`). Their periods have no mean, and exports say how to withdraw the wrong ones.
Steps of two records are checked too, since loggers that are half an interval apart make no single step too short.

**What is left.** Where the other logger has no good rows, or just one stray row lies over half an interval from them, nothing is flagged. No reader can mend that: the same readings result if the new logger gave those rows.

**Options that were weighed, and not built.**
- To put the label into a payload's check would settle it for future rows, if the old logger had a label by then. But a renamed label would make its records `UNREAD`, and no stored record has one.
- To choose by the order of taking, or by the minute of the hour, is a guess. Files go in in any order.
- To deny a mean to any period with too many values leaves them in the series as good.

**An independent test of this mend** found that one quick day, 200 days before a swap, had become conflicts. A crowded spell now counts only if it reaches the swap, or if its times go back as they do where two files overlap.

**Cost.** If such a logger runs over a third faster than its `every` next to the swap, that spell has no values until `every` is mended. A sample that is added later costs its neighbours until it is discarded.

**Tests.** `tests/sites/test_whose_rows.py`.

**Since 0.5.0** [a record names its logger and its revision](../records-name-their-origin.md), which closes this for new records. The rules above remain only for older ones, in `sites/earlier.py`, with their tests in `tests/sites/test_earlier_rows.py`.
