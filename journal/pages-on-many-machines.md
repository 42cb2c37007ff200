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

## The first attempt
**It left the question open,** and [release 0.6.0 has the answer](#the-answer-for-release-060). The full run began on 3a03e2a1, but its record was lost with the machines, and only its first three hours were seen. It was never checked, and the 40% were never destroyed.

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

## The answer for release 0.6.0
**Any 920 do give every sealed reading back, but the mesh does not seal in time through these faults.** Each figure is of one run.

### One machine
The brief's `landslide.toml` differs from ours in its seed (2), in the place of the slide, and in its times: the loss comes at hour 49.4 and the roll call at 54.
It ran on 3d242448, on a virtual machine of 32 cores that did nothing else. Its 62 hours took 24.5 minutes, 227 processor minutes and about 15 GB. `frostline check` kept every promise.

| | |
| --- | --- |
| readings | 49,424 accepted, 49,058 sealed, 366 pending. The yield was 99.96% |
| in time | all 43,414 that were owed in 90 minutes, and all 3,454 that were owed within two hours of the roll call |
| the largest blind set | 542 motes, where a quorum is 920 |
| the archive | all 62 hours `complete` |

### Twenty-five machines
`window-hosts.toml` ran on 940442d0, with the uneven traffic, the machines and the pace of the lost run. A round trip took at least 2 ms. The record was copied off five times, and its checksum agreed at the end.

| hours | faults |
| --- | --- |
| 4 to 41 | one machine at a time: 6 losses of power, 3 partitions (one of them one-way), a pause and a kill |
| 14.2 to 16.2 | eight machines, with 960 motes, were cut off from the rest |
| 28.8 | every machine lost power at once, the observer's too |
| 48.6 | ten machines were destroyed. Seven of them stood together, and held 28% of the motes. That also left 120 living motes as an island |

| the condition | result |
| --- | --- |
| every promise is kept | **no.** Promises 1 to 6 and the archive's were kept, and the largest blind set was 668 motes. Promise 7 was breached: all 9,219 readings that were owed in 90 minutes made it, but only 97.81% of 26,510 in three hours, and 1,011 of 2,001 in backlogs |
| four fifths of the accepted readings are held to a deadline | **no:** 30,033 of 40,919, or 73%. Hosts stalled 514 times, which excused many |
| no loss of power takes an accepted reading or a share that was counted | yes |

Of the accepted readings 40,531 sealed, and 40,850 were in the archive after the last flight. Only 6 of 56 hours were `complete`, because all motes had restarted within the window, and so were `behind`.
In the hours after no failure, the median reading sealed in 30 minutes and the slowest in 85. The backlog of the great partition took until hour 34, and the slowest reading waited 25 hours.

The two runs took 15 and 59 core-hours.

### A fault of the testbed
`frostline merge` refused the record, because one frame had no time. A shard of the channel read twice whether a mote was up, and the host stalled between the two reads. That is mended, and has a test.
To check the run, that one value among 754,881 lines was replaced by the time of the same mote's next frame. It bears only on the count of frames.

### Why the backlog was late
The simulator shows part of it. On the same basin and traffic, with only that partition of two hours, 1,751 of the 1,927 readings of the backlog sealed within their six hours, and the rest within half an hour more.
With the partition 1.5 hours earlier, the backlog was gone in a little over four.

- Each side's pages are held by too few motes to seal by votes alone, so all their readings must be sent and stored again.
- A page takes 429 readings, and a hurried round comes every 16 minutes. With 800 fresh readings an hour, that leaves at most 820 for the backlog.
- The relays are short of frames for two hours after the healing, and nearly no old reading goes then.
- After that, the leader drops up to a third of the readings that have reached it. `affordable` gives old readings only half of the frames that fresh ones leave, even when the page is closed and no more fresh ones can come.

One change was tried against the last of those. In `Closing.close`, it leaves out `affordable` when `sums[OLD] > page_readings // 2`, the page can seal, the weather is calm and the survey is not busy.
All 1,927 then sealed in time, the last with under a quarter of an hour to spare, and the busiest 1% spent 506 mJ an hour and not 519. That is one run, on the basin that showed the fault.
It is not in the release. It changes every recovery from bad weather, and those had been measured without it.

It would hardly have saved the real run, whose backlog drained at only 10 to 300 readings an hour until all motes restarted, and at about 400 after that. **That difference is not traced.** The motes' events, which would say what held each page back, stayed on the hosts' own disks, and only the observer's folder was copied off.
Hosts have since been made to send those events to the observer.
The case stays open as S5.
