# Tests replaced when a loss on a shared mote came to count for each logger

No limit, timing, workload or seed of another test was changed.

| test | change | reason |
| --- | --- | --- |
| `sites/test_proven_losses`: a loss that one logger's slots explain is not charged to another | It is replaced by "a loss on a shared mote costs both loggers their mean until both files go in again". That draws the same history, and the one that looks like it | The old test asserted the guess, which is false where the other logger lost a whole event. The new one still asserts the exact count of empty slots, and exactly which hours have no mean |
