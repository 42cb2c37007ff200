# Sites, exports and merges, tried by a second reader

**The question.** Can a network's lead lose data, or get a wrong answer, from these features? A model that wrote none of them read the manual and the code, and tried what looked weakest.

| what | on | cases | faults | mended |
| --- | --- | --: | --: | --: |
| `make demo`, and the shell commands of the README's try and the guides to deploying and to sites | a fresh clone, daemons | 4 | 0 | |
| edits, deployments, corrections, summer time, split records, gaps and means | the commands, with stand-ins for daemons | 19 | 8 | 8 |
| a borehole's GTN-P and NetCDF against its raw file | daemons | 12 | 0 | |
| the site file as people save it | its reader | 31 | 0 | |
| selections, and exports into earlier ones; seven were killed while they renamed or removed files | archives of real flights, but for one | 24 | 2 | 2 |
| merges and checks, also of 0.3.0's archive, write-protected or used by three commands at once | archives of real flights | 15 | 0 | |
| `survey new` and `survey change` | the commands | 10 | 1 | 1 |

Each fault has its test in `tests/sites/test_mishaps.py`.

| fault | cause | mend |
| --- | --- | --- |
| a pulled logger's 21 °C was `good` in its successor's deployment | a record found its deployment by time and depths | and by mote |
| the declared code 99 in °F was a good 37.2 °C | codes were compared after conversion | they are converted too, so the deployment must name its unit |
| 0.5 inches came out as 0.5 mm | a sensor's unit was not read | two known units that differ are refused. An unknown spelling is still taken on trust |
| a string that was pushed back stayed at its heaved depths | a move to the declared depth looked like no move | a correction knows whether it gives depths |
| after 1, 9 and 1 again, `keep = "last"` kept 9 | a repeat had the turn of its first copy | `last` goes by the last copy |
| four values made an hour of six slots whole | a step of exactly 1.5 intervals was jitter | it is a skip. 15 for 10 minutes, 30 for 20 and 6 for 4 hours all lie there |
| `means(name, "ME")` began each month on the last day of the one before | periods are labelled by their starts | those that pandas anchors at an end are refused |
| a late file that was lost was `not_offered` | rows were presumed to go in in order | `missing` is added if any later reading of the mote is |
| an export without the site file deleted the site's series | they counted as stale | it is refused, since nothing could make them again |
| a backup's export deleted profiles of a month's export | the guard reads `readings.csv`, which lacks rows that were taken after the month | the export's note lists its flights. Without the note this guard is gone |
| `survey change --every 5min` said that 288 readings an hour fit in 144 | a survey does not know how many readings make a profile | it asks, wherever the length could be that of a split one |

**What was weighed.** `not_offered missing` says less than one word did. Counting which gaps explain which losses would keep the one word more often, but the open gap at a record's end can explain any loss, so that could still be false. A late file that a mote lost without trace, as when it died before a visit, leaves nothing by which any archive could know of it. So the word became `not_offered_then`, which claims only what the numbers prove.

**Left as it is.** `export --from 2025 --until 2026` means survey hours, as the manual says, and gives empty tables. An export after a correction of times was tried only by the existing test.
