# A row for each visit

## The problem
In 0.6.0 a visit that found a clock sound left no record of it, and a reading's period was guessed from the flight that brought it. So evidence that was lost looked like a sound clock (A96), and a reading that came late got the wrong period (A95).
Losses were guessed too. Two reports of one boot vouched for all between them, and a boot's first number was known only modulo 256 (A99).

## What was built
A mote answers one more request, with its boot's first number, its uptime, its correction and the last visit that found its clock wrong. The archive stores that with both clocks and the next number, in the table `visits` (`drone/visit_rows.py`).

- A reading whose number lies between two rows of its boot was taken between those visits, whichever flight brings it.
- The missing readings of a boot are its range of numbers, less those at home.
- If the mote names a visit that found its clock wrong, and the archive lacks that visit, the time between the archive's own visits around it is in doubt. That is worked out at each read, so a merge ends it.
- A row says whether its clock was wrong, so the marks outlast the survey state, and the state's jumps outlast the rows.

## Options

| question | option | outcome |
| --- | --- | --- |
| Where do the rows go? | More columns of `health`, which is packed in blocks | Dropped. A report is stored once a flight and only at a visit's end, and old rows' checksums would all change. |
| | A plain table with every row | Dropped by arithmetic: 3,000 motes and two flights a day make two million rows a year, which every command would read. |
| | A table from which rows that repeat their neighbours are dropped | **Chosen.** A mote that runs on with a sound clock has two rows. |
| How is a lacking visit noticed? | Any visit whose name the archive lacks | With two teams, every reading would be in doubt until a merge. It is kept only for motes of 0.6.0, which can say no more. |
| | A correction that no row explains | Two lacking visits can cancel, and a step that was undone changes no correction. It now only estimates the error. |
| | The mote keeps the time of the last visit that found it wrong | **Chosen.** It costs four bytes of a register. |
| What bounds an undated flight? | The next dated flight | False after a merge (A97). |
| | The first flight that either the drone's or the mote's clock allows | Both may be behind. |
| | The first flight after the merge, from a table `merges` | **Chosen.** It is wider than need be if that team flew again before the merge, but a later visit to the boot narrows it. |
| When is the request sent? | By itself | Not built: one more exchange for each visit, of about eleven. |
| | With the `TimeSync` | **Chosen.** The mote reports its clock as the visit found it, so no evidence is lost. |

## Wrong guesses
- **That the flag of a step could be bit 49 of the setting.** A packed integer has 49 bits. The drawn histories showed motes that no visit could end. The flag has a spare field of the state.
- **That a row which repeats an undated row may go.** The dated row that had first heard of a lacking visit was dropped, and the doubt moved to a later period (seed 7). The doubt now begins where the first row that tells of it does.
- **That flights' numbers are in order of time.** A shortcut passed over the readings of a flight with a lower number than the wrong period's. An undated flight of another team may have one (seed 47).
- **That the rule "the visit brought all" could go entirely.** Archives of 0.3.0 to 0.5.0 have no numbers at a wrong clock, and their sound readings for five hours after the setting got marks. The rule stays for those releases' flights alone.

## What it costs
On a desk with six motes, each with six new readings, for each mote and flight:

| | requests | replies | bytes on the air | commits |
| --- | --- | --- | --- | --- |
| 0.6.0, first flight | 10.3 | 25.8 | 2,406 | 6.3 |
| now, first flight | 11.3 | 26.8 | 2,443 | 6.3 |
| 0.6.0, fourth flight | 11.0 | 28.0 | 2,702 | 5.2 |
| now, fourth flight | 11.0 | 28.0 | 2,725 | 5.2 |

The 24 bytes are 0.8 ms at 250 kbit/s. A mote's registers grow from 143 to 147 bytes of values, and are written once more when its clock steps or is found wrong. Energy was not measured apart from that.

On `benchmarks/long_survey.py --days 3`, with 3,000 motes and no rows of visits, `health` took 1.1 s of processor in 0.6.0 and 1.4 s now, and an export 6.6 s and 7.9 s. That is one run of each on a busy machine, and includes the other changes since that release.

## What is left
- A reading of a boot that no visit met still goes by flights, and has both faults of M64.
- If a mote dies or is wiped before the archive meets it again, nothing shows what a lacking visit found. Its readings are then like those of a mote that no visit has checked.
- The corrections around a wrong clock still keep a next number, since a finished run has no rows.
- `HealthRow.continues` still tells boots apart by uptimes and counters, for the counts of faults and refusals.
