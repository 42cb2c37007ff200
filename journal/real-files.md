# The new reader on files that it had not seen

**The problem.** The reader of loggers' files [was rewritten](loggers-described-once.md), and tried on the files that come with `tsp`. Earlier releases passed such tests, and then misread the next real files.
So it was tested again from the manual alone, before its source was read.

## The files
There were 28, from public repositories. None is in this repository. Each is an excerpt, copied as text: the whole header and one to nine rows. So they test no long file, and no encoding but UTF-8.

| kind | files |
| --- | --: |
| HOBO, in seven layouts | 7 |
| GeoPrecision's GP5W | 4 |
| Campbell's TOA5 and TOACI1 | 2 |
| iButton, TOMST, EMS Brno and PERMOS | 4 |
| networks: SCAN, USCRN, the Kansas Mesonet, AmeriFlux and two of DWD | 6 |
| other tables | 5 |

Nineteen were whole data files. The other nine were quoted in programs' comments or tests, and some of those may be made up. They are the files of Campbell, GeoPrecision, DWD and AmeriFlux.
Several are of air or water. The search found no new file of RBR, GTN-P, USGS or the Arctic Data Center.

Each file got a borehole with only `depths_m` in one site file. A script submitted it to a real daemon, corrected the printed description, pasted it and submitted again.
After a flight and an export, every time, depth and value was compared with a separate reading of the file, which used `csv` and `strptime`. Only one mote ran, so the rows came home pending.

## The counts, before any mend
| outcome | files |
| --- | --: |
| went in at once | 1 |
| went in after the first message | 21 |
| had to be edited first | 5 |
| refused, rightly, since it has no year | 1 |

**None of the 287 values was wrong, and none was lacking.** Of those, 70 were only in `raw/`, flagged, because their rows are over 20 years old. With `trust_times` they are in the series.
So few go in at once because few real files state their depths and zone.

Of the five, one has no header, one mixes humidity and wind into its column of values, two write times as `1985123119` or `202001010030`, and one has Czech words for AM and PM.
Once edited as the messages ask, each went in after one message, and its values were right, 34 in all.

Three pieces of advice were bad, and are mended:

- `--skip-bad-rows` was offered where it would have skipped every row.
- `1985123119` was called a spreadsheet's count of days.
- The Czech times were named only in a second message, since an open order of dates hid them.

Times of ten or twelve digits are still refused. `201201010030` is a time in 2012 or in 2020, and ten digits may be Unix seconds.

## Titles can stop a default
The rewrite had left three known wrong values, which 0.5.0 caught. Cold ground in °F passed for °C, and centimetres for metres, if only a title said so. And joined downloads were read as one though their titles named different zones or units.

| option | result |
| --- | --- |
| Let a title give the unit | Not tried again. [`Soil depth (cm)`, which described a site, once made 5 m into 0.05 m](bugs/t68-last-finds.md). |
| Have no default | Not built. The manual's plain table would need two options. |
| Ask whenever a title has another unit's word | It asks about `casing 50 mm`. With any lone F as such a word, it failed four existing tests, such as `Site F`. |
| **Ask, unless the unit follows a number that heads no column, or the F is in a title that does not speak of values** | Chosen. A mistake in this rule costs a question, or leaves the default as it was. It never converts a value. |

`Soil depths in cm` above `1,2,5,10` was one of T68's files. The rewrite took it at once, as 1 to 10 metres. It now goes in at once only if its deployment lists exactly those metres, and otherwise after one answer. T68's other two go in at once.

Joined downloads are compared by what their titles mention, and only in what the headings leave open. No description settles that, since one zone cannot be right for both parts.

A review then found a fourth: a column `utc_offset` in minutes or seconds, or with no sign, was no longer compared with the zone. It is again, in each of those meanings. TOMST's column of zones counts quarters of an hour and does not apply to its times, so it must be ignored if it is headed `tz`.

## Columns that a description lacks
To refuse them all would break the example site file of 0.5.0, whose boreholes TH-02 to TH-04 do not list `AirT_Avg` or `Snow`. So that still needs `ignore`, which every printed description has.
Without it, two more kinds are now refused: a heading that states a depth, and one that differs from a declared one only in digits and punctuation.
