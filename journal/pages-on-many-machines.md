# The round of pages on many machines

## The question
This was written before any machine was borrowed.

**Does the round of pages seal in time on 3,000 real processes, on separate machines, through real partitions and real losses of power?** And after a full window of 48 hours at k = 800, with 40% of the
motes then lost and a contiguous quarter among them, do any 920 give back every sealed reading?

One machine of 32 cores cannot say. It was overloaded by that survey, and since a stall excuses a late seal, the checker held only 11 readings to their deadline. Nor can a machine drop its own
unsynced writes, so a missing `fsync` would pass there. The [last run on many machines](full-window.md) had another round and another store.

The answer is yes if:
- `frostline check` keeps every promise;
- it holds at least four fifths of the accepted readings to a deadline, so that stalls have not excused the run;
- no machine that lost power comes back without a reading that it had accepted, or a codeword on which a seal counted.

The payloads are random, and the traffic is uneven among the motes and within the hour (`benchmarks/uneven_traffic.py`). Rehearsals on one machine will give the fewest machines, and the pace.

A short trial on three small machines comes first, for what no rehearsal on one can show while there is still time to mend it. Does a round whose motes wait 0.1 survey seconds for an answer, which is
under a real millisecond, survive a real network's round trip? Do the hosts' motes, and the device's daemon, come back whole from a real loss of power? And would the check notice if they did not?

The rehearsals then left one more question, for a pilot of a few minutes at full size: **what are the fewest cores, and the quickest clock, at which 3,000 processes seal at all?** On three cores at 400 seconds an
hour nothing sealed. Among 300 processes a turn takes 4 to 10 survey minutes, and under one in the simulator, so a small mesh says little of a large one.
