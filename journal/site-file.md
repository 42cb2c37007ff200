# A site file that can be edited, over payloads that cannot

**The problem.** In 0.3.0 a mote was a borehole. A survey had one set of 18 depths at most, a replaced mote split its borehole's record, and other sensors came out as hex.
What describes a borehole changes for years, so it belongs in a file that people edit. But a payload has 64 bytes, and cannot carry its whole description. An edit must never make an old one read as other values.

## What ties a payload to its meaning
Only the last was built. The others fail on an ordinary edit, or on a loss.

| option | fails when |
| --- | --- |
| by its mote and time alone | a string is replaced and its depths are edited in place. All earlier rows move to the new depths |
| a number for each layout, kept in the file | the same, unless the user remembers to change the number |
| a check over the depths, as in 0.3.0 | two motes with like strings are swapped in the file. Their boreholes swap their pasts |
| the description travels as readings of its own | those are lost, and then all the others mean nothing. It would also make the archive enough by itself, which is its real gain |
| **a check over the station's name and its depths, or its fields and units; the scale is in the payload** | chosen. Such an edit leaves the payloads `UNREAD`, aloud, until it is undone |

The costs: a rename needs `formerly`, a wrong depth needs a correction, and the site file must be kept with the archive. The check is a CRC XOR the layout's digest, so one CRC finds a payload's layout among any number.
Profiles of 0.3.0 name no borehole. They join a series by mote and time, so for those alone a wrong mote in the file gives a wrong borehole.

Since 0.5.0 the check also covers [the logger and a revision](records-name-their-origin.md), and [the archive keeps the file](site-file-in-the-archive.md).

## Packing
Mean bytes of a record without trailing zeros, with its headers, and in brackets its readings.

| | 4 depths of Alaska-COLD's site 11 | 60 made-up depths, 4 decimals | the same, 2 decimals |
| --- | --: | --: | --: |
| three bytes a value, as in 0.3.0 (computed) | 20 | 236 (4) | 236 (4) |
| a varint a value, each with its decimals | 19.3 | 223 | 160 |
| **one count of decimals, and steps from depth to depth** | 17.7 | 167 (3) | 95 (2) |

Other sensors use the second, since a latitude may stand beside a count. All 5,832 Alaskan rows came back equal from the third. A plan cannot know the values, so it reckons with three bytes a depth, which is a third to twice too many readings for the deep string.

A part has its record's time and the CRC of the whole. Nothing in it is random or counted, so a second attempt gives the very same parts, and they complete those of one that was killed. A counter would have left half a record each time.

## Flags and gaps
A mote's own series keeps the first of two rival values, and marks it. A site's has only good values, because neither `tsp`'s table nor GTN-P's has a place for a mark.

The first remedy for a file that went in wrongly was `keep = "last"`. It fails for a wrong zone: six-hourly rows that are nine hours out clash with nothing, and lie between the right ones. So a correction can also go by when the mote took a record.

A gap's cause was first every stretch of the mote's account that touched it. That named a refusal just after a loss as a cause of the loss, and in a file that goes in at once every row has the same stamp. So the readings' numbers are asked first.
A row that a logger handed over out of order, and that was then lost, is still called `not_offered`. `missing.csv` has that loss.

NetCDF had the raw values too. ACDD wants a standard name for them, and `tsp` refuses a file with two variables of that name, so they are only in the CSV.
The 23 attributes that ACDD only suggests are left out, since most would have to be made up.

## Files as people save them
Of 28 variants of the example's site file, 22 gave the same result, two lacked a value on purpose, and four were refused with their line or key. Of 109 variants of two loggers' files that were read by heading, none was misread.
They did not show the one misreading that was found: a pressure of `1,013` became 1.013, since the reader had met only temperatures. It is now refused.

## A month
The guide's daemons cannot wait a month in a test, so they take a month's files at once. A second test gives the same survey each row in its own hour, for 720 hours of simulated time between two flights, with mote 10 killed on the 16th. In both, `tsp` reads every value back from all three formats.

## Speed
Seconds for the example's site, from archives that were filled directly. One run each, on a machine with a load of about 25 on 32 cores. Ten years are 861,000 readings.

| | a month | a year | ten years | ten years, at first (two runs) |
| --- | --: | --: | --: | --: |
| `export --netcdf --gtnp` | 1.3 | 2.8 | 24 | 31, 32 |
| `load` of the deep borehole | 1.4 | 1.3 | 3.2 | 2.9, 3.7 |
| `load` of all, with their gaps | 1.3 | 1.9 | 10 | 22, 27 |
| the page's first state | 1.8 | 3.6 | 27 | 42, 43 |

At first each record was an object. The one change is that a history is worked out on columns, and a year's files stayed the same byte for byte. None takes over 600 MB.
The page is still the worst. By a profile, under a third of its time is the site's table, which reads every listed history again after each flight or edit.

`frostline site` takes 0.5 s for 12 boreholes, 0.6 s for 120 and 3.6 s for 12,000, and refuses 40,000 in 0.4 s.
`sensor submit --site` takes 1.3 s for 720 rows and 10 s for 8,760, into a real daemon. Of 87,600, a lone one with 8 MB took 64,073 and then waited for room; its cost stays at 0.7 to 0.9 ms a reading.
Reading a file of 60 depths takes 1.7 s for 8,760 rows, 15 s for 87,600, and 47 s and 1 GB near the limit. One beyond it is refused in 0.5 s. That was not mended, and `--follow` pays it at each new row.
