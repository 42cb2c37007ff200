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

## The answer
**The question is still open.** The full run began on 3a03e2a1, but its record was lost with the machines, and only its first three hours were seen. It was never checked, and the 40% were never destroyed.

The machines were virtual, with four cores each, and their processors may differ by a factor of two. Their traffic went through tunnels on their own cores, in packets of 1,500 bytes, and a round trip took at least 1 or 2 ms.
Every figure below is of one run.

## Rehearsals on one busy machine
A mote's process takes 4.5 MB, and about 0.08 processor seconds a survey hour among 300. Those kept every promise at 30 seconds an hour. But 3,000 on three cores, at 400 seconds an hour, sealed nothing in 1.3 hours.

A mote waits 0.1 survey seconds for an answer, and in a flood a frame waits seconds for a processor. So messages are repeated many times, which lengthens the queue. Two changes were tried on 300 motes, side by side:

| hours 0, 1 and 2 | thousands of frames | processor seconds | slowest seal, minutes |
| --- | --- | --- | --: |
| as it was | 60, 47, 17 | 45, 40, 17 | 91 |
| a frame that a mote only overhears waits up to 10 survey seconds for its next datagram | 53, 35, 17 | 35, 24, 13 | 44 |
| and a mote waits at least 1 second for an answer | 38, 17, 17 | 29, 14, 13 | 55 |

Hosts now do both, with a wait of 2.5 seconds. So a host's mote is more patient than a deployed one. A model of the queues in the simulator was given up, since it collapsed where real processes did not.

## The trial on three machines
Commit 2e88e5ba, which has neither change, ran 360 motes for 9 hours at 32 seconds an hour. One machine lost power, one was cut off, and then all three lost power at once. A file that was written without `fsync` lost its writes each time.

| | |
| --- | --- |
| readings | 859 accepted, 837 sealed, 22 pending, none lost |
| promises 1 to 6 | kept |
| promise 7 | **breached:** 98.92% of 277 sealed within 90 minutes. The three late ones were of hour 0, before any fault |
| a shorter run with the flash's `fdatasync` removed | promises 1 to 4 and the archive's breached, and all 163 sealed readings lost. So the check does notice |
| 18 real daemons on three benches, whose power was cut under load | all 180 accepted readings sealed, and came home right |

## The pilot
3,000 motes ran for two hours with no fault, on 25 machines at 36 seconds an hour. The round was that of 223fd1ed, with both changes and with the gentler growth of patience that it has now.

| least wait for an answer | hosts on a machine | turns that sealed | minutes a turn | frames in hour 1 |
| --- | --: | --- | --- | --: |
| 1 second | 1 | 1 of 5 | 10 to 22 | 1,193,000 |
| 2.5 seconds | 4 | 5 of 5 | 9 to 16 | 343,000 |

Both settings changed at once, so it is not known what each gains by itself. Fewer cores and a quicker clock were not tried.

## The full run
It had the pilot's second setting, and was to last 52 hours. In the first three, before any fault, 2,400 readings were accepted and 2,245 sealed, the slowest in 68 minutes. Hosts stalled five times, all in the first half hour.

Then the run was left unattended for 30 minutes, and the borrowed machines were taken back with the observer's folder, which is the only copy of the record. Next time, copy that folder off as the run goes.

The trial took 2.2 core-hours, the pilot 13.4 and the lost run 60.7.

## Asked again, of release 0.6.0
This part too was written before any machine was borrowed.

The round has changed since the lost run: it has held readings, late votes, lean shares and scouts. At most 300 real processes have played it. So there are two questions, in this order.

1. **Does the new round keep every promise in the brief's own case, `landslide.toml`, on 3,000 real processes of one machine?** That takes all 32 cores for half an hour, and ours are busy with
   simulations that last hours. One borrowed machine of 32 cores is the least that answers it.
2. **The question at the top of this page,** with the same three conditions. The first run cannot answer it, since its clock waits for the slowest process, its frames cross no network, and it drops no unsynced write.
   The pilot showed that 25 machines of four cores are enough at 36 seconds an hour, and nothing smaller has been shown to seal. The observer's folder is copied off as the run goes.
