# A114: an old hole turned a lasting verdict undecodable

**Found by** an independent test of flights, backups and merges on real daemons. It is open.

**How it showed.** Damage destroyed one pending reading of a cut-off mote. A flight four hours later named the hole, and called its hour `complete`. The mote's other readings of that hour, which the archive had, sealed afterwards.
A flight then met two of the twelve motes, and could not decode that batch. The hour turned `undecodable`, though it lacked no reading that had ever sealed.

**Cause.** `Record.judged` takes any hole in the hours that an undecoded batch spans for a reading of that batch. It does so even if a visit to the source had found the hole before the batch was made.

**Test.** `test_a_lasting_verdict_outlasts_an_undecoded_batch_that_spans_its_hour` in `tests/known/test_archives_that_missed_something.py`.
