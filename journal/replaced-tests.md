# Tests and rules that were replaced

A fault test's limits, timing, workload and seed may not be changed. One that is itself wrong is replaced by one as strict, and someone who did not
write the change checks it. This page is that check, for everything since commit d994524. The promises changed then, so a test of the old wording was wrong.

## What did not change
- The fifteen seasons of `tests/audit/cases.py` were compared, key by key, with the files in which the breaches were first reported. Faults, seeds, sizes, hours, flights
  and the readings of `same_id` are the same. `half_roll_call` gains the cut-short flight of hour 12, which a script used to fly.
- Seeds 1 to 100 of the first torture draw the same scenario, ambushes, layout, links and readings as at d994524, byte for byte.
- `tests/mote/test_blackout.py` is untouched.

## The checker's rules
*Forced* means that no mote could do better without breaking another promise.

| rule | in the promises? | verdict |
| --- | --- | --- |
| Down in the last hour may be counted silent | yes | Sound. Motes that it alone joins are counted silent too, which the wording leaves open. The test of churn turns the rule off. |
| A clock that loses ten minutes in an hour counts as down | **no** | Forced for a clock that stands still, since it is the only timer. Ten minutes is a choice: a clock a sixth slow is not shown to force it. |
| Another frame budget after a wipe or rollback | yes | Sound. A reboot earns none. |
| Another frame budget for forward jumps | yes: "its own clock" | Too wide: a jump of 0.36 s doubled the budget. **Tightened** to jumps beyond a minute. |
| Expiry early by forward jumps | **no** | Forced only for steps too small to notice, yet a jump of a year excused anything. **Tightened** to 15 minutes a step. |
| Expiry late by downtime and set-backs | yes | Stricter than before for a mote that stays up: one hour, not three. |
| Expiry late by hours that a rollback undid | **no** | Forced: to the mote they are an outage. |
| A wrongly clocked mote is behind until a window after its next visit | **no** | Forced where no sound root dates the boot. A jump of 0.36 s was enough. **Tightened** to over half a minute. |
| A reading's time | yes | Stricter: any skew used to excuse any error. |
| Damage and then a boot may undo the clock's setting | **no** | Forced, as damage can take both records. Still stricter than before. |
| Seals made while the fourth assumption fails are not owed | yes | Sound, and values are still checked. Wider than docs/standing.md needs: it also excuses a relapse to the roster of the deployment. |
| Spread: 20 holders outside any quarter | yes | The new wording. Stricter on absent motes. Short of a quorum, a holder of an undecoded batch is now given the benefit, as it must be. |
| A roll call needs a quorum in all | yes | The new wording, tested at both edges. |
| A roll call stands if the whole roster is retired | not literally | Forced by "no survey is stuck for good". It adds to what is owed. |
| No seal owed from a part too small for promise 1 | **no** | Forced: 41 by promise 1, and a quarter and 21 because motes do not know where they lie. |
| No seal owed before a cut-short roll call has reached the part | **no** | Forced: the motes cannot know of it. One briefed mote makes it owed. |
| A rejoined mote is excused until a window after the old roster closes | by "missed a roll call" | Forced while that roster can seal. Other excuses are stricter: all now end. |
| Copies from a neighbour are exempt from "oldest first" | **no** | A new rule, so nothing was lost. **Not forced**: a donor could pass on the drone's dating. They still go only for room. |
| An aimed seed counts with no quorum at any flight | not a promise | Only where the monitor judges every instant. The first torture still needs a decode. |
| A neck excuses by arithmetic | yes | The new wording, tested at its edges. The third that must seal is counted up to the readings' deadline, which is lenient for a short rush. |

## The tests

| test | verdict |
| --- | --- |
| `audit/test_sealing`: a backlog with 41 survivors for 40 | The old one asked for a seal that promise 1 forbids. Same deadlines. |
| `audit/test_sealing`: excuses; necks | Stricter; the new wording, with the old case kept as a breach. |
| `audit/test_planted_bugs`, `test_check`, `test_sweep`, `test_torture` | The same bugs and seeds, ported. |
| `mote/test_clock`: codewords go after the window; a clock made exact by a neighbour | Both are now forbidden, and the opposite is tested. |
| `mote/test_clock`: a long sleep counts | Now needs a visit before the sleep. Promise 3 allows that. |
| `mote/test_clock`: no history makes a moment older | Ages were checked on 10 seeds of 20. **Restored** to all 20. |
| `mote/test_source`: a failing flash with an expiry due | Nothing was due at the boot any more. **Restored**, with a sound flash as a control. |
| `mote/test_strangers`: a request under another key | The forged time was gone. **Restored**. |
| `mote/test_strangers`, `test_serving`: replayed and held-back times; a visit's time limit | As strict: held back for 10 hours, awake and asleep, and replayed across a boot. |
| `mote/test_budgets`: rounds long gone | Now needs the drone's word, as promise 2 may trust no clock. See the limits below. |
| `mote/test_standing`, `test_store`, `test_timers`, `test_power_cuts` | The same cases and more. Those of rejoining now stop at the mote's report, and `drone/test_flight` takes it on to `current`. |
| `mote/test_lateness` | Same faults, and as strict as before. |
| `mote/test_joining`: a grey link is taken | Moved to `test_links`, and stricter: in the first round. |
| `mote/tables.py` | Follows the formats: the census lost a field, and a frame holds 29 shortfalls. A neighbour's bits match its fields. The limit is the same, and at 30,000 motes and k = 8,000 only 2 bytes are spare. |
| `formats`: shared bytes | The limit rose by 4 bytes where a reading grew by 3. **Tightened**. |
| `formats`, `fuzz`: the whole-answer pull | Deleted with its format. Every byte of a visit's frames is guarded, and they are fuzzed with the same seed and cases. |
| `drone/test_flight`, `test_moving_mesh`, `test_hold` | As strict, over real motes. The rules of rosters moved to `test_rosters`. |
| `drone/test_archive`, `test_sortie`, `exports` | The archive's new wording. Narrow batches run with a window of 24 hours, since 48 is refused for them; the run is 2.5 hours. |
| `drone/test_decode`: a batch short of rank | Keeps promise 4, but see the limits below. |
| `live/test_flying`: a blackout | Only two hours had to be `unconfirmed`. **Tightened** to every hour up to the kill, and none `undecodable`. |
| `report`: too few answers | Cut from two answers to one. **Restored**. |
| `hosts`, `testbed`, `coding`, `plan` | Follow the formats. |
| `checks/outsider`, `checks/independent` | Expiry, roll calls and written-off motes follow the new wording; times and the archive are judged more strictly. The old seasons keep their faults and seeds, but more play at once. |

## Limits that no test holds against the system
- A mote that sleeps or boots again between a loss and the next visit can stay `behind` past the window. The checker starts the window again at every
  setback, as it did before, so it does not see this. The promises make no such exception.
- With 320 rounds on the index and no flight, readings wait though flash has room. Promise 7 has no such excuse, and the torture's seasons are too short to meet it.
- A sealed batch that is short of rank used to spoil its hour even under a quorum. Once a quorum's horizons are past hour 0 it no longer does, so
  `complete` rests on promise 2 alone. That follows from trusting no clock in a batch's name.
