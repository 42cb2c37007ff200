# Flying over real motes

## The problem
Until now a flight took no survey time, had a list of motes, could be at any of them at once, and borrowed its record of rosters from the testbed. A real drone has none of that.
[drone.md](../docs/drone.md#a-routine-flight) says how it now works. This page says why.

## What running time does to a verdict
The cover of a flight was already sound if its time is taken to be the take-off: every vote for an earlier seal is older than every visit. The other half of promise 4 was not.
A batch that seals near the end of a flight is held by the last few motes only. They call it sealed, a current quorum has not decoded it, and the old rule took that for a broken assumption and made the hour `undecodable`.
`tests/drone/test_overflight.py` starts a flight at six distances before a seal, and fails so with the old rule.

| option | verdict |
| --- | --- |
| Ask the earlier motes again, as a run on many hosts does | No. They are out of reach |
| Excuse a batch whose name is later than the take-off | No. That is one root's clock, and a round may begin before the take-off and seal after it |
| Drop the rule for real flights | No. It is the only alarm for a broken assumption |
| Hold a batch only against motes that were met after the drone had heard of its seal | Chosen. It needs no clock but the drone's, and where time stands still it is the old rule |

The alarm is now a little weaker. The first two motes that tell of a seal do not count towards it, so a flight that meets a bare quorum cannot raise it.

Two smaller things changed. A round that a mote joined after the take-off no longer shortens the cover. And a mote that evicts a codeword between a broken visit and the next no longer owes it for ever.

## What to ask for, with no going back
Null vectors and skips rely on a second pass: a mote that was passed over does not count while the batch is short. The figures are [those of the calm season's first flight](pulling.md), along a lawnmower's path. They were not measured again.

| policy | MB received | seconds on the air | without a second pass |
| --- | --: | --: | --- |
| null vectors and skips | 4.4 | 347 | a current quorum may answer, and the hours still not be complete |
| null vectors | 5.7 | 1,049 | the same, more rarely: one test in 256 errs, and one old batch that stays short uncounts every mote that kept its codeword back |
| neither | 48.1 | 2,036 | each visit that ends is a whole proof |

**Chosen: neither.** Promise 4 says *always* when a current quorum answered. Making a null vector err once in 2³² takes four of them, which is more than the codeword.
The cost is the weak point of this design. A drone that knew how many motes were still to come could skip while a whole quorum remained. That was not built, since a flight may end at any time.

## Finding the motes
| option | verdict |
| --- | --- |
| Try each id in turn | No. An absent mote costs 16 tries of 0.1 s, so one pass over 3,000 takes 80 minutes |
| Listen for the mesh's frames | No. Between rounds a mote may be silent for most of an hour. Such a frame does count as an answer |
| A call under the mesh key | No. The motes that most need the drone are those that missed a change of key |
| A call with no MAC | Chosen. It proves nothing and need not. The daemon answers it, and the protocol never sees it |

A request's wait follows duplicates and not delays. A delay that is measured from the first try takes a loss for slowness, and at a fifth lost would run up to its cap. One measured from the last try takes a slow mote for a quick one.
Only a slow mote makes a reply come twice.

## Health and versions
- Counters change between two tries of one request, and fragments of two replies do not join. So each health reply is one frame, and links come 20 at a time.
- The battery is bytes that the host hands to the mote and the mote never parses. A number in the mote's state would have been one edit away from a routing metric.
- The flash's format is in the first byte of each block's lap, which has always been 0. A record would have had to be copied at each compaction, and could be lost to damage while newer records stayed.

## Measured
In the simulator, with time running, a fifth of the drone's frames lost each way, and nine motes in reach at a time. After each flight that landed, the archive was held against the ledger, and its window had to be complete if a current quorum had answered. Nothing failed.

| run | flights that landed | heard a current quorum | a reading sealed beneath it | a sealed batch was left short | other |
| --- | --: | --: | --: | --: | --- |
| `python -m tests.support.drone.overflight 1 60`: the torture's faults on about 100 motes, flights of 10 to 40 minutes. Before upkeep was merged | 640 | 585 | 288 | 3 | 231 roll calls stood, and 67 more flights were killed |
| by hand, once: 64 motes for 450 hours with a window of 6, flights of two hours, and none from hour 7 to 337 | 26 | 26 | 26 | 9 | motes evicted beneath 25. Hours 0 to 39 were named as a gap |

On real daemons over UDP, `tests/device/test_guide.py` and `test_flying.py` ran side by side six times, on two cores shared with six busy loops. They passed each time, in 87 to 94 s.

## Wrong guesses
- I meant to visit early motes again when a batch sealed beneath the flight. A second visit that breaks off uncounts a mote whose first was good, so it can only lose.

## Left open
- The drone's clock is trusted. A board with no battery-backed clock may wake at the time of its last shutdown, pass both checks, and set every mote's clock back.
- Answers to a call are not spread in time. They rely on the radio's CSMA and on the call being repeated, and collisions among them have not been measured.
