# A logger is described once, and its files are only checked

**The problem.** Between 0.4.0 and 0.5.0 the reader of loggers' files doubled, to 3,241 lines. Each wrong value had been met with one more rule about words in titles, headings and other columns.
The next real files still gave wrong values: `Temp.1m` went to 0.1 m, following a refusal's own advice shifted every depth by one column, `AKST/AKDT` was read at one offset, and the system's old rules for a zone outranked the installed ones.
The same rules refused plain titles such as `Soil depths in cm`, and asked their questions one at a time.

## The options
| option | result |
| --- | --- |
| Mend each case with a rule | That was 0.5.0. Not tried again. |
| Require a full description of every logger | It has the fewest rules. But the tutorial's table, every export and every site file of 0.5.0 would need new keys, and a file that states everything would be refused. Not built. |
| Remember a confirmed description beside the mote | Nothing to paste. But it is hidden state, which a new laptop or device lacks. Not built. |
| **A description in the site file or the options; a heading counts only in exact forms; titles are never read** | Chosen. |

## What went, and what replaced it
| before | now |
| --- | --- |
| Titles and remarks stated, hinted at or contradicted zones, units and the unit of depths | They are not read. |
| The header was found by words for a time | The rows are found by their dates, and the header stands above them. So `TMSTAMP` and `Tag` need no word. |
| A depth was the first number in a heading, if the rest looked harmless | The whole heading must match one form. A fraction must follow a separator. |
| `--depths` counted the columns that were left once the time was chosen | It counts columns that depend on the file alone, and `--column` goes by name. |
| Other columns of times were compared with the chosen one, in every notation | Any second one is asked about. |
| In a long table, words that changed at one depth, or names that parted the rows, showed a second borehole | Any column that changes is asked about, but for flags, notes and a row's own id. |
| Cut numbers were sought by votes among their neighbours, by habits of earlier files, and as spikes | A number that ends its line must have the logger's fixed decimals, which are declared or shown by the whole file. |
| `ZoneInfo(name)`, which prefers the system's rules | The file of the package `tzdata`. Abbreviations are checked against all the offsets that it gives them. |

The package went from 3,241 lines to 2,786, and from 110 lines that use a regular expression to 80. That is less than was hoped. About 400 lines follow growing files and remember rows, and 200 read dates; those were left alone.
The description, its questions and `--column` are new, and cost about 250.

## What it costs
- **A cut in a column with no fixed decimals is no longer caught as a spike.** 0.5.0 named a `-1` among `-12.7`, and for the same reason a true `-9` among `-9999`. The column is now called "not checked for cuts".
- **A title that was heeded is now passed over.** A zone is then asked for, so nothing is wrong. But metres and °C are defaults, which a plain table needs. Two checks stand in, and neither reads a title:
  whole numbers that would fit the survey as centimetres too are asked about, and so are values whose median is above 20. Ground below 20 °F with no unit still passes for °C.
- Downloads that were joined, and differ only in their titles, are read as one. Both of these costs were wrong values, and [were mended later](real-files.md).
- More files get a question: those with a second column of times, and long tables with a column of sensors' names.

## Wrong guesses
- *Refuse every column that `columns` lacks.* The manual's own example has a thermometer of the air in each Campbell's file, so most site files would have stopped working. A description counts as complete once it has `ignore`, which the printed one always has. Without that, only a column that is named like the declared ones is refused.
- *Keep one look at titles, only to veto a default.* It is the first step back to the old rules, and it would refuse `Sensor depths in m; casing 50 mm` again.
- *A column is padded if all its numbers but a few have as many decimals.* A logger that drops zeros has nine in ten such. A needless zero must be seen, in that column or, if just one number is short, in another.
- *A time that is shorter than the others is cut.* Spreadsheets write midnight as a date alone, and the drawn whole files failed at once. The test of whether it is in step with its neighbours came back.
- *The nearest wide line above the rows is the header.* logR's files have five rows of labels below theirs, and one was taken for it.
- The first exact form of a depth read `Temp 2 in °C` as two inches.

## Real files
The 73 files that come with `tsp` 1.12.1 as `.csv`, `.txt`, `.dat` or `.000`, and eight written samples, were read by both releases. A script answered the questions about depths, zones, dates and units. None of those files is in this repository.
They are of Campbell (a sample only), HOBO, GeoPrecision, RBR, Vemco, logR, GTN-P, PERMOS and NTGS.
Each of the 62 that gave rows in 0.5.0 gives the same times and values, after at most one message. One gives a row more: its last line has no line break, and its decimals are fixed.
The others give no row in either release. They are RBR's XL series, HOBOware's with a space for the decimal mark, files with several boreholes, files that are no tables, and those to whose columns of text the script gave a depth.

## How it is tested
`tests/inputs/test_descriptions.py` draws files with their columns in any order, and follows the first message mechanically in three ways: by name, in turn, and by pasting the description. It then checks every value.
It also cuts described files of five shapes at every byte, with nothing, a line break or zero bytes after the cut.

## Left as it is
A row that waits for room stays `REFUSED` if another user's reading gets in first. A queue in the daemon would have to refuse that other reading although there is room, and a sensor's own program may never offer it again. So the commands still take turns by a lock.
