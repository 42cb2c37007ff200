# Loggers' files: one reader, and what it does where a file is unclear

The rules for titles, zones and cut numbers here were [later replaced](loggers-described-once.md).

**The problem.** Release 0.3.0 read none of eight layouts of loggers' files, nor its own export. `-999` or `NA` refused a whole file. Worse, it gave wrong answers without a word:
`time (US/Alaska)` was taken for UTC, −127 °C and the year 2062 were exported as measurements, and a second logger's depths at the same time dropped out of the series.

## The reader
| option | result |
| --- | --- |
| `tsp`'s readers | under the GPL, so only for tests. On the real files below they also took a column of humidity for temperatures, and dropped 842 of one RBR's 2,525 rows |
| a parser for each make, chosen by a signature | not built. Every make but RBR writes titles, a header and rows, and a spreadsheet that saves the file pads and requotes the signature |
| **one reader of tables, with a vocabulary of headings** | chosen. RBR's spaces and a table with a row for each depth are turned into the usual table first |

The separator is found by a library. On 137 tables (layouts and loggers' files, with titles, semicolons, tabs and decimal commas) `csv.Sniffer` was wrong or gave up on 27, and CleverCSV on 2, both of which had a NUL.
On 3,000 random tables CleverCSV was never wrong. It takes 0.2 to 0.3 s to load, so it is asked only when the last lines have a semicolon or a tab. The rows are read by `csv`.

The encoding is not detected. A layout must be UTF-8, since its names are kept. A logger's file is decoded with replacement: its text is never stored, so the degree sign of Windows can do no harm, and a spoilt number is refused.

## Zones
0.3.0 had a list of what names another zone, and each zone that it lacked was a wrong answer. The list is now the other way round: a heading may hold an offset, a name of the tz database, and words that are known to name no zone. Anything else asks for `--zone`.
A title is free text, so there it has to be a list of hints. It errs towards asking: any talk of times that is not understood does.

Abbreviations are not resolved. The tz database would give one meaning for some, but CST has three, and people write CET all year. They are used only to choose between the two hours that a named zone repeats.

A plain table with no zone stays UTC, as 0.3.0 documented, and the command says so. A maker's file has no such custom, and is refused without `--zone`. This is the weakest point: a typed table of local times that says nothing is stored hours out.
A real download from GTN-P showed it. Its zone, −09:00, is in a second file, which is now read if it lies beside the first.

## Error codes and impossible times
A list of codes would always lack one. Every code that was thought of lies beyond ±75 °C, so the rule is that range. It applies when an archive is read, so old archives are mended too.
A payload keeps the value as given where it fits, because a fire can make 90 °C true, and `flags.csv` gives it back. In °F and kelvin a few codes convert into the range, such as −99.99 °F, and those are listed.
A code inside the range, such as a stuck −40, cannot be told from the ground.

A sensor's time is impossible if it is over two days after its mote took it, or over 20 years before, where clocks that lost their battery begin. The profile stays in the series, marked as in doubt, since the mote's clock may be the wrong one. [Later trials](breaking-the-mends.md) took its values out where the exporting machine's clock rules that out.

Two values for one depth and time may be a correction, or the hour that summer time repeats. Nothing tells which. The series keeps the first, so that it never changes under a reader, and both are flagged.

## A table that is cut within its last number
A typed table with no last line break and a table that was cut can be the same bytes. No rule can accept every one of the first and refuse every one of the second.

| option | why not |
| --- | --- |
| refuse them all, as 0.3.0 did for layouts | it refuses what most editors on Windows save. Outlines, routes and links were taken in silence |
| refuse a last number with fewer decimals than the others | a typed `46.8` below `46.801` is refused, and `-12.7` cut from `-12.75` is taken below `-1.5` |
| refuse a last value that lies far from the others | the last borehole may well be the far one, and a cut of one digit is not far |

So the answer follows from what a mistake costs.
- **A layout, an outline, a route or links** is taken, and the command names the last value and says that the file may be cut. The user sees the place on a map, and can give the file again.
- **A logger's last row is left out,** with exit status 1, and the next run takes it once its line has ended. A stored value cannot be taken back, and a growing file ends within a line all the time.
  It is taken if it cannot be cut: another column follows, or every earlier value has the same decimals as this one and some are padded with a zero.

The cost: four of the real files below have no last line break, and wait for one.

## A season's file
A time up to which rows were taken would be the least to keep. But one row dated 2062 would then stop all later ones, and a corrected or late row would be skipped. So a record holds each taken payload's digest and its reading's id.
It is the client's, and is not trusted: a run asks the mote after each row that it did not see seal, and offers again those that were lost. Keeping it in the daemon would also serve other clients, but would change the mote's files for a mere saving.

`--follow` reads the whole file whenever it changes. Reading only the tail would be quicker, but a replaced or rewritten file would need rules of its own. It costs 0.2 s for a year of hourly rows.

Six daemons with k = 6 took the 5,832 hourly rows of Alaska-COLD's site 11 in 141 survey hours, at `--speed 1200`. With one flight at the end only 2,386 came home, and the export said `GAP`: a file that outlasts the window needs flights meanwhile.
With a flight about every 35 survey hours all 5,832 came home, each time and value equal.
The command cannot wait for flights, since a daemon does not tell its sensor of them. It says to keep flying, and `--again` offers every row anew.

## Speed
Seconds for `sensor submit --csv`, against a stand-in daemon with endless room and the real file of fates. Four depths; one run each, on a machine with a load of about 25 on 32 cores.

| rows | first run | second run | second run, with seals noted during the first |
| --: | --: | --: | --: |
| 36 | 0.2 | 0.2 | 0.3 |
| 8,760 | 1.9 | 1.3 | 0.5 |
| 87,600 | 18 | 162 | 4.3 |

The second run was quadratic, because a daemon searches a file for any fate but its newest 10,000. Noting seals on the way asks once more for each row, so the first run of 87,600 rows rose to 31 s. A mesh needs months to seal so many.

Reading alone takes 0.2 s for 8,760 rows, 2.4 s for 87,600, and 19 s and 460 MB at the limit. A file of 5 million rows is refused in 0.2 s and 200 MB, and a layout of 3 million in 0.8 s.
`survey new --layout` takes 0.6 s for 6 motes, 0.7 s for 3,000 and 1.4 s for 30,000.

## Files as people edit them
Nineteen samples were each rewritten in 11 to about 60 ways, one change at a time: the eight loggers' layouts, lists of motes, links, GeoJSON, missions, and site, survey and scenario files.

| found | now |
| --- | --- |
| A GeoJSON's feature with a misspelt `type` was passed over by GDAL, so each later mote took its neighbour's place | the shapes that were read are counted against the file's, and the faulty one is named |
| Coordinates in quotes gave "no motes", and a stray comma "not plain GeoJSON" | the feature or the place is named |
| A table of links with a column of remarks was refused | read |
| A no-break space in TOML was an "invalid value", in a line that looks right | the character is named |

Two refusals stayed. A last line with no line break waits, as above. And where a survey declares no depths, a header's must be in order, since that is what tells it from a first row of temperatures.

## Real files
The first reader passed every written sample, and then met the 43 text files of these makes that come with `tsp` 1.12.1. They showed HOBOware's details beside the rows, two spaces before `PM` and a minus after the number;
RBR's rows with no time; remarks with commas; and tables with a row for each depth. None of those files is in this repository.

Now 32 are read, given the options that they ask for. The times and values of 23 equal `tsp`'s. Of the other nine `tsp` fails on two and misreads three, one has a time twice, and three were given a wrong `--dates` or `--zone` by the trial's default.

Eleven are refused, and none is misread:
- five of RBR's XL series, whose rows are numbered, or whose times stand on lines of their own or are damaged;
- four of HOBOware's, with a space or nothing for the decimal mark, or unquoted commas in headings;
- one of `tsp`'s with further columns, when those are not left out with `--depths`;
- one of GTN-P's that holds three boreholes.
