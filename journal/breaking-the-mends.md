# Trying to break the mends of wrong answers

**The problem.** Zones, error codes, rasters, missions and outlines were each mended for a whole kind. Their authors' tests show only the cases that they thought of.
So other cases were written from the manual, before the code was read. All are made up.

## Each fault's own input
| fault | on the real commands |
| --- | --- |
| `time (US/Alaska)` at 14:00 | 22:00 UTC |
| −99.99, −127 and −327.68 °C | missing, and in `flags.csv` |
| two loggers; corrected values; a repeated hour | merged; both conflicts named by mote and time |
| a mote is destroyed, and another wiped, with three of an hour's six rows pending | neither hour is `complete`, and a third mote's is. Each page counts 3 missing, and draws them apart |
| the README's landslide | "Sealing has stopped", and fly "Now". After the roll call, no trouble |
| four cells of zeros | refused, and no folder is written |
| `next.waypoints` | returns to launch, has its speed in frame 2, and a `.plan` beside it |
| a spline; a waypoint at 0, 0 | refused by name; 0.3 km flown |
| k = 3,599 for 3,000 motes | refused |
| the README's plan and report | 122 "would cover" and "may fail"; 128 pulled, as `fly` said |
| GLIMS's rock | 558,585 m² |

## Other cases
Loggers' files went through `submit`, `fly` and `export` on six live motes. The rest went through the functions that the commands call.

| kind | cases | wrong at first | wrong now |
| --- | --: | --: | --: |
| loggers' files: zones, summer time, codes, units, dates | 157 | 10 | 1 |
| rasters | 38 | 8 | 3 |
| missions: commands, frames, jumps, `.plan` | 73 | 0 | 0 |
| outlines with a polygon within or beside another | 21 | 14 | 5 |
| clean files as spreadsheets and people save them | 217 | 0 | 0 |

Nothing crashed. No zone in a heading was misread, in 46 forms. One ordinary form is not taken whole: a logger's last line with no line break is left out and named.

| what was wrong | cause | mend |
| --- | --- | --- |
| 23 °F came out as 23 °C, from a table with a column `unit` | a table with a row for each depth dropped its other columns | a column of units, zones or sites speaks for the file, and may not change |
| two boreholes were merged | only that form of table looked at `site` | the same rule |
| `0.5m_std` was a temperature | s, t and d were each a word that may stand beside a depth | whole words, and deviations are left out |
| HOBO's −88.88 in °F was −67 °C | a list of codes | all from −88 °F down |
| a zone in a Russian title was passed over | a list of words | six more words. It is still a list |
| rows of 2062, 2028, 2000 and 1970 had plain values | only a header line marked them | the values go to `flags.csv` if the exporting machine's clock also rules the time out |
| a seam 300 m deep passed | a pit that reaches the edge may be a valley | not if it is two cells wide at most |
| land cover, and changes in height, passed | only values from 0 to 360 were doubted | few values far apart; values on both sides of 0 and under 90 |
| feet in a tag, or in the file's name, passed | only GDAL's own unit was read | both are read |
| rock filled the hole of the ice's own ring, and a lake on the edge was ground | a hole had to be covered by ground | within a rim is enough, and water is never ground |
| `Nunatak 1`, `rock outcrop` and `exclude = 1` were ground | a field had to be just one word | any word, or a ticked field. The command counts what it took for what |
| a wiped mote stayed "pending 90+ min" | the map knew no end to a wait but a seal or an expiry | it is "some never sealed" |

## Left as it is
- **A file in which only some times have an offset.** The others count as UTC, and the command says so. Refusing it was tried, and failed 15 tests of what 0.3.0 accepted. A plain table with no zone stays UTC for the same reason.
- **Low ground in feet that nothing names, a model of one height, and a map of kelvin** pass as terrain. Their values are possible heights. The plan prints the take-off's.
- **Polygons within others that no known word names,** such as `Fels`, are ground, and the command now says so: four cases. Rock drawn as a line is still passed over silently.
- **k from 1,001 to 1,199.** Stripes follow from k, so a stripe more would change surveys that exist. The refusal now names 1,200, which is accepted.

## Is the roll call slower than it need be?
By `python -m benchmarks.planned_flight RUN --range-m 105 --times T`, on [the same run](waits-in-a-visit.md), with one seed:

| times the plan's speed | minutes | living motes missed |
| --: | --: | --: |
| 1.7 | 753 | 0 |
| 2.5 | 512 | 21 |

So the plan has a margin between 1.7 and 2.5 there, and not of 5. It was left, since a mote that is missed is written off, and radios that sleep were not flown.

## Do the new tests fail on 0.3.0?
They ran on its code, with the moved modules under their new names. 193 of 295 cases fail.

| tests | fail | pass | |
| --- | --: | --: | --- |
| false ground | 105 | 91 | 4 fail only for a new name. Those that pass are true ground, and voids that 0.3.0 knew |
| holes | 27 | 11 | 1 fails only for a new name |
| missions | 59 | 0 | many only because `.plan` is new. Others have the wrong path, or no refusal |
| the report's motes pulled | 1 | 0 | it says "answered" |
| the plan's wording | 1 | 0 | |

The test of a planned flight cannot be imported there, so only the benchmark shows that fault. The test of k was not run, since 0.3.0 would simulate all 3,000 motes.

## What users of 0.3.0 typed
All 89 distinct commands in its manual name a command and options that still exist. That was checked by their names. Ten were run, and the README's steps 1 to 7, with the page read in the same process and not in a browser.
Of 7 imports one has moved, `read_profiles`, and of its scenarios `neck.toml` is refused for its k. Both need their step in the changelog.
