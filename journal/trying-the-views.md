# Trying the views, and a loss on a shared mote

[One piece of code now says what is missing](one-answer.md), and [records name their origin](records-name-their-origin.md).
This page records an independent trial of both, by the manual's commands, on real daemons and in Chromium. It begins with the one wrong answer that was known to remain.

## A loss on a shared mote
A mote's numbers say that readings were lost, but not whose they were. The old rule put a loss down to the logger whose empty slots could hold it, so that its neighbour kept its means.
These two histories give the same archive, and the rule was false in the second:

1. A crackmeter loses two of its ten-minute rows.
2. The crackmeter is idle for those two slots, and a borehole on the same mote loses an event of two rows.

That rule is deleted. Every logger on the mote now gets a gap, and has no mean for that time. The open question was what should close such a gap.

| option | why it lost, or won |
| --- | --- |
| Nothing | It is never false, but one lost row costs the neighbour its annual mean for good, and the page's advice to submit the file again does not work. |
| The other logger's rows come home | It is the same guess, one flight later. The idle crackmeter may simply hand its two rows over late. |
| This logger's own file goes in again | The lost event may have been in another file of that logger, or overwritten since. |
| **Both: this logger's file has gone in again, and as many rows as were lost have come home** | Chosen. It costs one more `--again`, and a neighbour's mean stays away if the lost rows never come back. |

Reading the rule showed two more cases of its kind. In each, one logger's rows passed for the return of another's lost rows, because loggers were told apart by station and not by deployment:

- Two strings of one borehole are on one mote.
- A replaced logger's rows from camp overlap its successor's lost event.

The new tests draw 28 such histories. All fail on the old code.

## What was tried
| trial | result |
| --- | --- |
| Six daemons at 240 times real speed, with `--follow`. Two sensors that are declared at 10 minutes log each minute. Four motes are paused twice, and both sources are then killed. One sensor shares its mote with a borehole. | The numbers had nine holes, of 215 readings. The lone sensor's five gaps had 25, 58, 11, 26 and 1 records, just as in `missing.csv`. No hour with a hole had a mean, and the curve broke at each. The page, the report, `status` and the metrics all gave 215. The count of the shared mote's records was wrong (1, below). |
| A live mesh of 14, with a site file kept elsewhere. Three motes are cut off and wiped. One serves a borehole with no `from` and a mast, one gets its file again, and one had the same file as a fourth mote. | Every view said that 9 readings were lost and 4 were home again. Picking a borehole picked its mote. The report named the stopped loggers. The headline and the table gave different counts (2). |
| A simulation of 26 motes, of which 55% are destroyed after its flight | The page and the report both said "Sealing has stopped", and counted 4 readings lost. |
| A daemon is cut off, takes 7 rows and loses its flash. Later its file goes in again. | Every view said that the borehole lacked 7 records, and later none. The advice on another borehole was wrong (3). |
| A borehole with 1,701 records, zoomed in three times | The windows had 851, 425 and 213 points, all at the times of records. |
| All daemons are killed after a sound flight, with the page open | It turned grey by itself. The report and `status` said the same, and `sealing_stopped` and `pending_readings` left the metrics. |
| A logger is swapped, once with the edit before the old file and once after it. Both files have rows from camp. | The two series were equal, and had no row from camp. |
| Rows go in under a clock that is 30 hours fast. The clock steps back, and they are withdrawn and submitted again. | The series had just the 21 new rows, and 42 values were `withdrawn`. |
| `site.toml` and `site-versions` are deleted | The export, `load`, the page and the report still had every borehole. `--restore` gave the last of four versions, byte for byte. |

## What was mended
1. **A lower bound was given as the count.** The page said that three stations "lack 139 records", where 215 readings were lost. On a shared mote a gap counts only its empty slots, so one sensor showed 11 of about 90.
   Such a gap now knows that it is a bound. The pages and `status` say "at least", and the export "or more".
2. **The headline and the table counted different gaps** once a logger had stopped: 4 records in one, and 6 in the other. Both now ask `counted_gaps`.
   The headline also said that a station "lacks" records when it only might, which the mend above would have made common. It now names those apart.
3. **The advice on a doubt before the first record did not work.** It said that the gap "begins" at the first record, and to submit the file again, which never closes that gap. It now asks for the deployment's `from`.

## What is left
None of these gives a wrong value.

- An export counts every empty slot up to the last flight, but the page leaves out a record that may be on its way. They gave 142 and 139 in the first trial. The manual now says so.
- `site.gaps`, `gaps.csv` and `stations.csv` do not mark which counts are only bounds.
- With the site file lost, `status` and `export` say that they use a kept version. The page's and the report's headlines do not.
- A wiped mote with no reading at home is `silent` in `missing.csv`, but the `SILENT` line of `fly` does not name it.
- On a live mesh, a mote's panel counts the site file's records as "not packed for these depths".
- On a live mesh, the page has gaps that only the testbed can know. `site.gaps` has only what the archive shows, which here was a gap with no count.

Three more were seen in the code, and not tried. In each, a period keeps its mean because its declared slots are full, which promise 4 allows:

- A whole event between two slots is lost with the mote's flash, so that no number shows it.
- A logger's own empty slots can hold all that it lost, but the lost rows were really an event just before those slots, in the period before.
- A file's last rows are lost, and the next file that goes in is an older one.
