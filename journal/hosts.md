# Many machines, with no master

These runs were made with *keepers*, which [one observer](observer.md) has since replaced. The machines were small virtual ones whose traffic went through tunnels on their
own cores, with packets of 1,500 bytes. Their processors differ by up to a factor of two, and their clocks by about 50 ms either way.

## Choices
- **A fixed pace.** On one machine the clock slows on demand. Among hosts that would need each to stay within two survey seconds of its
  peers, which at 30 times real time is a message every few tens of milliseconds, and a stalled host would hold up the rest until they gave up on it.
  It was not built. The price is idle processors: the median host used a twentieth of its core.
- **A journal for each life, copied to three keepers,** rather than a ledger on one host, which is a master, or on all, which is all-to-all.
  Since a life's file never changes once it ends, copies cannot disagree, and merging is taking the longest.
- **Outages from the hosts' own evidence,** not from the log of whatever caused them. A lab's machines also fail unbidden.
- **One roster on a majority of keepers.** Letting any keeper fly on a time-out is simpler, but two that cannot hear each other could give
  one version to two sets of members, and the seal's argument rests on that never happening.
- **The radio layer was left as it is.** A gateway hands a peer's frames to the local relay as if their senders were local. That costs a
  frame on the border one more hop on each side.

## Every run made
| run | machines | hosts, motes | s an hour | hours | `check` |
| --- | --- | --- | --- | --- | --- |
| `examples/hosts/mpi.sh`, `small.toml` | 1 | 4, 300 | 60 | 6 | all kept |
| rehearsal: each kind of failure, and a landslide | 10 of 1 core | 10, 300 | 75 | 6 | all kept |
| finding the pace: each host pinned to a core | 10 of 8 cores | 80, 3,000 | 120 | 1.75 | not run: no flight |
| **A**: `landslide-hosts.toml`, on an earlier mote | 100 | 100, 3,000 | 120 | 11 | all kept |
| a thousand hosts, 400 of them destroyed | 10 of 8 cores | 1,000, 3,000 | 75 | 2.7 | all kept, but see below |
| **B**: as A, at commit b8b7e2c | 100 | 100, 3,000 | 120 | 11 | all kept |
| rehearsal of C, small: 16 hosts lost with 3 machines | 10 | 40, 120 | 75 | 9 | all kept |
| rehearsal of C, at full load: 32 hosts lost with 4 machines | 10 of 8 cores | 80, 3,000 | 120 | 6.5 | all kept |
| **C**: `thousand-hosts.toml`, at commit 5c4c97a | 1,000 | 1,000, 3,000 | 75 | 9 | all kept |

## The survey on 1,000 machines
One run, of 11 real minutes. Each machine had three motes and one core, but for the three keepers with four. A round trip took about 2 ms, nothing was added to
it, and `--patience` was 10. The scenario has no faults. At hour 4.4 the hosts of 400 machines were killed, and seconds later the machines themselves destroyed: the 250 nearest one
point of the basin and 150 at random, by `python -m benchmarks.doomed_hosts scenarios/thousand-hosts.toml 1000`. The drone flew over the far side three survey minutes later,
called the roll at 4.9, and flew again at 8.9. The first keeper flew all three, and the run was merged and checked on it alone.

`merge` found the 400 hosts that were lost and **no other outage**: no stall and no cut excused any delay.

| | |
| --- | --- |
| `frostline check` | every promise kept |
| readings | 7,200 offered, 1,440 of them to dead machines; 5,760 accepted, 5,235 sealed |
| sealed before the loss, and after the roll call | 3,384 and 1,851. None in between; the first after it at hour 5.36 |
| left pending | 422 of the last 66 minutes, 63 whose sources died, and 40 older ones, with 44 living motes left on islands |
| time to seal: median, p99, worst | 29.4, 60.0 and 67.7 minutes. Promise 7 was owed 3,468 within 90 minutes, and all were |
| promise 2 | largest blind set 827 of a quorum of 920; 49 random motes decode, and 729 in the worst shape |
| promise 4 | 106,474 values and 190 verdicts checked |
| frames a mote-hour; most of one mote in 60 minutes | 35.6; 911 |
| mJ a mote-hour: mean, and busiest 1% | 50.3 and 139.4, over too few hours for turns to even out |
| cores of the median host: mean, and in its busiest survey minute | 0.04, 0.15 |
| the most of any host but a keeper; of a keeper | 0.05, 0.35; 0.17, 0.99 |
| lag: the median host's worst, and the worst of all | 1.9 and 16 survey seconds |
| peers of a host; datagrams that it sent | median 7, at most 14; median 28,900, at most 79,100 |
| a keeper's copies; the answers of three flights | 46 MB; 66 MB |

- **Nothing was near its limit but a keeper,** in its busiest minute. All the hosts together used 37 cores on average, so the thousand machines show that
  the design spreads, and not that it needs them.
- **A death can be dated early.** All 400 died at hour 4.4, but the record has some from 4.2: their last meters had not been copied, and no peer lived to say when it last heard them.
- The 48-hour window never filled, and no machine came back. Runs A and B have those that do.
- Three later commits change the mote, be3c550, caafbcb and 1259435 ([necks](necks.md#what-the-torture-then-found), [twin tokens](twin-tokens.md)). They were not run on many machines.
- With its rehearsals the run took 438 core-hours, of which 187 went on starting the machines.

**A batch sealed beneath a flight** could be in the last few answers only, and make its hour `undecodable` despite a quorum. No run showed it, but
`tests/drone/test_moving_mesh.py` does. The decoder could excuse a batch that most motes have never heard of, but a real loss would then be called `complete`. So the drone
decodes what it has, and asks once more if that falls short.

## The survey on 100 machines
Each had one core, but for the three keepers with two. Between any two, a round trip took 10 ms and up to 2 more, and 1% of packets were lost each
way. It is the full-size landslide cut from 62 hours to 11, so **the 48-hour window never filled**: flash reached 28 KB, and nothing expired.

Four waves of failure struck between hours 3.3 and 5.4, each set off by a round's traffic reaching a host in mid-basin:

1. one machine lost power, one was killed and one paused, for 8 to 12 survey minutes;
2. four were cut off together for 15 minutes, and a keeper lost power;
3. one was killed and came back with an empty disk, one was paused, and the first keeper was destroyed;
4. one was paused, one lost power, and one was destroyed.

In A the first three came a minute or two before the round's busiest minute, and the fourth while the basin as a whole was quiet. So B struck a little later: the
first still before the spreading had begun, and the others in minutes with 14,000 to 29,000 frames, where a round's busiest has 30,000 to 57,000.
The landslide came at hour 7.4 and the roll call at 7.8, and sealing had resumed by 8.0. The second keeper flew all three flights, and the run was merged and
checked on it alone, after the other hosts were gone.

Seal times in minutes, by `python -m benchmarks.outages RUN`:

| in the hour after the offer | readings, B | median | p99 | worst | readings, A | median | p99 | worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no failure | 2,754 | 27.7 | 59.8 | 61.8 | 2,548 | 25.4 | 58.7 | 60.4 |
| a host failed or was away | 2,316 | 21.5 | 65.3 | 67.9 | 2,532 | 18.6 | 60.2 | 91.0 |
| the landslide, before its roll call | 787 | 25.2 | 68.6 | 69.7 | 868 | 30.7 | 58.0 | 59.3 |
| no failure, after the roll call | 1,254 | 35.8 | 62.9 | 69.8 | 1,254 | 35.8 | 59.3 | 60.4 |

Failures *lower* the median, because rounds come closer together after trouble. They are paid for in frames. All of these readings sealed; left out are those of
the last 90 minutes, and unsealed ones whose source was lost or left on an island.

| | B | A |
| --- | --- | --- |
| promise 7: sealed within 90 minutes | all 5,769 | all 5,772 |
| promise 2: margin against the adversary | 80 motes | 86 |
| most frames of a mote in 60 minutes | 1,321 | 937 |
| cores of the median host: mean, and in its busiest survey minute | 0.05, 0.42 | 0.03, 0.33 |
| the most of any host: mean (a keeper), and in a minute | 0.12, 0.72 | 0.08, 0.58 |
| most datagrams that a host sent, in 22 real minutes | 69,412 | 67,887 |
| worst lag, survey seconds | 16 | 23 |
| a keeper's copies; the answers of three flights | 20 MB; 101 MB | 20 MB; 99 MB |

B's 1,321 frames were one mote's, in the calm last hour: on the trunk, it sent bursts again that were only late ([dear-hours.md](dear-hours.md)). In both runs every failure is in `faults.csv` with the right kind, and
nothing else is but a freeze of about a survey minute at most as a restarted host's motes boot.

## Bottlenecks, and how they moved
- **A round's peak, not the mean.** A host's busiest minute takes nine times its mean, so that minute sets the pace. With 37 motes pinned to a core at 120 s
  an hour, the busiest used 0.55 of it, and the mesh sent 16% more frames than the simulator for the same median seal (21.3 against 20.6 minutes).
- **The slowest host of a flight.** Pulling takes little time, but a dead host is waited for. All are dialled at once, so that costs one `--patience` however
  many are dead: the pull of 1,757 motes took 5.3 real seconds, and that of 1,800 with 400 hosts dead 5.6.
- **The keepers.** A thousand hosts that each copied every look would send a keeper 800 requests a second, so meters wait until that is about 100. Among 1,000 hosts a
  keeper then used 0.14 of a core, and the median host 0.03. The price is the last seconds of a host that dies: with one keeper's copies instead of all
  three, that run lacked one seal of 1,293 and 2% of the frames a mote-hour.
- **Too many hosts on a core.** With twelve to a core, that run's first round starved them: 2,071 stalls and 337 cuts, and its seals came 20 minutes late.
  The record says so, and the checker then owes only 57 readings to promise 7. **A clean check of an overloaded run says little about sealing**, so read `merge`'s
  count of outages first. The run shows that the keepers, the drone and the merge work with 1,000 hosts, and run C shows how 1,000 machines do.

## What the tests found
A host that was restarted within a second of a scenario's `wipe` wiped the mote again, losing a reading that had been accepted in between: the stamp beside
the flash was a second old. Now it is written with each fault that touches flash, before the mote can boot.
