# Making the archive's commands quick

[Blocks](archive-blocks.md) left `fly`, `load` and `export` short of their aims with a year, and the page with ten. Profiles by py-spy showed three causes: blocks read two or three times, an object for each value, and an object for each hour.

All times are of a machine with 30 to 40 runnable processes on its 32 cores, where one command varies by a third. Bytecode is cached, as after an installation. That alone is 0.4 to 1 s of the earlier page's figures.

## What each change gained
With a year at k = 800, unless a row says otherwise. Most are differences between two profiles.

| change | gain |
| --- | --- |
| One pass over the motes. Lines of `readings.csv` wait on disk by stretch of time, and are then sorted | export 99 to 63 s |
| Cells looked up in small tables, as arrays of bytes | export 63 to 50 s |
| isal inflates the blocks. zlib-ng took 3.9 s | 6.1 to 3.1 s a pass |
| Payloads' CRCs by a table for each place, since a CRC is linear | 2.0 to 0.9 s |
| `readings.csv` is sorted by a thread while `health.csv` is written | about 4 s, given a second core |
| An export copies each file's *head* from the earlier one, if a digest of the archive before that time still holds | after a flight, 35 to 11 s |
| SQLite checks the tables' structure on a second connection | the check before a flight, 1.2 to 0.8 s |
| Finding the archive no longer checks it, since opening it does | 0.2 s of each command, with ten years |
| Hours before the last month share a step of the chart, if their verdicts and doubts are alike | 2.0 to 0.1 s a page, with ten years |
| Only unusual readings get objects. One error code used to send all of its mote's down the slow way | 1.7 to 0.1 s a page, with ten years |

The garbage collector now runs seldom while an archive is open. That was not measured apart.

## What failed, or was not done
- `bytes.replace` to drop the padding was three times as quick as numpy's mask on readings, and three times as slow on temperatures, which have more of it. It also holds the interpreter's lock, so the thread gained nothing.
- To append to the earlier export would save the copy, but a failure would then spoil that export.
- To check each mote's rows only as a flight meets it would save a second. Damage would then end the flight, where now it is mended before the take-off.
- To skip a block's checksum at its second reading would save 1.3 s, and give values that were not checked as they were read.

## What it gives
`benchmarks/long_survey.py`, before and after in turn, three times each. These are the least and the most seconds.

| | a year, before | a year | two days | ten years, before | ten years |
| --- | --: | --: | --: | --: | --: |
| `fly`, until a mote has answered | 2.6 to 3.2 | 2.1 to 2.3 | 1.2 to 1.6 | 3.3 to 3.8 | 2.5 to 2.9 |
| `health` | 1.3 to 1.6 | 1.0 to 1.1 | 0.9 to 1.0 | 1.5 to 1.9 | 1.1 to 1.3 |
| one borehole | 1.5 to 1.7 | 1.3 to 1.4 | 1.2 | 3.2 to 3.9 | 1.9 to 2.5 |
| a mote's page | 0.6 to 0.8 | 0.2 | 0.2 | 5.2 to 6.4 | 0.4 to 0.6 |
| `watch` | 4.2 to 4.7 | 3.3 to 3.4 | 2.6 to 3.2 | 7.8 to 9.2 | 3.8 to 5.5 |

The drone's first call is 0.33 s before that answer, at 1.7 to 1.8 s in three further runs.
`export` took 99 s, and now 35, 41, 42 and 49 s in 0.3 GB, with the same bytes. `load` with every profile unpacked took 35 s, and now 20 and 23 s in 2.3 GB. As one table of readings it takes 27 s of processor and 3.0 GB.

A mote's page with ten years misses twice the time of two days. It charts 23,000 profiles where that has 13, and to open the archive and read them takes as long as that whole page.
After a killed flight a command still checks a whole copy, which takes 6 s with a year. `archive check` takes 132 s.

## A second pass
The machine had 60 to 70 runnable processes, so these are larger than the times above. Each is a difference between two profiles. The exports have the same bytes as before.

| change | gain |
| --- | --- |
| A kernel in C drops the padding, eight bytes at a time | 8.5 to 1.1 s of an export's processor |
| The table of dates is kept from mote to mote | 1.2 s of an export |
| SQLite checks the whole structure on the second connection | about 3 s run beside the checksums, but at that load the check was no quicker |
| `load` checks a block as it reads it, and reads again only after damage | removes a second reading that took 2.9 s |
| Ids become pandas' text before they are sorted | not measured apart; that line had taken 2.8 s |
| A site's records of one part are joined as arrays, and ids are sorted only where stamps are equal | `status` of ten years, 9.0 to 7.4 s |
| With that, a site's files are spelt by the tables of the other files | its export, 20.3 to 17.5 s |

No plain way to drop the padding won on all three tables. In ns a byte of readings, health and temperatures, numpy's mask took 2.0, 2.8 and 2.2, `bytes.translate` 3.1, 1.7 and 1.7, and `bytes.replace` 1.7, 7.0 and 4.5.
A fifth of an export is now the unpacking of blocks into Python's objects. Only another layout of blocks, or several processes, would change that.

An outline of a million corners took 18 s to read, since it was parsed twice and written out again each time. It is now parsed once.

## A site's commands
`python -m benchmarks.long_site`: a dozen boreholes of twelve depths, logged hourly. Seconds, once each.

| | a month | a year | ten years |
| --- | --: | --: | --: |
| `status`, and likewise `report` | 0.7 | 1.6 | 11 |
| `archive check` | 0.4 | 1.5 | 12 |
| `export` | 0.8 | 2.3 | 23 |
| with NetCDF, GTN-P and Parquet | 1.5 | 3.8 | 34 |
| one borehole by `load` | 0.7 | 1.2 | 4.4 |
| `to_xarray` | 1.7 | 2.2 | 11 |

These grow with the record, since a site's flags and gaps are worked out from all of it, by a site file that may have changed. To read each mote once and not twice has since saved a tenth of the processor's time.

A logger's file of 87,600 rows of 60 thermistors took 19.9 s to read and pack. It takes 7.4 s with rows packed as arrays, and gives the same payloads.
`--follow` paid that for each new row. It now compares the old lines, and parses only an excerpt with the new ones, in 0.4 s. Any edit, fault or new remark makes it parse all again.

## On release 0.4.0
`benchmarks/long_survey.py` at 3a03e2a1: the least and the most seconds of three runs. The machine had 46 to 137 runnable processes on its 32 cores. No run was made on a quiet one. Ten years are `--days 3650 --thin 100`.
The peers are of `benchmarks.archive_engines` on the same year, once, with one thread, some minutes earlier at a load of 44. They hold only the readings.

| | two days | a year | ten years | a year's memory | aim | peer |
| --- | --: | --: | --: | --: | --: | --- |
| `fly`, until a mote has answered | 1.4 to 2.2 | 2.7 to 3.7 | 3.0 to 3.3 | 90 MB | 2 | |
| `health` | 1.2 to 2.2 | 1.2 to 1.9 | 1.3 to 1.7 | 56 MB | 3 | |
| one borehole | 1.6 to 2.9 | 1.7 to 1.8 | 2.4 to 4.7 | 136 MB | 3 | SQLite's query alone, 0.04 |
| a mote's page | 0.13 to 0.29 | 0.24 to 0.27 | 0.58 to 0.68 | | 3 | |
| `watch` | 2.9 to 6.3 | 3.8 to 4.3 | 5.3 to 8.2 | | 5 | |
| `load`, every profile unpacked | 3.1, once | 22.7 to 27.9 | | 2.3 GB | 25 | |
| `load`, as one table | 2.5, once | 25.1 to 30.1 | | 3.2 GB | 25 | pyarrow, 9.6 |
| `export` | 9.8, once | 49 to 56 | | 0.3 GB | 40 | DuckDB, 10.3 |
| again, with nothing new | 2.6, once | 6.6 to 7.6 | | 80 MB | 40 | |
| again, after a flight | 9.1, once | 15 to 19 | | 111 MB | 40 | |
| bytes a reading | 303 | 77 | | | 100 | |

**So `fly`, `load` as one table and a first `export` miss their aims at that load,** and a mote's page with ten years takes 3.7 times that of two days, by the medians. These runs do not show the second pass's gain, since the earlier ones had a third of the load.
To merge two archives of a year took 408 s in 213 MB, once. Ten years of a site took 9.7 s for `status` and 17 s for `export`, and one year 1.5 and 2.4 s, at a load of 160.

## Several cores
A merge of two teams' archives of a year, each with one flight of its own, took 252 s on one core. `benchmarks/long_survey.py merge` makes that case. No one step was the cause, in a merge or in an export. These are seconds of processor by py-spy, once each, with 30 to 50 runnable processes on 32 cores.

| a merge, with each common block unpacked once | | an export | |
| --- | --: | --- | --: |
| the sources' summaries, made again from every row | 97 | unpacking readings | 13 |
| compressing the new blocks | 33 | the boreholes' files | 8 |
| unpacking and uniting the rows | 28 | the lines of `readings.csv` | 6 |
| the index of hours | 17 | sorting and writing those, in a thread | 9 |
| writing to SQLite | 10 | `health.csv` | 11 |
| checking the two archives | 5 | checking the archive | 3 |

Nearly all of that is done for each mote by itself. So both commands now share the motes of an archive over 32 MB among up to eight forked workers, each with connections of its own (`drone/archive/sharing.py`). Every table's checksum, and every exported file, is the same as before.

| | one process, before | two workers | the parent's own processor time |
| --- | --: | --: | --: |
| merge | 252 s | 118 s | 20 s |
| export | 46 s | 31 s | 21 s |

These runs were made while workers still answered by pickle, which the project allows on no connection. They now answer in MessagePack, and the export's files are still the same. Eight workers were [timed later](waits.md), and met the aims of 60 s and 16 s.

To unpack a block only once when both archives have it took the uniting from 12 s to 6 s, in an archive of a seventh the size.

**Not done.** A merge could pass the blocks from before the teams parted straight through. It would then have to trust each archive's index and summaries where it now makes them again, and a summary cannot be continued where two teams' flights interleave. That left about 90 s by the profile, for much more code.
An archive that a flight is writing, or that had to be mended as it was read, is still done by one process. So are an export's readings with an office's file or with Parquet.
