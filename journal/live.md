# A mesh that can be killed and resumed

**The problem.** `run` keeps the clock, the roster, the meters and the faults in force in memory. A live mesh must go on
from the same flash after a SIGKILL of everything. Two things must then never come back from the past: time, because a mote
takes the latest that it has heard as a lower bound, and a roster's version, because one version must mean one set of motes.

**Time.** The options were weighed, not built.

| option | why not, or why |
| --- | --- |
| let it run on by the wall clock | at a minute an hour, one night's stop expires the window ten times over |
| save it now and then | after a kill it steps back, behind stamps that are already on flash |
| **save where the clock will stop, before it runs** | a resumed warden jumps there. It costs one commit a leg, and at most a survey minute of outage |

Holding the clock between legs also gave the faults, the snapshots and the flights one quiet instant to happen in.

**The run's files** only grow, so a checkpoint notes their sizes and resuming cuts them back. That needs no code for each
file. The ledger cannot be cut back, since clients have acted on it, so it is in SQLite, and an offer is written there before
its mote sees it. Otherwise a kill could leave a reading on flash that was "never offered".

**Rollbacks** need flash from the past. Hourly copies would be 786 MB each at 3,000 motes, so the operator asks for one.

**A wrong guess.** A test expected a flight after a resume to find every hour `complete`. All 60 motes were `behind` and the
hours `unconfirmed`, as docs/design.md says of a blackout, and a resume is one. The test now demands `complete` before the
kill, and after it `unconfirmed` with every reading returned as sealed. No cure is known: a record of a clean stop would be
rolled back with the rest of the flash.

## Measured
120 motes and k = 40, once each, on 32 cores that were busy with other work (a load of 27 to 110).

- **Ground temperatures.** `examples/ground_temperature.py` for 72 hours, with 20 stretches of site 11 of Alaska-COLD
  (Ahajjam et al., 2025), took 14 minutes. All 1,440 profiles sealed. Then 48 motes were destroyed, 10 of them sources, with
  720 profiles not yet pulled. All 5,760 values, and their times, came out of `tsp` equal, from the CSV and from the NetCDF.
- **A storm** of ten minutes and 31 survey hours, with a client submitting throughout: 13 kills of every process (3 of them while
  `fly` ran), 5 of the warden alone, 7 of a mote, 6 aimed at the drone, 2 clean stops, and 17 faults of all ten kinds. Each of the 906 ids
  given out was in the ledger with its payload, and `frostline check` found every promise kept.
- At the default pace `up` took 1.3 s, a submission 7 ms (the median of 40), and all the processes a sixth of a core.

Nothing larger was run live, and the machine's own power was not cut.
