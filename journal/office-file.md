# How the office's file keeps what it has acknowledged

## The problem
The office's file was a second archive with none of the archive's guards. A backup lacked its newest readings ([O2](bugs/o2-backup-lacked-the-readings.md)), a left-over log spoilt a restore ([O3](bugs/o3-stale-log-over-a-backup.md)), and one bad page hid nearly everything ([O4](bugs/o4-one-page-hid-the-readings.md)).

## The options
Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Close every connection at a stop | It does nothing for a kill, or for a copy of a running office. |
| SQLite's rollback journal | An export would lock every upload out for as long as it reads. |
| A checksummed log of our own, with SQLite as an index | Users' backups copy `archive-office.sqlite`, so the readings must be in that file. It also doubles the disk. |
| Tie the log to the file by a stamp, as the archive does | The logs that 0.6.0 left have no stamp, so the general test was needed anyway. |
| **A finished checkpoint before each acknowledgement, and a rebuild from the pages** | Chosen. |

## What follows from it
**Readers keep no transaction open,** or an export would hold up the checkpoint. The file only grows, so a reader sees one instant by leaving out later numbers. If the office marks rows meanwhile, the reader stops trusting marks.

**The log is emptied after every write.** So a log is left only by a kill within milliseconds, or by 0.6.0, and may be examined slowly.

**A lost reading keeps its row.** I first planned a table of losses with a sum of ids, as the archive has. But a sum is healed only by a backup that brings exactly those readings. The index names each lost reading, so a row without a payload records the loss, and whatever brings that reading heals it. Numbers stay as they were, so no destination is sent everything again, and the format stays 1.

**Room is reserved before a commit.** Otherwise a full disk could take an upload into the log, and then fail to move it into the file.

## What flipped bits found
Three cases passed my first version. A flip in the index's copy of a time hid a sound row, so the reader now compares sums of the index and the table. A flip in the header made SQLite refuse writes. A flip in a page's kind or count cost all its 35 rows, which are now read anyway. Of 2,700 further random flips, one still hid 23 readings from a reader: it changed a mote's id in the index, which the sums left out. With that added, none of 12,048 flips of that index's page hides a reading.

## The cost
`python -m benchmarks.office --hours 12 --publishing-s 10` has 144,000 readings. The two versions ran in turn, twice each, on a server with a load of about 25 on 32 cores. The new one also has the index for [O11](bugs/o11-influx-value-and-flag.md) and [O12](bugs/o12-one-refusal-stopped-the-queue.md).

| | 0.6.0 | now |
| --- | --: | --: |
| archive all, four times over | 21 s, 23 s | 24 s, 24 s |
| an alarm meanwhile, typical | 0.9 s, 0.9 s | 1.3 s, 1.3 s |
| and at worst | 1.4 s, 1.5 s | 3.1 s, 2.1 s |
| records published a second | 239, 249 | 219, 229 |
| bytes a reading | 183, 184 | 201, 200 |
| `status` | 7.4 s, 8.6 s | 7.4 s, 7.4 s |
| `export` | 11.5 s, 17.9 s | 13.3 s, 15.4 s |

With as many readings, the check at the office's start took 1.3 s, and a repair 12 s, in one run each. Both grow with the file. In proportion, a year at 800 readings an hour would take a minute and ten minutes, which was not measured.
