# Second ways of doing things

**The problem.** A review asked for a shorter code base, by removing what is done twice. This page covers all of `src/` but the mote, its frames, the simulator and the process runner.
The hope was to find 1,200 lines there. Reading all of it, and searching for repeated runs of lines, unused names and unused parameters, found about 100.
`python -m benchmarks.digests` printed the same before and after.

## What went
| job | ways before | now |
| --- | --- | --- |
| write a CSV file | three writers and two appenders, of which one was atomic | `csv_files.py`, where every whole file is written atomically |
| read `motes.csv` and `links.csv` | the scenario's parser, the checker's, and the report's | the scenario's |
| a row of `radio.csv` | two types, and three lists of its columns | `RadioRow` |
| write and read `survey.toml` | by hand, beside the library that does so for scenarios | that library |
| print a command's result | two JSON encoders, and a branch in each command | `print_json` and `print_result` |
| parse a list of motes | one for `--motes`, and one for `--retire` | `parse_ids` |
| show progress in an export | a bar of its own | the status line |
| the largest part of a graph | four copies | `placement.largest_part` |

Three things were dead. No testbed used the drone's hook for saving rosters. Hosts and the live mesh took a factory of motes, but only ever ran the real one.
The report handled folders with no `kinds.csv` or no log of events, which no run leaves.

Nine names meant two things each: `Hour`, `State`, `Verdict`, `Reply`, `Route`, `Channel`, `Grade`, `Share` and `share_out`. One of each pair was renamed.

## What stayed
| looks like a second way | why it stays |
| --- | --- |
| The checker works out rosters, good links and the 40 holders for itself | If it shared the drone's or the mote's rule, it could not find a mistake in that rule |
| Two decoders | [One would be slower or weaker](two-decoders.md) |
| Two tortures, each with its own schedule of faults | They [look for different things](aimed-torture.md), and merging them would change the scenario of every recorded seed |
| Commands import their libraries inside the function, although their modules are loaded lazily too | `frostline --help` loads every command. It takes 0.2 s of a core, and those libraries take 1.3 s |
| `sweep` and `share_out` | One sends pickled work to any machine. The other forks, so that a flight's coefficients are not copied |
| Two searches for necks | The checker's may use only promise 7's arithmetic. The plan's uses a model of the protocol's load |
| Three kinds of call between processes | One is authenticated between machines, one must outlast a frozen mote, and one is a private socket |
| `decode` writes `readings.csv` without the `csv` module | That module takes longer than solving the batches |

## The wrong guess
The code was expected to be long because it repeats itself. In these packages it is long because of what it does: each large part is a feature that the documents promise.
A cut of a thousand lines here means giving up one of them, such as `plan` (700 lines) or the monitor (500).
