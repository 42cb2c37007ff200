# An archive that does not slow with age

Every command copied the whole archive and checked every row, two or three times. With a year at k = 800, which is 7,008,000 readings and 2,190,000 health reports, `health` took 228 s.
Accounts were worked out from every reading, and verdicts were quadratic in the flights.

## The engine
The first idea was one closed Parquet file for each flight. `python -m benchmarks.archive_engines` put that year's readings into each engine. Times are of one core, until the values are Python's objects.

| | bytes a reading | one borehole | everything |
| --- | --: | --: | --: |
| Parquet with zstd, a file a flight | 38 | 1.18 s | 8.2 s |
| DuckDB, in the order of flights | 51 | 0.36 s | 4.6 s |
| SQLite's rows, unchecked | 161 | 0.015 s | 14.9 s |
| **Blocks of one source each, in SQLite** | 77, with reports, parities and index | 0.010 s | 15.7 s |

Blocks lose on size and on reading everything. They were chosen for three reasons.

- The guide says to back up by copying `archive.sqlite`. With files beside it, that copy would have had no readings, and nobody would have known before a restore.
- A flight brings three readings of a mote, so in the order of flights one borehole touches every file. That cost grows with the survey.
- A flight commits each request's reply, which Parquet cannot do. SQLite would have stayed as well.

## The parts
- **Sums by source.** The head's sum is of parts' sums, so one part can be checked against it alone. A reader that meets damage goes on with a mended copy, and so must check its readings before it asks for verdicts.
- **Loose rows, then blocks.** Only sealed readings are closed, so no block ever changes. First blocks differ in length, or all motes would close theirs in one flight.
- **Parities.** A block spans two weeks, so a lost page would have cost 80 hours their verdicts, where it had cost one or two. Now one lost block in 17 costs nothing. A small survey closes few blocks at once, and so keeps each twice. A checksum on each reading would have saved only the flipped bit.
- **Summaries.** An account rests on the ends of uneventful stretches. The summary keeps just those readings and reports, and the same rules run on them. Tests compare them with all rows, over 1,200 random histories. To store the accounts themselves would have needed a second, incremental form of each rule.
- **No copy for a reader.** A lock tells it that the file stands still. A flight that finds a reader copies the file and goes on, in about a second for a year. To leave its writes in the log instead would have made a copy of the file silently old.

The parts were built together, and their gains were not measured one by one, but for the page. To unpack only the latest of the loose readings took its first answer from 8.6 s to 5.0 s, though the second run also had its bytecode cached.

## What it gives
`python benchmarks/long_survey.py`, once each, on a busy machine. The column of 0.3.0 is of the same hour and machine, over a like year that it had written. The others were written as a merge writes one, but for their last two flights. Ten years have 7,300 flights, and before their last three weeks only every hundredth mote takes readings.

| | 0.3.0, a year | a year | two days | ten years | aim |
| --- | --: | --: | --: | --: | --: |
| `fly`, until it listens | 224 s | 3.3 s | 1.8 s | 3.7 s | 2 s |
| `health` | 228 s | 1.6 s | 1.7 s | 1.8 s | 3 s |
| one borehole by `load` | 215 s | 1.8 s | 1.6 s | 3.8 s | 3 s |
| a mote's page | 135 s | 0.7 s | 0.1 s | 7.4 s | 3 s |
| `watch`, until its first page | 512 s | 5.0 s | 3.6 s | 10.2 s | 5 s |
| `load` of everything | 450 s, 7.4 GB | 38 s, 2.3 GB | 2.4 s | | 25 s, 4 GB |
| `export` | 725 s | 101 s, 0.44 GB | 6.1 s | | 40 s, 1 GB |
| `export` again, with nothing new | | 6.7 s, 0.08 GB | 2.2 s | | 40 s, 1 GB |
| bytes a reading | 239 | 77 | 303 | | 100 |

That year of 0.3.0 was taken over and checked in 350 s and 183 MB. Its export then had the same bytes as 0.3.0's own in every file of that, but for the new columns of `hours.csv`.

Ten days' archive was also timed on an idle machine, a1ef43ab and 77ef08a3 in turn, three times each. These are the least and the most seconds.

| | 0.3.0 | now |
| --- | --: | --: |
| `health` | 4.2 to 5.4 | 1.6 to 1.8 |
| one borehole | 4.6 to 5.3 | 1.2 to 1.8 |
| `export` | 15.0 to 19.4, in 44 MB | 6.7 to 9.2, in 238 MB |
| `export` again | 16.9 to 22.0 | 2.7 to 3.7 |

[The next page](archive-speed.md) takes up the aims that this missed.
