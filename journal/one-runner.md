# One runner, one table of faults, one log

## The problem
A review counted four run loops (the simulator, real processes, the live mesh, a host), two places that applied faults with two
more that replayed them, and four ways of keeping the ledger. A new kind of fault needed edits in six files of the testbed and
the commands. A sleeping radio would have had to be metered and drained in four places.

## What was built
[CONTRIBUTING.md](../CONTRIBUTING.md#the-testbed) and [docs/formats.md](../docs/formats.md#a-runs-folder) describe it. The choices were these.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does a backend know of faults? | Ten primitives, such as stop, power off and restore flash. | A method for each kind would put every new kind into both backends. |
| Who counts holds and drains batteries? | The runner. A backend only says when a low battery may have been used. | Each backend did it before, in its own way. |
| How is a fault replayed? | `apply` is done again and `damage_flash` is not, by one time, `flash_as_of_s`. | The hosts rewrote a wipe into a crash, and the live mesh wiped again. |
| What is the log? | Lines of JSON. Any prefix is a valid log, and `grep` reads it. | SQLite would answer `status` without reading the log, but it has no prefixes, which many hosts rely on. |
| Is a live mesh's meter in the log? | No. It is in a small checkpoint that is replaced. | Every frame's time would stay for ever, and each `status` would read it. |
| When is `ledger.csv` written? | At the end, or on demand by `frostline refresh` and `report`. | See the wrong guesses. |
| Are the motes' events in the log? | No. The log is what was seen from outside, and each mote's process appends its own diagnostics to another file. | Sending them to the runner would add datagrams to the process that sets the clock. |

The live mesh's socket now carries a method's name and arguments, as the workers' pipes do, in place of a struct for each order.
Replies to the drone no longer come in pieces, because a burst has at most 64 frames.

## Measured
All on a machine that others were loading, so a tenth is noise.

| | before | after |
| --- | --: | --: |
| digests of 12 torture seeds | | the same |
| compiled simulator, `calm.toml`, 3 hours, CPU-seconds in three pairs run side by side | 42.8, 54.8, 57.0 | 39.7, 49.0, 50.8 |
| 300 processes, 1.5 hours, one run: real seconds, and CPU-seconds | 26.8, 49.6 | 28.0, 48.8 |
| the same once the motes reported events, with `-v` | | 27.7, 52.6 |

The simulator's pair is the commit that brought the runner and its parent, when no mote reported an event yet. It is not known why
it came out quicker. At 3,000 motes on rough ground, 4 hours left 1.4 MB of `events.jsonl` and 0.18 MB of `mote-events.jsonl`.
Fifty hours would be about 17 MB and 2 MB.

As a trial, a kind `mute` with a new key was added to `faults.py` alone. It worked in `sim`, `run` and `frostline fault`, had its
column in `faults.csv`, and `check` and `report` ran on the result. The torture still needs ranges for a new key.

## Wrong guesses
- **That it would be 600 lines shorter.** It is about 350 longer, docstrings aside, in the testbed, the record, their commands and their tests,
  with many hosts left out. The loops were short and shared a base, so there was little to remove. The backend's interface, typed
  events and a class for each fault state what was implicit. The motes' events, `-v`, `refresh` and their tests are new, and
  so is one assignment a line.
- **That the views could be rewritten every hour.** The runner would stall for as long as that takes, which grows with the run, and at a fixed
  pace a stall is lag. It was taken out before it was measured at scale.
- **That a run which could not log an event could still be finished.** The test of a full disk showed it. Such a run now gets no `run.json`.
- **That the simulator's small steps served only the progress bar.** Without them the monitor looked at slightly other
  instants, and one seed's figures changed. They stay.
- **That the rate of a stopped clock does not matter.** Setting the clock gave it the rate 1, so a mote that booted then slept for
  seconds of real time while a host's clock went on at full speed. A test of many hosts caught it.
