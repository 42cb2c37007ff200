# Tests and rules that were replaced

A fault test's limits, timing, workload and seed may not be changed. One that is itself wrong is replaced by one as strict, and someone who did not
write the change checks it. This page records the reviews of such edits, each made afterwards and apart from the edit, for everything since commit d994524. The promises changed then, so a test of the old wording was wrong.
Later sections check [the restructuring](#the-restructuring) that followed, [the work on grafts, hints and daemons](#grafts-hints-and-daemons), [release 0.2.0](#release-020), [the field, the data and the co-processor](#the-field-the-data-and-the-co-processor), [everything since 31e1e7d](#everything-since-31e1e7d), [the mends since c4ef9a75](#the-mends-since-c4ef9a75), [those since 72743365](#the-mends-since-72743365), [those since 674ba182](#the-mends-since-674ba182), [those since release 0.3.0](#since-release-030), [the move to one store](#the-move-to-one-store), [the switch to pages](#the-switch-to-pages), [release 0.4.0](#release-040), and last [the mends since then](#since-release-040).

The changes since 656035e9 have pages of their own. [The third reading](third-reading.md) judges them up to 34f8e37f, [the fourth](fourth-reading.md) those up to f1557818, and [the fifth](fifth-reading.md) those since. Their authors list them by subject: [the late seal](late-seal.md), [its checker](checker-and-late-seals.md), [held readings](held-readings.md), [the bytes of a page](bytes-of-a-page.md), [small sites](small-sites.md), [channels](channels.md), [the gateway](gateway.md), [recorded landslides](recorded-landslides.md) and [two premises](premises.md).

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

## The restructuring
This review compared `tests/`, `checks/` and `src/frostline/audit` between commits 64b938e and d03d523. The syntax trees were compared without
docstrings or imports, and every difference was read. The two old black-box suites' rules were read beside the new one's.

No fault test's limits, timing, workload or seed was loosened, but for the three tests marked **Restored** below. Some guarantees of the testbed went on purpose, and are listed.

### What did not change
- No constant or rule of the checker is looser. It lost only the file of roll calls made elsewhere, with the keepers.
- Seeds 1 to 50 of the first torture, on plain and on shadowed ground, and of the aimed torture draw the same scenario, layout, links and readings as before.
  The hour of a fault that is aimed at a step of a round was held fixed for this, since it follows the protocol.
- The 11 large black-box seasons write the same layout, links, readings, faults and flights. The 11 small and live ones were compared by reading, and only `hosts` differs.
- Each black-box rule and mutation has a successor, as [their page](../one-black-box-suite.md) says. The suite was not played for this check.
  One rule is narrower: a mote that was rolled back no longer counts towards the intact quorum that must give readings older than the window. That matters only if fewer than
  a quorum are intact without such motes. Only the large seasons had the wider rule, and in `window`, the one that outlasts a window, 6 motes of 300 are rolled back.

### Every test that existed
There were 576 test functions with 1,299 cases, and there are 595 with 1,379. None that kept its name has fewer cases. `make test` runs both tiers.

| functions | what became of them |
| --- | --- |
| 532 | They kept their names. Those whose assertions changed are in the next table. |
| 26 | They were renamed with the things that they test: 1 in `audit`, 6 in `coding`, 1 in `fuzz`, 3 in `live` and 15 in `mote`. |
| 8 | They were merged in pairs, in `test_decode`, `test_incremental`, `test_pollution` and `test_budgets`. Each old case is a parameter. |
| 3 | They were replaced, and are the first three of the next table. |
| 7 | They tested the keepers, and are listed below. |

| test | verdict |
| --- | --- |
| `mote/test_stability`: a sudden need of rank | Rank now rises by steps, so "full rank" was wrong. But nothing required any more rank to be sent. **Restored**: more than twice as much. |
| `formats`: a fragment fills a frame | As strict. A fragment must now fit on the longest detour, and fills the frame there. |
| `testbed/test_process_faults`: an answer of 256 KB with a lost piece | Replies are no longer cut into pieces. The longest burst is 64 frames, or 7,424 bytes, and the test loses a reply of 12,800. |
| `support/ram_tables`: a child's entry | It counts 6 fields of a report where it counted 12. That saves 576 bytes, and only 264 to 815 are spare. The saving is real, but no test held the mote to it. **Restored**: the count comes from the mote's code, and a whole report beside a vote fails. |
| `report`: a killed run with no record of its readings | The case was dropped. **Restored**: a run without its log is refused in one line, and is not shown as having no readings. |
| `drone/test_dump`: the roster is stored before any mote is told | The hook that it tested served only the keepers. The real flight and the observer each have a test that fails if they tell a mote first. |
| `testbed/test_run_command`: the ledger outlives a kill | The same seals are demanded, but after `frostline refresh`. See the guarantees below. |
| `testbed/test_simulator`: a full disk | The same limit. The message names the log, which is now the first file to fail. |
| `exports`: a flight that saves meanwhile | As strict. Without the snapshot, both the boreholes and the readings are seen to differ. |
| `live/test_commands`: half a request; `report`: a damaged `kinds.csv`; `formats`: a flag in `Coded`; `mote/test_budgets`: huge numbers | They follow the formats. The last still gets a full page of the largest entries. |
| `fuzz/frames` | The same seed and 60,000 cases, which must now reach five states and not four. The frames drawn differ, as they do with any new kind of frame. A tenth of the signed messages, codewords aside, come by a detour. |
| `fuzz/flash` | It took a payload from a set, so a seed's input followed `PYTHONHASHSEED`, before too. It now takes the least, which is one of those that it could take. No random draw moved. |
| `audit/test_planted_bugs`, and the shared ways to play a mesh or run a command | The same bugs, scenarios and seeds. |

Seven bugs were planted by hand, and each failed its test. The first two passed those same tests as d03d523 had them, and the third had no test there.

- A parent keeps its children's whole reports.
- A root that has counted twice still sends the old rank.
- The report of a killed run does without the log.
- A parent drops only the checksum of a report.
- The export takes no snapshot.
- The drone hands out a roster that it has not stored.
- The observer hands out a roster before it has stored the answers.

### What went with the keepers
[The observer's page](../observer.md#what-went-with-the-keepers) has the list that was made with the change, which this check confirms. None of it is one of the vault's promises, and the tests still hold the motes to those while hosts die.

| test that went | what is left of it |
| --- | --- |
| `test_one_keeper_has_the_whole_record_whatever_befell_the_hosts` | The same faults befall the hosts, with the same assertions. No copy of the record is destroyed any more. |
| `test_the_drone_flies_on_when_its_keeper_dies_and_each_keeper_can_check_its_own` | The same mesh, flights and promises, with five power cuts of the observer and two dead motes added. Nobody takes over, and no part of a run is checked alone. |
| `test_a_keeper_with_an_old_disk_does_not_call_the_roll_again` | The same for the observer. |
| `test_a_line_serves_only_the_right_key_and_host` | The same three cases. |
| `test_only_one_keeper_can_call_the_roll_from_a_roster` | Ballots, leases and the recovery of a lost register are gone. A second observer on the same folder is refused. |
| `test_the_longest_whole_copy_of_a_journal_counts` | A torn tail is still dropped, in the outbox and in the log. There are no copies to choose from. |
| `test_a_keeper_takes_no_gap_and_says_what_it_has_after_a_power_cut` | Events are still shown to have no gap, through two power cuts of the observer. |
| the second merge of the black-box season `hosts` | The hosts' faults and times are the same. The lost disk is now never given back, and the observer is killed too. |

These guarantees went with them:
- The record outlived the loss of any one disk. It now lasts as long as the observer's.
- A flight was made on time while a minority of the keepers was dead. It now waits for the observer.
- A drone with an old or empty disk was outvoted. It is now stopped only if a mote that answers knows a newer roster.
- Two drones could not call the roll from one roster, wherever they ran. Now they are kept apart only if they share a folder.
- Each keeper's part of a run could be merged and checked alone.

Two more went with the one log of events:
- `ledger.csv` was there to read after a kill. Now `frostline refresh` must write it from the log first.
- Room was reserved so that `ledger.csv` could be written on a full disk. No test guarded that.

### A limit that remains
The small tables of a mote have an allowance of 3,072 bytes. Tests cap the entries of each, but none adds up their bytes. The detours' new tables (16 routes, 24 remembered frames
and 4 trails) came out of that allowance, which did not grow.

## Grafts, hints and daemons
This review read the edits to existing tests in the 150 commits up to 2d29426, and those that merges made to the mote's tests.
Four tests had been weakened, besides the two that 07e788c restored. Each is restored and passes, but for two cases that were wrong.

| test | verdict |
| --- | --- |
| `mote/test_graft`: a round outlives a relay | **Weaker.** A merge (2048774) let the round seal only some of its batches, and f36c4db had moved the flight from hour 1.1 to 1.4 on the ideal radio too. **Restored**: every batch seals, and the old cases have their old times. |
| `mote/test_hints`: no sweep (34bca95) | **Weaker** in all five cases: it counted only the searches of the motes that were struck. Only one case was wrong. While a lone mote is down for four hours the others rightly search, and that run spends 1,792 mJ. **Restored** to all motes from hour 1, but for those four hours of that case. |
| `mote/test_vain_calls`: a mote that is alone (9001ab7) | **Weaker.** It read the intended period, where it had counted metered wakes. **Restored**, beside the new demand. |
| `drone/test_moving_mesh`: 4 stragglers for 2 (c2e9bcc) | The control was wrong: with 2, the plain pull now decodes too. With 4 it fails as it should. But the real cases lost their workload as well. **Restored**: they run with both. |
| `mote/test_hints`: the limit on starting rounds (f5b6236) | It asked only for some wait. 07e788c restored the exact wait, to 1 s where it had been 30. |
| `mote/test_hints`: no second opening; a hint's bytes | They follow a field that moved and two that are new. |
| `mote/test_hints`: a clock that jumped (616f1c3) | As strict. Only the look that shows the fault took effect comes sooner. The faults, deadline and limit are the same. |
| `plan/test_plan` | The test of an outline's layout was dropped, and 07e788c brought back its demands. Exit 1 follows from the new landslide, and the calm plan must still hold. `--loss 0.1` names the old default. 19 survivors of 31 is right for a loss of at most 40%. The six-mote plan got a longer range, but tests only that settings are kept. |
| `fuzz/visits` (237af1c) | It only adds. Each case has its own generator and the new flight comes last, so no old draw moved. |
| `mote/test_upkeep`: the thief (75f17ba) | It only adds. With the first key, the flights and forgeries are the old ones. |
| `mote/test_stability`: a helper's ration | As strict. A new cap of eight waiting searches forced the burst to be spread over 8 s. The counts are still exact, over the same 100 s. The 65th search is the one that those seconds begin to earn. |
| `mote/test_rendezvous_parts` (0bfe01b) | The same values, and a new field that must be 0. |
| `support/ram_tables` | The limit is the same. A subtree's time moved from every contact to a table of its own, whose cap the mote enforces and the tests check. The other rows only add. |
| `mote/test_vain_calls`: a missing mote (4f7b66d) | Stricter: the missing mote's own search no longer satisfies it. |
| `documents/test_readme`, `device/test_guide` | As strict. A target was renamed, comments in an export are skipped, and the page is awaited for as long as its server lives. The guide's runner moved, with the same patience. |
| `device/test_provision`, `watch/test_in_a_browser`, `ram_tables` (038a667) | Stricter, each. |
| `mote/test_round_states`, `drone/test_encounters` | A new event is demanded too, and a tolerance of a tenth became an exact value. |
| `benchmarks/board/record.py` | Not a fault test. Its "busiest relay" is now the busiest that listed no rounds for a repair, which may flatter it. docs/small-board.md says so. |
| the season `daemons`: the air in a process | Sound. Links, loss, replays, forgeries, seed, speed and limits are the same. The air's lag was never a fault of the season, and is now printed. That the lag made the first run late is still an inference. |
| `checks/bench`: how a mutation counts | Sound. On a record that keeps a rule, the two counts agree. On one that breaks it, the season fails anyway. |
| `mote/test_retry_times` | It can fail. Six bugs were planted and each was caught, and each of the five tests caught one or more. |

### The safety mends, read as code
| mend | verdict |
| --- | --- |
| A paused drone (a8d0e9d) | Sound. A visit that is loose by 239 s, after a root whose clock is five minutes fast, can still make an age 172 s too great. That is within the margins of expiry and eviction. |
| No visit dates what came after it (ba4e876) | Sound. It can only make an age smaller. |
| Every landing salvages (d2adc20) | Sound. The salvage comes before the cover and the verdicts. |
| A batch that verifies spoils no verdict (e2ac36c, 07e788c) | The first let a forged batch pass. The second mended that only while a quorum's horizons were at hour 0. In an older survey, a captured mote that was met first still got `complete` with a reading left out, against two honest holders. **Mended**, and `test_small_quorums` now runs at both ages. |
| A seal takes a third of a stripe (6f65716) | Sound for stripes of 650 motes, which the default quorum ensures at deployment. A chosen quorum allowed smaller ones, which are now refused ([design.md](../../docs/design.md#very-large-surveys)). |

## Clocks, fading and the radio that sleeps
This review read every edit to an existing test or checker after 2d29426. No limit was loosened and no seed was changed.

| test | verdict |
| --- | --- |
| `cluster/test_hosts`: two tests wait for their hosts before the observer starts (ece1ead) | **A change of timing after a failure, and sound.** The old tests were wrong: they needed the hosts to boot within 8 and 11 s, and on an overloaded machine those took 14. A flight over hosts that are down rightly meets nobody. The faults, flights, power cuts and assertions are the same. What the old tests met by accident now has a test of its own: such a roll call changes no roster, and the next meets every mote. |
| `cluster/test_hosts`: the whole record | Stricter. No frame may be counted in an hour that ended before it was sent. The mend is in the testbed, and the limit of 62 stands. |
| `audit/clocks.py`, `p6_budgets.py` | Stricter. `gained` is the old sum of jumps forward, or else 0, and it is used only as an excuse. A clock that once gains over four minutes still has every jump excused, so to and fro by more than that is judged as loosely as before. |
| `audit/monitor/probe.py` | It gives the preview the time of the last visit, as the drone does. |
| `torture --clocks` | It only adds, from a random stream of its own. |
| `mote/test_stability`, `mote/test_recovery`: three figures for fading (2971088) | They follow a cap that rose from 8 batches to 12 on the ideal radio. Two workloads were scaled with it, and keep their ratio to the cap. The cap is still 8 on the radio that sleeps, which these tests did not try. **Two now run there with their old figures,** and the third's budget of 8 is what the cap had made of its 12. |
| `support/ram_tables` | The limit is the same. Two entries grew, and the new containers are counted. |
| `mote/test_retry_times`, `checks/bench/rig.py`, `checks/devices/daemons.py` | Code moved, and no value changed. |
| `formats/test_drone_formats`, `mote/test_strangers` | They follow the new field of `TimeSync`. |
| `mote/test_serving`, `mote/test_settings`, `drone/test_small_quorums` | They only add cases. |
| `mote/test_stripe_spread` | It is as it was. Its cases of 40 and 250 motes came and went with a mend (below). A survey can still get such stripes by retiring motes, and the promises now say so. |
| `mote/test_graft`, `test_hints`, `test_vain_calls`, `drone/test_moving_mesh` | The restorations of the last section have survived the merges. |
| `mote/test_graft`: the search for a relay runs to hour 2.2, not 1.2 (8e1f9f1) | As strict. The old test was wrong to count on the first trees having such a relay. Only one case of five looks further: `rendezvous` while collecting, which strikes at hour 1.92 and flies an hour later than it did. Its earlier rounds hide no failure, since both seal every batch on 200 votes. |
| `mote/relay_storm` | The review added `--fade` and `--impatient`. Without them it draws as before. |

### The safety mends, read as code
| mend | verdict |
| --- | --- |
| Three signs that a clock ran fast | Sound. Each can only date a loss later. The drone's record of visits is stored with its rosters. |
| A set-back holds frames, and makes pending readings younger | Sound. A boot recalls the budget before it allows for a set-back. Compaction copies a reading with its shifted age, so no replay shifts it twice or loses a shift. |
| A boot tries a write; the later fate stands | Sound. A fate is written only for a pending reading, so no second one follows one that was told. |
| A straggler is left out of a cover | Sound. It is then left out of the quorum too, and missing batches are still judged with it. |
| `is_polluted` asks whether most holders uphold a content | Sound. It can only spoil more verdicts. |
| A seal's share of a small stripe | Sound, but it was taken out again: five tests then failed, since a stripe of 100 motes could not seal after losing 40%. Such stripes are refused instead. |
| `take_back` | Sound, as [tree-round.md](../tree-round.md#grafts-keep-b-honest) argues. A mote neither reports nor votes while it calls, so the report that it restores belongs to the phase that it is still in. Any adoption voids every saved report. The child's readings keep their places meanwhile, and a child that has rebooted has another nonce. The timer of the old calls is not cancelled, so a child that is lost again at once may be called for twice over and given up sooner. That costs only time. |

## Release 0.2.0
This review read every edit to an existing test, helper, fuzzer, draw or checker rule after 5b7ad6f, apart from the work that made them. Three changes of the promises account for most:
*dating* (only the drone's visits date a loss), *replays* (a visit ends by itself) and *blocks* (a lost block counts as a rollback).
Six tests had lost their old workload or random draws, and one had lost three rows. All are restored, and pass.

### What did not change
- Seeds 1 to 8 of both tortures, under four sets of options each, draw the same scenarios and files as at 5b7ad6f. Tests that pin a seed draw no lost blocks, so they play what they played.
  `frostline torture` draws them unless it is given `--no-lost-blocks`.
- The tables of protocols and link layers list the same names in the same order. So the tests and fuzzers that run over them still take in the rivals.
- The names of the collected tests were compared. Each that is gone is below, or has only a new name or parameter.
- The fuzzer of visits is not blunted by the stamps. In 5,000 cases it got 3,095 answers where it had got 3,093, and to the same twelve kinds of request.

### The checker's rules
| rule | verdict |
| --- | --- |
| `catching_up`: a mote may be behind until a window after the first visit that followed a loss | Looser, by just what dating says. It was so only for a wrong clock. A freeze, or another mote's loss, still earns nothing. |
| `catching_up`: so may one that erased a round for room | Dating. The mote must be full and must lack something older than all that it holds, and the excuse ends a window after the next visit. |
| `monitor/probe` | Sound. It no longer plays a visit on a copy of the clock, since what a visit would date now is in the window anyway. `test_monitor` still compares it with real flights. |
| `p6_budgets`, `knowledge`: lost blocks earn a budget, and may take the roster | Blocks. Flipped bits earn neither, and the roster goes only at the next boot. |
| `checks/rules/archive`: a gap fails a flight | **Looser than it need be.** An old gap no longer fails every flight, but the rule takes either exit code when all gaps are old. The gap must still be said. Only `device/test_mistakes` demands the exact codes. |

### Tests
| test | verdict |
| --- | --- |
| `mote/test_clock`: no history dates a timestamp early | **Other draws.** Two went with the root's time, so each of the 20 seeds played another history. **Restored**: the same draws now make a visit by a paused drone. |
| `mote/test_clock`: a sound clock, or a root, dates the past; `test_set_back`: a slow root | Dating took the mechanism. The first is replaced by an exact date through ten times as many visits, and the last by the season `slow_root`. A root's beacon is still shown to move no clock. |
| `mote/test_freshness`: lost rounds; a missed round | **Other workloads.** Both gained visits. **Restored** beside the new ones: with no visit, the next one gives the date. |
| `mote/test_freshness`: only new damage; `test_set_back`: a wipe under a sound clock | Dating. The date is the visit's. |
| `mote/test_serving`: a sleep counts as time in a round | **Another workload**, with an earlier visit. **Restored** beside it. Both are exact, where there was a tolerance. |
| `mote/test_serving`: a visit ends; a time that was held back | Replays. Stricter: a replay gets no answer, nor does a time that is ten hours late. A case of 20 minutes keeps the old demand. |
| `mote/test_replays`: frames that were held back (a5b7004) | Stricter: 5 s for 30 minutes. But it had **another timing**, 2 s apart for 600. **Restored** beside it. |
| `mote/test_keys`, `test_strangers`, `test_serving`: a new stamp on a request | Needed, or the stamp would hide the guard that they test. The first two still fail without theirs. |
| `mote/test_blackout` | Dating. Hour 50.1 is `unconfirmed`, and a new flight at 51.1, a window after the visit of hour 3, must be `complete`. |
| `mote/test_budgets`: rounds long gone | Dating, **at a cost to promise 7** (below). The old instant is kept, and now demands a refusal. |
| `audit/test_rules`: whose clock keeps a mote behind | The deadlines follow dating. **Three rows were dropped, and are restored** at the new deadline. |
| `cli/test_fly`: a gap is said aloud | Dating. The old season is kept, with `unconfirmed`. A twin with one more flight keeps the old verdicts. |
| `drone/test_next_flight`: due at hour 60, not 59.9 | It follows from dating, since a mote can no longer say how long it has been in a round. No wording asks for it. |
| `plan/test_hardware`: settings that mend a split | **Another workload**: 80 motes for 150. The old landslide cuts off 16 of 90 survivors, which now fails a plan under any quorum. **Restored**: what the plan proposes for it must hold. |
| `plan/test_hardware`: a link budget; `test_plan`: `--tries 0` | The same 106.2 dB, from a power that the radio has. The option only skips the new search for a plan that passes. |
| `formats/test_drone_formats`, `mote/test_settings`: a survey's file that lacks a line | It is refused where it was read, since the file is authenticated whole. |
| `device/test_flying`, `geo/test_places_in_flight`: a flight that hears nobody | It says so and writes no archive. So the second now starts a mote, and demands the same places. |
| `support/ram_tables` | The limit is the same. One table is gone, and one has an entry more. |
| `support/mote_host`, `drone/test_health`, `test_incremental`, `test_rosters`, `testbed/test_faults`, `device/test_provision`, `mote/test_small_board` | They follow a format or a signature. |
| `mote/test_graft`, `cli/test_conveniences`, the tests of TSCH and polling, `mote/test_set_order` | Code moved, and no value changed. The check of sets follows the rivals. |
| `conftest.py`, `long.txt` | No test is dropped: `tests/tally.py` fails CI unless each ran once and passed. The seasons of `cases.py` are now in `make test-long`. |
| `scenarios/rough.toml`, `benchmarks/outages.py`, `p7_liveness` | The first has a new basin, but no test plays it. The second is a report. The third only lists the readings that it judged. |
| `fuzz/flash`, and all other edits | They only add. No draw moved. |

Each restored test of the mote or the checker failed when its guard was broken by hand. The restored plan was only seen to pass.

### Can the new tests fail?
Seven new seasons of `tests/audit/cases.py` all fail on 5b7ad6f, each by a breach of promise 4. Six were compared, key by key, with the files in which they were reported, and the seventh adds a flight to one.
The eighth, `narrow_flights_in_mid_round`, fails on abe774c, before its mend.
The other reported breaches are in `test_lost_blocks` (in `audit/` and `device/`), `mote/test_replays` and `device/test_mistakes`. The last plays them on simulated time, and not on daemons.

25 changes were made by hand, one at a time, to the guards of `mote/visit.py` and `mote/link/budget.py`. `mote/test_replays` missed nine, and has gained tests that catch eight:

- A visit ends after half an hour though the drone is still asking.
- Lateness is judged by monotonic time alone, or by the hardware clock alone.
- A visit refunds its opening at every request, or refunds other openings too.
- An unproven reply leaves before the flash counts it.
- An impossible count of frames is believed, or is taken as none.

The ninth leaves refunded frames in the count since the boot. That only makes the mote reserve frames on flash sooner.

### What dating costs after a long grounding
Ten motes with sound clocks took two readings an hour, with no flight until hour 360 and then one every 12 hours. Their index of 320 rounds was full at hour 296, on both commits.
At 5b7ad6f the first flight restarted sealing, and 844 of 880 readings sealed. Under dating by visits it took two flights more than a window apart: sealing resumed at hour 420, and 724 sealed.

### A loss between the votes and the seal
This checks commit 761fa4b, apart from the work that made it. Aimed torture seed 90 on the cc2420 had failed the monitor's count of promise 1. The monitor now counts a mote that had voted in the
sealing round, and held its codeword, when a fault took it.

**The old rule was wrong.** The seed was played again. All 90 motes had voted, and the root decided at hour 4.8567. Then, 2.2 s later, 57 motes lost their newest block. Seven readings sealed
in the next 2.3 s, each on 34 to 38 other motes, where 89 had held it. Promise 1 asks for *evidence* of 40 holders, and no evidence can be as new as the seal.
The count for promise 2 is unchanged, and takes only what is on flash. The whole seed now passes the monitor, with at least 43 holders at each of 2,831 seals.

| case in `audit/test_monitor` | verdict |
| --- | --- |
| A lost block, a wipe or destruction, after the votes | No breach. All three tests fail under the old rule. |
| A vote for a codeword that was already lost | Still a breach, also if a second loss follows the vote. The test fails if every voter is counted. |
| A loss after a vote in another round | Still a breach for a lost block or a wipe. But a destroyed mote had always counted, since the simulator keeps its flash. **Tightened.** |

The planted bugs are all still caught. Two limits were found by reading, and no test holds them. The excuse has no time limit: it lasts until the source votes again.
And a voter that is already off when its flash is lost is not excused, which errs on the strict side.

**The same commit broke promise 6.** It answers a *new* opening outside the budget. But a recording is new again after each boot, if no visit that set the clock has followed it.
One mote was given recordings for an hour. These are all its frames, where 1,500 are allowed:

| recording | reboots | with the old test of the budget | at 9ac07c5 |
| --- | --- | --- | --- |
| the opening of a finished visit, and calls | every 2 s | 1,415 | 1,415 |
| one opening that was jammed, and calls | every 2 s | 1,427 | **3,843** |
| the opening of a visit from before a wipe | every 2 s | not run | **3,012** |
| ten jammed openings, to a mote that has spent its budget | every 10 minutes | 1,493 | **1,509** |
| 300 jammed openings, to such a mote | none | 1,500 | **1,612** |

`mote/test_replays` missed this because it replays only finished visits. This review did not change the mote. Commit 02daf2c [restored the cap](../replayed-visits.md#calls-and-openings), and that test file now replays a jammed opening across reboots.
The guard against a detour that overfills a frame is sound, and `mote/test_detour_costs` now fails without it.

### The last edits, and the black-box suite
A further review, again apart from the work, read every edit to `tests/`, `checks/` and `src/frostline/audit` from 673e730 to 9ac07c5, and all edits to `checks/` since 5b7ad6f.
No limit, timing, workload or seed of an old test or season was loosened. Three cases of the suite were weaker than they had to be, and are **tightened**. Those three edits have had no second reader.

| rule or test | verdict |
| --- | --- |
| `audit/evidence`: the drone is never earlier than its flight | Sound. It was a rounding that put the drone before a fault of the same instant. Promise 4 sets the window by true time, so an earlier time in an answer should never have moved it. Its test fails on the old code. |
| `audit/keys`: damage while a mote is down may take its key | Justified, by *blocks* and by the rule that [checker.md](../../checks/checker.md) already gave: a corruption and then a boot. A frozen or running mote earns nothing. Its test fails on the old code. **Wider than it need be** for a few flipped bits, like the old rule for damage before a crash: see below. |
| `audit/monitor`: a seal's holders include voters whose flash a fault has since taken | Looser, but forced, as [the last section](#a-loss-between-the-votes-and-the-seal) found too. |
| `checks`: `counts_again` waits for a visit | Dating, and no more. A freeze, a partition or a wrong clock alone earns nothing. `stay_behind` still draws a breach. |
| `checks`: a mote that used over 200,000 bytes may be `behind` | Wider than dating, since the excuse has no start and no end. It excuses no mote in any season: the fullest flash held 77,823 bytes. A season that fills a flash must narrow it first. |
| `checks`: `gaps_are_said_aloud` | The looseness noted above is gone. Exit 0 with a gap needs an earlier flight that called every mote and heard a quorum, and exit 1 is a breach if that quorum was current. |
| `checks/bench`: `every_mote_counts_again` skips a flight with a doubted clock | The fifth assumption: such a flight dates nothing. No old season has one. |
| `checks/bench`: `exports_hide_nothing` asked no hours of such a flight | Too wide, since its export could have dropped them all. **Tightened** to the hours up to the last dated flight, with a mutation. |
| `checks/bench`: a second provisioning is refused or makes no first image | It passed before `--again` was needed, so it could not see two boards under one id. **Tightened**: it must be refused, and with `--again` it must make no first image. |
| `checks/bench`: a mistake is harmless if it leaves no trace | A crash passed too. **Tightened**: a traceback is a breach. |
| `checks/bench`: `an_old_or_empty_flash_does_not_count`, the air, the judge | The same kinds of fault, the same draws and the same mutations. |
| `device/test_mistakes`, `test_provision`, `mote/test_small_board`: `--again` | Provisioning twice is now refused. With the flag they demand what they did, and a new test demands the refusal. |
| `device/test_guide`: the key's number | As strict. A key's epoch is no longer its number in order, so the test looks that number up. |
| `audit/test_rules`, `mote/test_clock`, `test_freshness`, `test_serving`, `test_replays`, `plan/test_hardware` | These are the restorations above. Each keeps the case that it stands beside, with the same limits. |

A key is written twice, so few bits seldom take it. On a log of one block, 1 or 8 flipped bits took it in none of 500 tries each, 60 bits in 7, and 500 bits in 469.
So the excuse is needed for bits too, but not for few. The checker does not read how many flipped, and was left so. It matters only after a change of key, and until the next visit.

## When `csl` replaced `rendezvous`
`rendezvous` moved to `rivals/`. This section is the account of the move. [The verdicts on it](#everything-since-31e1e7d) came later, and tightened some twins.

**Every test of the cc2420 that sees only a run's files is as it was,** and so now runs on `csl`. `mote/test_rendezvous.py` is renamed `mote/test_sleeping_mesh.py`.

**A test that read or set the old layer's private state moved to `rivals/tests/test_rendezvous*.py`.** Its radio names that layer, and nothing else in it changed.
Each behaviour that a user could see has a twin on `csl`. The old tests measured the spread of mesh time, and `csl` has no such time. The twins ask instead whether
a frame that is handed to each true link arrives, within three trials (`tests/support/in_step.py`). To show that this asks no more than before, the twins of hints, merging and
calls were run on `rendezvous` too. It delivered over every link, except after a region had been away, when up to 3 of 512 failed. That was the twins' allowance there.

| moved | what guards it on `csl`, in `tests/mote/` |
| --- | --- |
| `test_hints`: resuming without a sweep; finding the time after a jump while down; a region rejoining | Twins of the same names, with the same faults, deadlines and 400 mJ. After a jump, every later round must also count every mote |
| `test_hints`: a mote that has lost the time withdraws its hint | `csl` withdraws none. `test_a_mote_that_had_lost_the_time_before_a_reboot…` gives it 28 minutes |
| `test_hints`: a recalled time goes on learning | Resuming without a sweep, and the snapshot's tests in `csl/test_parts` |
| `test_rendezvous`: a jump while the radio is on is not charged | A twin of the same name, with a real jump in the middle of a frame, and the same ten frames |
| `test_rendezvous`: groups that merge take one rate | `test_groups_that_merge_are_in_step_after_a_round` |
| `test_rendezvous`: the mesh's rate returns to its crystals' | No link clock is steered, so none can run away. `test_a_mesh_that_has_been_left_alone_for_days…` asks for every link at hour 39, at no more cost |
| `test_rendezvous_parts`: headers; shared trains; hostile headers; mesh time and its error | `csl/test_frames`, `csl/test_clocks`, `csl/test_exchanges` and `fuzz/csl.py`. Averaging times has no counterpart |
| `test_following`: branches beyond detours keep step | `test_branches_beyond_detours_listen_when_the_next_round_begins`, under the same fade, by the orders that the radio gets |
| `test_retry_times`: motes listen when the root tries again | A twin of the same name, in which only the layer's level is replaced by the period in the radio's order |
| `test_vain_calls`: aimed searches leave a part to other phases; a missing mote is searched for | `test_a_missing_mote_is_searched_for…`, in which the mote's clock has also jumped, and it must be found |
| `test_vain_calls`: the search for a silent mote falls to a third | `test_the_search_for_a_mote_that_stays_silent_costs_less_and_less`, by the meter, at the old test's point of one day |
| `test_vain_calls`: a mote samples twice as often only while alone | `csl` never does. `test_a_mote_that_was_alone_wakes…` keeps the limit on wakes once it is back |
| `test_vain_calls`: a caller lets some samples pass | `test_two_callers_that_cannot_hear_each_other…` |
| `test_vain_calls`, `test_sleepy_detours`: a Join or a Detour outlasts an exchange that breaks off | `test_a_message_outlasts_a_call_that_fails`, for both |
| `test_sleepy_detours`: what a receipt leaves out goes again | **Nothing.** `csl` sends a train once, on a detour too, and the round asks again. Only the seasons with fading links show what that costs |
| `test_replays`: a radio that was on for longer than its budget pays for | A twin of the same name and limits, which takes the time from an order's outcome |

These tests of the round only borrowed the layer, and stay:

| test | edit |
| --- | --- |
| `test_graft`, `test_lagging`, `test_recovery`, `test_stability`; `relay_storm` in the Makefile | They name the default layer where they named `rendezvous` |
| `test_vain_calls`: a flood leaves out silent neighbours. `test_sleepy_detours`: a search tries one that has failed once | They set `failures` and watch `send` at the layer's interface, where they used its contacts |
| `test_hints`: a hint survives its bytes | The time is a plain tuple, and its length is passed |
| `device/test_without_rivals` | The wheel must hold `Csl`, and now must not hold `Rendezvous` |
| `support/ram_tables` | It sums the tables of `csl`. The old layer's large tables are in `rivals/tests/rendezvous_tables.py`. Its small ones, and its sum, are no longer checked |

New for promise 6: `test_on_the_board_too_a_mote_that_keeps_rebooting_keeps_to_its_time_on_the_air`, with the limits of the cc2420's test.

## The field, the data and the co-processor
This review read every edit to an existing file of `tests/` and `checks/` that those three pieces of work made after 31e1e7d. None touched `checks/`, or a fault test's limits, timing, workload or seed.
One edit hid a defect. The case that it dropped is **restored**.

| test | edit | verdict |
| --- | --- | --- |
| `plan/test_hardware`: more motes if the loss would leave no quorum | gives the quorum that was its default | The assertions are the same. But the old input now gets a fitted quorum of 167, and the plan said that 203 motes would keep it after losing 40%. That is mended, and the old input is **restored** as a test of its own. |
| `plan/test_hardware`: a mission's time | adds the climb and the landing | As strict: the same 2%. |
| `plan/test_plan`: four tests of the advice on extra motes | removed | The advice is gone. What one asked besides, that the calm run holds, the test of the landslide asks too. |
| `plan/test_plan`: the folder's season, the map, hours past a scenario's end; `--extra` left out here, in `test_hardware` and in `test_verdict` | no extra motes | As strict for what remains. |
| `plan/test_plan`: budgets that fail; `device/test_provision`: two refusals | give the quorum and holders that were their defaults | The same surveys and the same messages. `plan/test_small_surveys` has what happens without them. |
| `device/test_guide` | the archive is in the survey's folder; the body serves a second guide too | The same assertions. |
| `device/test_mistakes`, `live/test_commands`, `watch/test_archive`, `watch/test_in_a_browser` | a date stands before each hour | Stricter, since they still ask for the hour. The browser unfolds the workings first. |
| `watch/test_run` | reads two counts from the tiles, not the header | As strict, and it asks for two more. |
| `documents/test_readme` | goes on into the guide to pandas | Stricter. The script still stops at the first command that fails. |
| `testbed/test_process_lock_step`: settings that refuse a sleeping radio | `up` is left out | `up` now runs one, which `live/test_sleeping_radios` tests. The other two must still refuse. |
| `testbed/test_process_lock_step`: no field is lost | more orders, and lists are compared | Stricter. |
| `support/bench`, `desk`, `scripted_radios`; `fuzz` | new options and a new fuzzer | The defaults are the same. The scripted radios run on `TimedAir`, as the simulator now does. |

[The second reading of the sorties](../field-plan.md#what-a-second-reading-found) changed one of their own tests: a flight that abandons another now gives `--start-over`. A new test demands the refusal without it.

## When `csl` met the whole suite
None of these edits changes a limit, a fault's timing, a workload or a seed.

| test | edit | why |
| --- | --- | --- |
| `csl/test_aimed`: motes that a crash took out of a round | It waits until more than 25 of the motes to be struck are in the round, where it asserted that. It now also demands that this is still the first round, with over 50 collecting | It looked as soon as 51 motes were collecting, and asked that 26 of them have even ids. That is the toss of a coin, and says nothing of the system. What it demands after the crash is the same |
| `device/test_one_archive`: a note that cannot be written | A reading is sealed before the flight | Since [a first image vouches for nothing](../last-breaches.md), motes are behind until their first round, and a flight before that rightly exits 1. It still demands exit 0 and the warning |
| `rivals/tests/test_mesh_time` | `MeshLink` is renamed `MeshTimeLink` | The drone has a class of the old name, so the wheel seemed to hold a rival |

**Some tests had become weaker without any edit.** `test_hints` (resuming without a sweep) and `test_vain_calls` read what the meter calls `discovery`. The radio metered all wake-up frames
apart, as `waking`, and those are nearly all that a sweep costs. So ten sweeps after a blackout came to 470 mJ, where the limit of 400 was meant to allow none. Wake-up frames for anyone
now count under their order's purpose, and the limit again allows no sweep.

## Everything since 31e1e7d
Every edit to an existing file of `tests/`, `checks/` and `audit/` was checked against the diff and the contracts, apart from the change. So were the later edits to the new fault tests.
The three sections above were not relied on.

### Loosened without right
Each is tightened, and passes, but for the last two.

| test | what had been eased | now |
| --- | --- | --- |
| `test_hints`: a region rejoins. `test_sleeping_mesh`: groups merge | The old demand was of every mote. The twins let 3 links fail, because `rendezvous` does by their measure | No link may fail |
| `test_hints`: a region rejoins; a mote whose clock jumped finds the time | The trial of the links *began* at the old deadline, and ran on for up to 9 minutes | It ends by the old deadline |
| `test_hints`: resuming without a sweep | The flight had moved 12 minutes later, and out of the time whose energy is counted | It is at its old hour |
| `test_vain_calls`: the search for a silent mote | 0.6 of the first cost after a day, where the old limit was 0.55 | 0.55. The old point at 500 hours has no twin |
| `test_mistakes`: the drone knows a first image that was put back | The first flight had moved from hour 0.1 to hour 1 | Both are played. The early flight must exit 1 |
| `test_radio_rules`: the meter counts every sample | It was pinned to `rendezvous`. Only scripted orders guarded the count for `csl`, on which every figure of energy rests | A twin counts them in 64 whole motes. It agreed exactly for 58, and to 4 samples in 139,000 for all. Its limits are 1% a mote and 0.1% in all |
| `test_hints`: a mote that had lost the time before a reboot | The old test demanded that the hint be withdrawn. `csl` keeps it, and the twin's 23 minutes are really 28 | **Not tightened.** By the same trial `rendezvous` is back within 17 minutes, and `csl` not within 23. No promise names that time |
| `ram_tables`: a received train | Its own table, of 6.5 KB, was dropped, since it is to lie in the room that open codewords leave. No test held the mote to that | **The mote did not keep to it:** `_train_room` left out the spare rows that are kept for peers. At k = 800, 44 of 8,664 trains in 3,000 motes overran that room, by up to 3,828 bytes, and in 1,200 motes by up to 4,248. The sum has 1,397 to spare. [The check's record](../verification.md#a-check-under-load-with-csl) says where that stands |

### Looser, and allowed by the contracts
| test or rule | edit | why it stands |
| --- | --- | --- |
| `test_mistakes`: a survey that is deployed at leisure | 5 motes are `current` at the first flight, not 6. The sixth must be a window later | A mote may be `behind` after any boot, until a window after a visit. The flight must still be `complete` |
| `test_mistakes`: a few wrong motes; the operator's word; a backup from before a change of key. `test_one_archive`: a note that cannot be written | The first flight waits for the first round | The same. The old forms of the first three were run, and fail where they ask exit 0 of a flight before that round. A new test has such a flight |
| `checks/bench`: `every_mote_counts_again` | A first boot excuses a mote that was cut off or paused at the first seal | The same. The excuse ends a window after a roll call hears it, and the quorums that are decoded still take that mote |
| `checks/bench`: `daemons-planted` | All motes get their first images back, not a quorum | It tests the rules, and needs a fault that does harm. The old fault is now `test_a_quorum_that_is_set_up_again…`. The season was run, and all three rules saw the new one |
| `audit/clocks`: drift on the board | 74 ppm, where the cc2420 has 40 | It follows from the board's crystal, and is tested on both sides of the limit |
| `test_sleeping_mesh`: groups merge | Its deadline moved from 18 to 90 minutes after the healing | The original had no partition, and set rates by hand, so it gave no such deadline. After 18 minutes `rendezvous` lacks 10 links and `csl` 6 |
| `test_sorties`: no fault between sorties hides a reading | What is owed had sealed by the time that the flight claims | That is the wording of promise 4. It also gained the demand that a current quorum gives `complete` |

### As strict, or stricter
- **`peak_on_s`.** The old meter did count hour 0 twice: it tested for hour 0 after the hour had been advanced. Later hours are unchanged, and the checker still takes the hour's sum if that is more.
- **`audit/clocks`, `audit/timeline`.** Any damage used to excuse an undone setting. It now takes two blocks or two bits. That excuse is for [a known breach](../../docs/known-issues.md), not for anything that the contracts allow.
- **The other two pins of `test_radio_rules`.** `test_board_rules` plants the same two faults under timed orders.
- **The rest of `ram_tables`.** The cap on neighbours is lower, and is asserted. The mote does cap the steps that wake-up frames can add.
- **`test_only_the_last_flight_can_go_on`.** `--start-over` does what the bare command did, and a new test demands the refusal without it.
- **The helpers of `test_sorties`, `test_hardware` and `test_small_surveys`,** and the restored case of `test_hardware`. The inputs and demands are the same, or more.
- **`csl/test_aimed`.** Waiting for the precondition leaves the strike and the demands as they were. The drone's test now flies when 2 motes are in a stage, not 7, which moves its aim and no demand.
- **`test_graft`, `test_lagging`, `test_recovery`, `test_stability`, `test_replays`, `test_retry_times`, `test_following`** and the other twins of `test_vain_calls`. They guard the default layer, with the old faults and limits where the old test had any.

Nothing guards what a receipt did on `rendezvous`, since `csl` has none. The small tables of `rendezvous` are no longer summed, and peers are not held to promise 6.

## The mends since c4ef9a75
Each edit was checked by someone who had not written it: in the review of its own mend, or in a last review, which also compared the whole diff of `tests`, `rivals/tests`, `checks`
and `audit` with the edits that had been declared. That found no looser limit and no new excuse. The last review's own edits, in the first table, have had no second reader.

### Three fault tests that failed when the frames changed
New frames make a seed run differently. All three had been eased.

| test | why it failed | what had been eased | now |
| --- | --- | --- | --- |
| `test_retry_times`: motes that were cut off or rebooted | At d1909df7 the crash left the root with 4 members, so it tried again while 82 other motes were still in the old round. The retry counted all 150. The test rests on the draw for its set-up | It asked for a quarter of the crashed motes, not all | **Restored** as it was. It passes, since the frames have changed again |
| `test_hints`, `test_rendezvous_hints`: resuming after a rollback | The test was wrong. The tenth that is drawn now holds the next root, which loses the record that named it, so it cannot take its turn | That mote was spared | **The workload is restored,** with every limit. It demands exactly one election if the root was struck, and otherwise none. The case that spares the root is played too |
| `test_hints`: a clock that jumped to zero | **The system is wrong.** Five calls of mote 11 to its chosen parent go unanswered, and `csl` aims the sixth at a standby sample, 15 s later. By then that parent and the two other candidates take no more children. The jump has no part in it | "Every round counts all 64" became an expected failure, under a known issue that did not describe it | **Not mended.** That assertion stays, expected to fail, and [S5](../../docs/known-issues.md) describes it. The case must still keep every promise, count the mote that jumped, and miss at most one other |

A mend would have a mote turn to another candidate before a slow try. It has not been tried. Only this seed shows the bug, so a change of the mote may hide it: cutting a joining mote off for 6 s did not show it in four tries.

### Checked in the review of their mend
All are as strict, or stricter.

| review of | tests | edit, and what it leaves |
| --- | --- | --- |
| A3 | `live/test_commands`: status | It had asserted the bug, and now demands the refusal |
| T1, A1, A2, A8 | `live/test_commands`, `process_rig`; `drone/test_archive`, `test_versions`, `test_export`, `watch/test_archive`, `test_sorties` | New framing, and how an archive is opened. An hour with a lost batch stays `undecodable`. The test of format 0 now upgrades a reader's copy |
| A4, A7, A9 | `test_mistakes`, `test_sorties`, `overflight`; `test_freshness`, `test_keys` | `--recover` for `--newest-archive`, which no test now shows on a backup or across sorties. Beacons carry the roster's mark |
| M2, M3, M5 | `test_store`, `test_losing_blocks`, `test_mote_formats`, `test_declared_once`, `ram_tables`; `test_planted_bugs`, `test_round_states`; `test_fly`, `test_scale`, `test_rosters` | Eviction counts readings, and only `test_eviction_order` now shows that a backlog is recognised. Motes that store nothing replace dead flashes. A wipe of all breaks exactly promise 7. A planted quorum is nearer the true one |
| the daemon | `test_asleep`, `test_adapters`, `test_lost_blocks` | The sorties go over motes that heard the first round, which 7 runs of 25 had wrongly assumed. A chip has mode 600. A seventh mote makes the sound ones a majority |
| the exports | `watch/test_archive`, `test_in_a_browser`, `test_one_copy`, `test_analysis`, `checks/bench/rules`, `tally` | Profiles carry times of their own. A period that has not ended is not complete. The rule judges the same hours. An expected failure needs a known issue |

### Checked in the last review, by reading
| test or rule | edit | verdict |
| --- | --- | --- |
| `checks/history` | Hours after the take-off may be shown. A refusal may be `held_up`. A flight may lose its archive | As strict. Later hours must be `unconfirmed`, and the last must have readings. `held_up` needs a pause of over 50 s during the request. Only those two rules were read |
| `audit/test_archived`: wrong hours | The bug is planted in `every_hour` | As strict: the export reads that, and the four flaws are the same |
| `test_mistakes`: a forged roster | A sound flight comes first | The assertions are the same. It is narrower: with an archive that has never flown, the way on is now `--recover` |
| `watch/test_archive`, `test_damaged_archive` | Compared means share one set of instants. The survey has 2 holders, and there is one more cause. The open query reads another table | As strict: the values are still exact. The test of the means is newer than c4ef9a75 |
| `audit/monitor/holdings`, `p4_archive`, `probe`, `record` (not declared) | Copies have a record of their own, which is counted. A damaged archive is a breach | The same codewords count as before. The rest is stricter, or follows a signature |
| `test_lost_records`, `test_targets`, `checks/bench/air`, `support/bench` (not declared) | A further case, new arguments and names | No demand is dropped |

## The mends since 72743365
Every edit to an existing test, check or rule was read by someone who had written none of them, and the old forms of the doubtful ones were run on the new code.

### Eased without need, and restored
| test | what had been eased | now |
| --- | --- | --- |
| `test_flights_on_time`: motes stay current (A14) | It sealed a reading first, and judged only the last two of seven flights | As it was. It passes |
| `test_timeouts` (T9) | 50 s where the limit was 3 s | The old test stands beside the new |
| `known/test_motes`: after an upgrade (M16) | It ended at hour 84, not 109 | Its old form passes since a later mend, and is in `test_room`. The shorter one is a new test, of the wait that is left |
| `test_long_trains` (S2) | Only trains of 17 frames or more were judged | None may be missed |
| `report/test_gaps` | It flew at 0.9 of the round, not 0.5 | Both. At 0.5 no round is open yet, and there must be no gap |
| `test_sorties`: a batch of an earlier sortie | 30 motes, since the batch of 9 decodes (A12) | Both. The 9 must give the reading, and confirm nothing |
| `watch/test_archive`: compared means | Its sensor failed at hour 90, not 60 | Both. At 60 it has no mean |

### `met_at_once`
It hides no false `complete`: it only dates a first meeting earlier, so the drone calls more hours complete than the real one would, and each is still held to what sealed.
The tests on a `Desk` were also run without it, but for `test_room`, `test_twins`, `watch/` and `known/`. Those that failed had demanded a `complete`, a `current` or an exit 0 in the first window, and none hid a reading.
It does hide that cost of M9. `test_first_images`, `test_guide`, `checks/bench` and `checks/history` fly without it.

### As strict
| test or rule | why |
| --- | --- |
| `test_store`, `test_budgets`, `test_small_board`, `test_lost_records`, `test_drone_radio` | They had asserted the bug (M11, M13, A16, A18, A19). They now demand that all is kept, or the refusal and its way on |
| `test_mistakes`, `test_sorties`: an open round; `test_serving`; `test_twins` | A round is open only from the report on, and motes may abstain. The set-ups reach the same state, and the demands are the same. That of `test_sorties` had been overlooked, and failed |
| `test_mistakes`: a gap fails flights | A sound flight comes first. A loss before any flight fails only the first, though its hours stay `unconfirmed` (C24) |
| `test_stalled_line` | A clock that only the waits move stands still once the patience is spent. The limit is the same |
| `test_lost_setting`; numbered sorties; `test_places_in_flight`; `archives.txt`; `uncount_lines`; `test_guide` | A right time is demanded of the export, not of the stamp. The others are set-ups that a mend now refuses, or hours that M9 leaves `unconfirmed` |
| `test_daemon`: a full flash; `fuzz/visits`; `Desk.fly_with_the_backup` | An upload, an early opening and a stale `--out` are now refused sooner. The set-ups get past that, and the demands are the same |
| `ram_tables` | One cap rose and another fell. The sum is still held to 64 KB |
| `checks/bench`, `checks/history`, `checks/devices` | A first flight comes before the load. `daemons-planted` needs another fault since M9, and all three rules see it. `daemons-mishaps` flies its backups with a copy of the survey's file, or they would be refused before they met a mote. `checks/devices` was only read |

### Looser, for safety
A mote that is added between sorties joins at the next roll call, not at the one that it answered (`test_sorties`). A backup that missed a flight needs nearly all motes, not most, before an hour is `complete` (`test_lost_records`).

### Older excuses and eased tests
| excuse or test | now |
| --- | --- |
| `audit/keys`: any damage excused a lost key | It takes a lost block or four bits, since the key is written twice and one bit of a record is put right. `test_keys` aims three at it |
| `checks`: over 200,000 bytes excused `behind`, and erasing | Gone. No season fills a flash |
| `audit/clocks`: two bits or blocks excused an undone setting | Only for a reading that is marked `in doubt`. One that is `corrected` had been excused any later jump, and now only four minutes a step, as [design.md](../../docs/design.md#why-wrong-clocks-do-no-harm) says |
| `checks/bench`: `every_mote_counts_again` excused a first boot | Gone |
| The monitor counted a voter that had lost its codeword, however long before the seal | For 15 minutes at most. No evidence can be as new as the seal, so promise 1 asks no less |
| `test_hints`: a mote that had lost the time | 17 minutes, as on `rendezvous`, and no longer 28 |
| `test_vain_calls` at 500 hours | It has its twin in `csl/test_parts` |
| `csl/test_aimed`: the drone at each stage | At 2 motes and at 7. Seeking a parent is met at 2 only: with 7 asked of every stage, the moment never comes |
| `ram_tables`: a received train | `test_long_trains` holds the mote to it |
| `test_sleeping_mesh`: groups merge | Still 90 minutes. All links work after 45, and one does not after 30. It rests on when the next round falls, and promise 7 gives a backlog 6 hours |
| What a receipt leaves out | No twin. `csl` has no receipts, and no promise names them |
| First flights that wait for the first round | Since M9 no first flight is owed a `complete` |

## The mends since 674ba182
Every changed test, checker and model up to 4e420a9e was read. No limit or seed of a fault test was eased, and no test was dropped.
Seeds 1 to 30 of the first torture draw the same scenarios. So do 1 to 20 of the aimed one, but that two of the faults that aim at a step of the protocol come up to 12 s apart.

### What the checkers allow wear
| allowance | verdict |
| --- | --- |
| A mote whose flash fails counted as down, in every rule | Too wide. It owed no standby and no answer to the drone, and any failure put its expiries off by its whole length. **Tightened:** it must listen unless it booted on an unreadable flash, and answer if it can read. An expiry may wait only for the end of a failure, or for hours that a boot in one made it forget |
| It counts as silent for promise 7 | Kept. It must refuse a reading that it cannot write: with 40% of the motes failing one write in a hundred, 97.7% sealed in time. But so many silent motes excuse any delay, so `test_flashes_that_fail_now_and_then_…` now holds the accepted readings to 90 minutes |
| An unreadable flash need not give its pending readings, and rules out no holder | Also for a mote that was `current`. **Tightened** to one that is `behind` |
| It need not count towards a quorum | Sound: only while it is `behind`, and while the failure lasts |
| It need not answer | Kept. No promise owes an answer, but it is not forced: a read that fails breaks the reply off, and is not tried again. One read in a hundred silenced a mote in seed 14 of `torture --aimed --wear --radio cc2420` |
| Any two blocks that revert excused a wrong time with no mark | Forced only if all blocks since the setting revert, which is a rollback. **Tightened** to as many as the meter shows to have been written. On a flash that is already full the meter shows none, so there it is still two |
| A host whose last events are lost counts as frozen | Sound, since nothing of that time can be judged, and `merge` says so |

The order of evictions is a new rule. It leaves out motes that have booted, which the monitor still judges.

### Tests and the model
| test | verdict |
| --- | --- |
| The known bugs A14, A24, M10, M18, S6 and T10, and one each of A15, M15 and S4 | The same seasons now pass with the same demands, or more. What is left of A15, A24, M18 and S4 has new tests that are expected to fail |
| M15: a late expiry | What is left, a lost `lead.txt`, had no test. **Added** |
| M15: a full disk | The old set-up, in which no write succeeds, is still expected to fail, under a new name |
| `test_hours_before_a_late_first_flights_window_are_trouble` | It had asserted T10. It now really loses a reading, and its old season is `test_or_no_mote_had_erased_anything` |
| `test_fates_outlast_a_torn_line_and_are_capped` | It had asserted W9, and no longer reopened the file. **Restored:** every fate is asked of the file |
| `test_dump`, `call_on` | They set the pace that keeps a request valid for half an hour, as it was. A new test holds the testbeds to five seconds |
| `live/test_commands`: `submit` to a mesh that is down | Exit 1, as O19 says |
| `test_torture`: a storm has every fault | But for the two new ones, which `test_wear` demands |
| `test_process_lock_step` | Three more faults |
| `test_changed_flash`, `test_drone_radio`, `test_decode`, `test_drone_formats`, `checks/devices` | New fields and seams, and the same demands |
| `test_versions`: the checksum of the layouts | It was changed under the same number, which [was a bug](../bugs/two-layouts-under-format-4.md). The format is now 5, and the cases for 3 stay beside those for 4 |
| The model | Two searches of first images go without the drone's new rule, and have the same counts of states as before. In `copies-and-losses` a batch seals and a rebooted mote is `current`, so it does not hold in vain |

No test shows what is left of A14 where less than a quorum follows the first sound mote, of A15 among hundreds of motes, of M18 after a recent restart, or of S4 for a frozen mote.

### Can the new tests fail?
They were run on the source of 674ba182, and those of the last three mends on that of d20cbb2a. Each mend has a test that fails there for its bug's reason, but for the bound in the kernel radio's `receive`, which has none.
Six that fail there only for a name that is new were run on today's source with their rule taken out, and each then failed.

## A second reading, since 9763a608
Every changed test, checker and rig was read again, also those that came and changed within these commits. The model and the programs in `checks/` did not change, and no limit or seed of a fault test was eased. Two tests had the timing of their fault changed.

### Looser
| rule or test | verdict |
| --- | --- |
| `p3_no_loss`: an expiry may wait for the end of a flash's failure | Stricter for a long failure that is long over, but looser for short ones. Each excuses the hour after it, and those add up: ten failures of 36 s excuse an expiry that is eight hours late, which 9763a608 calls a breach. **Tightened:** the old rule holds beside the new |
| `test_a_boot_without_the_coprocessors_clock_misdates_nothing` | It had asserted [a bug](../bugs/stale-radio-lead.md). Where the co-processor's clock was the wrong one it now demands the mark, and not the right time, which no mote can know. But it allowed any time. **Tightened** to the jump between the two clocks, as in promise 4. A mote that no flight has met must now mark such a time too |
| `test_a_scrub_cut_short_by_the_chip_…` | A scrub now tries a read again, so the chip must fail for longer to cut it short. That left the single failure untested. **Restored** as a second case |
| `test_rendezvous_retry_times`: the crash comes once most of its motes are in the round, and not after 20 s | **Its timing was changed after it had failed,** at the count of motes that are out of the round. The test was wrong: after 20 s the round has 32 of 150, as at 9763a608, so the others could join it after their boot. The new one fails without the rounding to retry times. The old crash breaks no promise, and is **restored** as a test of that and of the retry's time |

### As strict, or stricter
| rule or test | verdict |
| --- | --- |
| `unread_by`, `listening`, and blocks that revert | Each excuses only a part of what it did |
| A mote whose flash fails reads need not answer | As before, but wider than it need be since [reads are tried again](../bugs/flaky-reads-silence-a-visit.md). **Tightened** since: a mote that has not booted meanwhile must answer if at most one read in ten fails |
| `LocalCluster.merge` says `stopped_early` | Sound. All its callers end a run of 1,000 hours early, and a hole is refused all the same. The test of a cut log merges without the word, as do `checks/seasons/hosts.py` and the examples |
| `test_a_mote_whose_clock_stands_still_…` | The old rates have their old verdicts, and three are new |
| `test_a_backup_that_has_missed_a_flight_changes_the_key_only_for_named_motes` | The option has a new name, and the demands are the same |
| S4's outage | The same season must now pass. The one that is expected to fail has no flight before the outage |
| `test_versions` | The checksum changed once more under the number 5, before any release had it |
| `test_in_the_air`, `freeze_root`, `refill_after_an_outage` | New parameters, with the old values for the old tests |
| `ram_tables` | Two more tables, within the same 64 KB. An own reading's new flag takes no bit, since the flags matter only while it is pending and has not passed, and three bits hold the states that are left |
| `test_it_is_also_where_a_lane_or_a_sortie_ends` | Its six random layouts gave way to one that shows the bug. Those six pass too |
| A second test of [an untold fate](../bugs/compaction-dropped-an-untold-fate.md) | It went with a second mend of that bug. Its kills lose no fate today either. It fails only in that the reading is dropped one call later |
| `test_a_mote_that_is_met_before_any_that_has_the_key_…` | It compares with the new key, since the other mote may still hold the old one too |

## Since release 0.3.0
The diff of `tests/`, `checks/` and `audit/promises/` from a1ef43ab to 7b897782 was read, with the authors' own lists. That covers loggers' files, plans, the live page, expiry, verdicts, thin shares and the small board.
New files were not reviewed, nor were changes to them. The checkers were read, and not run.

### Looser
| rule or test | verdict |
| --- | --- |
| three tests of `test_fates` on fast clocks, steps and restarts | They were deleted with the daemon's record of its clock's lead. But half of each said "never within its window", which promise 3 still says. **Restored** with the same times, and room made short. **7 of the 16 cases now fail,** and all passed in 0.3.0. They are expected failures of M15 |
| `p3_no_loss`: a flash is short of room from 196,608 bytes | A scenario may have a flash of 16 MB, where both new rules lapsed at about 1% full. **Tightened** to three quarters of the survey's flash, with a test |
| `test_pymavlink_loads_each_mission…`, `test_each_sortie_fits…` | With return to launch, one put the take-off at the path's end by itself, and the other skipped the last item. **Restored:** the last waypoint is the take-off, and the last item is the return |
| `test_times_are_not_taken_for_utc_against_their_heading` | Its refusals are replaced. That a time's own offset outweighs the heading had gone. **Restored** |
| `test_a_table_that_may_be_cut_within_its_last_place_is_refused` | A typed layout must now be accepted, and a cut one looks the same. The last value is named. Looser by that choice, and left so |
| `test_nor_if_the_notes_of_its_set_backs_are_lost` and four more of `test_set_back` and `test_source` | The records that they damaged are gone. Their clock that goes to and fro was tried 20 and 200 times, and expires nothing early |
| `p4_archive` does not judge thin shares, and `p2_quorum` attacks 160 of their groups at most | Each says so in a note. Runs with whole codewords are judged as before. **Open:** a thin run's pass says nothing of its archive |
| S9's seed 1 became seeds 2, 4, 1 and 3 | **A seed was changed,** of an expected failure. Seed 1 stays, and a mend must pass all four. Until then only the first that fails is held to the other promises |

### As strict, or stricter
| rule or test | verdict |
| --- | --- |
| "neither sealed nor expired in time", in `audit/` and `checks/`, and the tests of late expiry | Promise 3 no longer says it. Each checker now refuses an expiry for time alone, and owes old pending readings. Those in `checks/` take 64 pending readings for no room, which is wider than need be |
| the other tests of early expiry, by `expired_for_room` | The same times. They still show that the reading can expire afterwards, where they did before |
| `complete` is judged by `complete_as_of`; gaps begin later; A23 and A24 assert dates | As promise 4 now says. "Stays complete" also demands that the date moves on. The new rules that a verdict lasts were too wide in `bench/` and `history/`, where a missing reading excused any change. Only `undecodable` should be excused |
| a first flight exits 0 and names no gap | As promise 4 now says. The page's alarm for a late one left `test_first_images`, and is in `watch/test_sources` |
| `--give-key`, and a wiped mote that had the key | The contract changed. That a retired mote gets no key is now a passing test |
| `test_a_radio_that_sleeps_is_in_reach_for_two_calls` | The new inequality implies the old for the sleeping radio. The control on the ideal one is a difference now |
| `test_no_leg_comes_under_its_clearance`, `test_a_seal_keeps_its_spread…`, `test_the_try_works…` | The same limits and numbers |
| hours as temperatures in `watch/test_archive`; reports in `exports/test_analysis` | Scaled exactly, or added as set-up. No expected `complete` changed |
| `test_the_page_opens_on_…`, `test_the_page_and_the_metrics_agree…`, "not home yet" | Each gained an assertion or counts more |
| -9999 in `live/test_commands` | It is a missing value now, and another bad row keeps the test's point |
| `roots.py`, `ram_tables.py` | The same rule in the factory's order. A renamed table, two new ones and one gone, within the same 64 KB |
| the checksum of `test_versions` | It changed several times under 7, which no release has had. The layouts were listed on both sides: only records and visits differ, and no frame between motes, so `between6` is right |
| `p5_stale`'s junk file, `test_links`, `csl/test_frames`, `test_stability`, `test_drone_formats`, `test_flash_file` | The same values by other calls. `test_links` no longer passes through a `Hello`'s flags |
| the battery's life in `test_report` | It includes the processor, at the same tolerance |
| four rows that left `checks/suspects.md` | Three have tests. The fourth was not played again, and is among what safety assumes |
| `history`: a budget's hour is 100%, not 97% | Stricter |

The review itself changed `test_a_time_that_cannot_be_is_marked` and `test_load_has_them_as_flags_and_in_no_mean`, which now also want the values out of the series. Those two await another reader.

## Since 7b897782
Every change to an existing test, rig or checker rule up to 1c661ac5 was read, by someone who made none of them. No limit, timing or seed of a fault test was eased.

### Looser, or broken
| rule or test | verdict |
| --- | --- |
| `test_the_windows_that_are_promised…` at k = 3,200 | It had come to ask only the flash's checks. That k is now refused for the radios, as promise 7 asks. **Tightened:** it must be refused for that and nothing else. So a week at k = 3,200 fits the flash, but no thin survey may ask for it |
| `catching_up`: with thin shares a copy refills, and only 48 hours are owed | As the promise now says, and other protocols are judged as before. Nothing showed that it could still fail. **Added:** a wiped mote that copies nothing is caught, and a sound one passes |
| `history`: a sound source is not silent, unless it logged a gap of its clock | **Eased after it had failed.** The rule was wrong, since a busy machine does hold a daemon up, and the archive must then say so. But the excuse is the daemon's own word, so one that logged false gaps would pass. **Open:** the recorder has no measure of its own of a daemon's stall |
| `history`: a flight over all puts the deadline off, unless it awaits only motes whose flash was made to fail | **Eased after it had failed.** Sound: such a mote may not have given all, the fault is in the recorder's own record, and the deadline then errs early. The rule that a deadline is true has no such excuse |
| `history`: a pause of 50 survey seconds is a cause of `held_up` | Only for an offer with no `uptime_s`, which only a new option makes, and as deploy.md says. Others are held as before |
| `test_one_that_is_missing_at_the_start…` wanted a reading accepted with no radio, and now wants it refused | Reversed on purpose, so that a second board takes no reading under the id. It is as exact, and a new test keeps the old demand for a radio that fails later. **The price:** a mote whose radio is dead when it starts logs nothing |
| `sources.csv` became `missing.csv` | The recorded history and its test's fixture both kept the old name, so that test passed while `make history` could read no export. **Mended,** and a history of 18 hours then passed |
| `test_a_sound_run_passes_and_check_says_that_no_archive_was_judged` | It failed once thin archives were judged. **Replaced:** it demands the complete hours |

### As strict, or stricter
| rule or test | verdict |
| --- | --- |
| `test_a_time_that_cannot_be_is_marked`, `test_load_has_them_as_flags_and_in_no_mean` | Stricter. The flags are still compared whole, and the values must now be there and not in the series. A new test has the time that keeps its values |
| `p4_archive` judges thin runs; only `undecodable` excuses a lapsed verdict; `p3_no_loss` by the survey's flash; hours between flights after a roll call | Each excuses only a part of what it did |
| `test_nor_are_expired_readings_called_lost…`: room for 5 readings, not 9 | With 9 nothing expired, and it failed. Its scenario and demands are the same |
| `test_with_a_block_that_cannot_be_read…` | It names a block of readings where it named block 1, since a bad block that is free no longer stops a mote. Seven new cases tell the two apart |
| `test_a_polluter_that_one_page_exposes…`: 100 liars, not 40 | Stricter, and it now shows that the first page fails alone |
| `test_check_judges_the_archive_of_a_run_with_faults`: 13 complete hours, not 12 | Hour 15 begins with the flight after the restart, so it is owed. No breach is allowed, as before |
| `test_so_it_does_when_the_source_has_restarted_meanwhile`, and eight cases of early expiry | Expected failures that must now pass, with the same times |
| `known/test_benches` was deleted | Its case is in `test_dating` with two more, and must now be refused as `held_up` |
| the checksum of `test_versions` | New fields and a new request of visits, under 7, which no release has had |
| `test_the_sample_has_the_busiest…`, the battery's life in `test_report` | A larger sample, and the processor's share at the same tolerance |
| `local_cluster`'s toys, `desk`, `mote_host`, `sleeping_bench`, `test_export`'s columns, `micro/test_replay`, the fuzzers | Other seams, one more column or more cases, and the same demands |

What this review tightened, added, mended and replaced awaits another reader.

## Four tests that later mends broke
This is their author's account. The next section has the verdicts.

- `live/test_flying`, the landslide: its profiles were dated 2030, which an export now withholds as impossible. They are of 2020, and the assertions are the same.
- `drone/test_page_flight`, the waits of a lossy flight: the bound was a third, and is two fifths. One more exchange in each visit made it 15.19 of 45.51 virtual seconds. It guards against sitting out each lost frame, which makes waits three quarters of a flight.
- `plan/test_plan`, the batteries: the expected life includes the processor, as the contract now says.
- `plan/test_flying_as_planned`: its guard against empty visits wanted over a second, and quick repeats made them 0.91 s. It wants half a second. No mote may be missed, and the plan's bound is as it was.

## The move to one store
The changes to existing files of `tests/`, `checks/` and `audit/` from 7a9c91f2 to 97568b4c were read by someone who made none of them. So were the four above, and the later ones that are named here.
Where a test had been eased or deleted, the old demand was run on the new store. That found five faults.

### Weakened, and it hid a fault
| test or rule | verdict |
| --- | --- |
| the wear season went from 24 motes at k = 56 to 16 at 120, to fill the flash | That replaced seeds 209 and 237, which had failed. In its old season 209 passes, and 237 broke promise 3: with half of all reads failing, `current` motes kept 116 readings back from one flight. Ten tries are too few for a visit's thousands of reads. **Mended** with 32, and `test_failing_flash` has the case. The new season stays |
| `test_a_fate_that_failed_to_sync…`, deleted | A seal fails to sync, and a new reading wants the room. The first was erased, and its sensor was told nothing. **Restored and mended:** a source tries its owed seals before it accepts |
| `test_a_mote_that_came_late_to_the_key…`, deleted | Promise 5 and `threats.md` still say it, and the new store had never had the rule. **Restored and mended,** with one register |
| format 2's doubts no longer asked whether the boot found damage | A flash that had lost its roster's block came up on the deployment's roster, and sure of it. **Mended,** with a test |
| M18 | See below. A wiped mote whose log had turned over was trusted though its state still named the wipe. **Mended,** with a test |

### M18's reversal is allowed
The promises bind "a mote that can tell that it has lost data", and excuse "only what the system cannot know".
A log with a visit and then an uncleared boot was not wiped since that visit. It shows no damage, so it can tell no more than any mote that has restarted. One with no visit, whose eviction has overwritten its loss, equals a sound mote's to the byte.
Both are within the fourth assumption, which names wiped motes, and promise 7 owes the sound ones their seals. "The reading waits" cannot cover what no mote can tell, or nothing could seal after any boot.
Two conditions follow. Every trace must count, which the last two rows above mend. And the least that it takes must be stated, which `docs/freshness.md` now does.

### Weakened, and restored
| test or rule | verdict |
| --- | --- |
| a window of 56 hours in `test_keeping` and `test_histories` | 58 again, and both pass |
| "oldest first" excused any unreadable mote | A `current` one is now excused only for batches from before the window, as promise 2 has it |
| a fault's `place` always hits pages | It used to draw a stream. A season now loses each end of the registers and of the readings, and keeps every promise. **Open:** no torture aims there |
| `test_eviction_order` counted copies as held, and began its clock's swings ten hours later | Own sealed pages again, and the old start. It runs on for ten hours, so that pages are erased |
| `test_fly` took its verdict from the flight's own count | It demands a quorum and `complete` |
| `test_mistakes` no longer wanted 0 and 5 motes current | Both counts are back, in a test without `met_at_once` |
| deleted: failed rounds age no page; blocks that come back after their drop; a small first round after a boot | Told again, and they pass |
| `test_sorties` met seven motes for six, and waived a check for seed 0. `test_made_up_motes` joined covers only by a page | All three passed in 0.3.0. They are **expected failures** of A14. The verdict says too little, and is never false |
| 700 logarithms for one step of a bound, and not the whole | The first plan's takes 1,602 to 3,078, by the survey's size. An **expected failure** of B1 |
| a lossy flight's waits: two fifths, from a third | Eased after it failed, and further than it had to be. They are 34.0%, so **the third is missed.** No promise has that figure, so it is no known issue. The guard is now 35% |

### Rightly changed
| test or rule | why |
| --- | --- |
| neighbours that come and go: 3 or 5 sendings for 2 | Promise 3 now owes the reading to whichever of the three pairs survives, so 3 is forced. 5 is not, but is within the 6 that its sibling always allowed. The mean is bounded, and with no room a change of holders sends nothing |
| `rounds_long_gone[asleep until a flight]`, and a neighbour's word of age | Visits age no page now. A new test shows that sealing goes on when full flashes were off for over a window. A flash that failed rounds have filled waits out its window awake |
| an unreadable byte hides the later readings of its block | There is no index. The mote raises an error, and gives no wrong fate. 0.3.0 lost sight of that reading only |
| expiry by whole segments, two hours later; more offers to fill a flash (`test_refusals`, `test_accounts`, `test_seasons`, `test_sources`) | "Not early" is as it was, and the old loads no longer reach the case |
| a reboot after the pages were read leaves an answer `current`; a boot tells no settled seal again | The answer lacks nothing, and the sensor had been told |
| `test_credit`: 855 frames of credit for 900 of all | The old form gives 906. By its author 0.3.0 did on five seeds of six, which was not run again. The new limit leaves the same 900 less the mesh's own frames |
| `test_budgets` reads the clock each second | A real probe does. Without that the case of 90 s fails |
| promise 1's "pending again" spares a tie; a share whose write failed may be struck out | The ledger rounds its times, and no vote rests on such a write. The first has no test |
| `test_hosts`, a record with a hole, on stub motes; the page's expiry by a subclass | They judge the observer and the page. The timeout that led to the first was never reproduced |
| `checks/drone.py` compares a count for closed blocks | The table no longer has them |
| windows, rates and shapes in `test_settings`, `test_next_flight`, `plan/`, `test_growth`, `test_drone_formats` | The new store's figures, as exact as the old |
| `met_at_once` dates a first boot at hour 0 | It gives the drone more chances of a false `complete`. Tests that owe a `complete` under it say nothing of a real first flight |
| `test_gaps`, `test_rosters`, `test_pages`, `test_graft`, `test_false_seals`, `test_timers`, and tests of `in_round_s`, witnesses, the index and the ring | They follow deleted fields, or go with them |
| `live/test_flying`'s year, `plan/test_plan`'s processor, `test_flying_as_planned`'s half second | The same assertions, the new contract, and a guard against empty visits only |
| `test_sleeping_mesh`: a fifth of the air time for a quarter | Moved after it failed, at 17.7 s for 18. It only parts a mote that searches from one that does not, and the second is now held tighter. The budget's check is the same |
| `test_losing_blocks` allows a page that was never voted for | A share may land as the power goes. It must still be whole, and every vote is still owed |
| `history`: a `missing` row names a reading and is no refusal; flash and k follow the survey; no cap of 960 | The new promises. The rows' counts have rules of their own |
| `history`: no count of 0.3.0's `held_up` offers; no proof across a clock that was set back | Both eased after they failed. That release kept no such count, and promise 4 says "whole only if" |
| `sites/`: a gap's cause claims less; an export with no site file deletes nothing. The page finds damage only in what it reads | Still exact. The old ones demanded a claim that could be false, a loss, and a reading of the whole archive |
| `mote/pages` and `test_marks` without prompt votes | The rule is replaced. Its histories now all begin with a join, and the others rest on the model, which was not read |

### As strict, or stricter
`store/test_standing`, the rest of `store/test_spreading` and L2, M16, M19, S3 and S9 must now pass. The checker has lost its excuses for full tables and for boots, and its monitor judges `current` again. The planted bugs are the same.
`test_declared_once` gives up the MAC's bytes and reads the file back. The other ports change only calls and set-up.

Some keep their history and seed, passed in 0.3.0, and are now expected to fail: `test_poor_links` at a loss of 0.5 (S1), four of `mote/test_refill` (S4), and two of A14.
`known/test_motes` adds a fast clock that erases a page of the window (M15). They are honest, and each is a step back.

### Not read
New files, but for a few helpers, `upgrade/test_flashes` and the names of their tests. So `test_log`, `test_store`, `test_overflow`, `test_freshness`, `test_repair` and `test_thin_daemon` were matched with their heirs by name only.
Nor `tests/sites` beyond its gaps (the export's row is by its author's list), `benchmarks/`, `rivals/`, the lists of slow tests, or a part of the monitor's `holdings.py`. Of the later work on `checks/history`, only the changed rules were read, and none was run.

**Open:** `--protocol pages` is outside the sum of 64 KB and has only a smaller fuzzer of its own. That sum also leaves out the page that a neighbour is copying.

What this review restored and mended awaits another reader.

## The switch to pages
A second reader went through the diff of every test and checker rule from 45d1ef86 to 80c09f97. Of five files that went whole with the old round (`test_detour_costs`, `test_rtt`, `test_round_states` and the scripted half of `test_graft`, and `test_page_spreading`) only the names were read, and of the frozen link layers' files and `benchmarks/test_rules.py` not those.

### The checker
| rule | verdict |
| --- | --- |
| A setting that no write can have held counts as a rollback | Forced: the mote's flash is the same. It also excuses the archive's uncorrected times there, which only `device/test_lost_setting.py` holds. |
| A lasting verdict may fall for a sealed batch that does not decode | Stricter in the hours, but **eased**: no reading need be missing, which promise 4 asks. A flight over four motes shows it, so it is now A32. **Tightened:** a batch that once decoded excuses nothing. |
| All tiers of promise 7 for the new round; the steps at which tortures aim; decodes on other cores | Sound. |

### Restored or tightened
| test | what had gone | now |
| --- | --- | --- |
| `test_dying_root` | two seeds at 30 s | back, beside the new times |
| `csl/test_aimed`, the key | half of the motes in the page had become an eighth | half |
| `csl/test_aimed`, a crash of half | half an hour to seal had become an hour | half an hour |
| `test_report`, the first hour | hour 0.3 | back, beside 0.2 |
| `test_thin_bound` | the 184 spare votes after a failure; six batches in 100 bytes; the rank as motes fall silent | back |
| `csl/test_long_trains` | a train beside what else is held | back |
| `support/ram_tables` | the round judged its own RAM | the bytes are weighed too |
| `relay_storm` | it took a share that was begun for one that was stored | it names each voter, and checks the order of votes |
| `support/scripted_round` | a wrong mask hid every helper's frame from the fuzzer and the thief | mended |
| `fuzz/visits` | the new stream and form | drawn |
| `test_hints` | all 64 in each turn; no election after a reboot or a rollback | all 64; no election is *won*, but one after a blackout |
| `test_refill_frames`, copies and cars | it went round the link layer | through it |
| `pages/test_page_guards` | a relay dies on the bare link; branches beyond detours; half a share; a flipped bit of a round's frame; the longest messages; a helper's last frames; a dead parent's cost; a page's hours | written anew |

### Looser than before, and left so
No promise rests on these.
- A mote with a stale hint starts a wave that nobody follows. The old round started none.
- The rows for each mote rise by up to 6 for 17 more silent motes, where 4 was the limit. After a failure each may be due four rows, and not one.
- A backlog of 400 times the room is invited at about three times that room, and relays drop the rest. It was 0.8 to 1.2. Fresh readings that fill a neck are invited at 87%; the limit fell from 90% to 50%, and is now 85%.
- On the bare link, two dead parents in 20 minutes cost 453 frames, where joins were held to 375. The test has one.
- The RAM's sum leaves out receipts and the bytes of a mote's own offers, as things that follow from the page.
- The flash holds fewer hours, so two tests of the longest window have 57 for 58.
- An owner that dies as it serves prompts next to no refill, so that test has lost its lower bound.
- Two tests on a desk stop once all have joined a wave, and not once all have reported, since that moment has no length there.
- 20,000 motes at k = 5,333 are now refused.
- Four tests that passed under the old round are expected failures, with their limits as they were: two of a bare link that loses half (S1), `lpl-timed` after a reboot (S5), and an upload to every mote (S10).

### Trying to break the round
| find | how | mend |
| --- | --- | --- |
| [A retired mote dated pages](../bugs/retired-mote-names-rounds.md), for a false `complete` | looking for an old bug's test | its stream dates nothing |
| An offer was bound only to a nonce of 40 bits, so a year's recordings fitted one mote's wave with chance 2⁻²⁶ | reading | the terms have 32 bits of the page's name |
| A helper signed under the new key what it had taken under the old | reading | a change of key stops every transfer |
| A closed page could seal under a new roster that was short of a quorum | reading | the owner gives it up |
| A refill spliced two peers' shares, since their names and positions were alike | reading | the checksum is of the bytes |
| A mote that dropped a wave and joined it again doubled itself, and twice would disown it | reading | it then believes no name |
| Answers to strangers had no cap, so a crowd overfilled the table of transfers | the fuzzer of frames, seed 3 | none beyond 32 |
| A hint with a negative turn crashed the mote | the link layer's fuzzer | it counts as 0 |

Three were left. A twin that cannot vote in a closed wave says no `HERE`, which is of M4's kind. The drone checks a share's sums against its head by one byte, so damage in mid-visit pairs them wrongly once in 256 times; the decoder then has a corrupted answer. And on the bare link, duplicated answers drive a mote's patience to its 30 s.

Nothing came of 164 sieges of seven motes by loss, replays and restarts, with every share and seal judged on the flashes (`pages/test_page_replays.py`), nor of 32 storms. The siege is a weak test: it caught a mote that ignores nonces in 2 seeds of 44, and one that ignores the order in none of 46. So the order has scripted tests too.
A guess that was wrong: that refusals, which never lapse, would earn room in a later window. After 75 hours without a seal on six motes, the excess stayed within 7% of the spare, as it does without them.

### After 80c09f97
Read by someone who did not write them.
- `test_thin_monitor` allows 59 to 63 holders at a seal, where it had 63. That is looser. The number was the old round's, which waited for every vote. The monitor still holds each seal to promises 1 and 2.
- `test_daemon` may offer six more readings before a refusal, and holds them to the same checks. An upload leaves that room.
- A week's upload (S10), 120 motes at half loss (S1) and TSCH after a jump (S5) keep their assertions, and are now expected to fail. Each is a step back.
- The outside check owes no `current` for a mote that `fly` names as a twin, and now fails if a lone mote is so named. Only its description was read.

## Release 0.4.0
Read by someone who wrote none of these changes.

### The last mends up to 6f9c7223
| change | verdict |
| --- | --- |
| A dismissed board counts its refusals | Right, with a test. It was half of the mend: the drone could let that board go before it had fetched them. This reading missed that, and a later commit mends it |
| Only an outcome, or the terms of an empty page, is a decision | Sound. It can only hold a reading back from being sent again, and its test is unchanged |
| The next flight's deadline counts from the take-off | Sound. It can only come sooner. It has no test of its own |
| The strip with a neck became an expected failure | Any breach but lateness still failed it. It now passes again |
| [The mends of the last reading](#trying-to-break-the-round) | Sound. Two stolen motes that are both retired can still witness an order of pages, which the first assumption excludes |
| C16 owes nothing for a mote that `fly` calls a twin | Forced while that flash lasts, and the manual did not say so. But it never ended. **Tightened:** a wipe ends it |

### Tests and rules since 6f9c7223
| test or rule | verdict |
| --- | --- |
| `test_hints`, a root that is rolled back | **Eased** after it failed: all 64 had to be counted in each turn, and then only as many as in a calm twin, with no floor. One report comes after its seal in both, which breaks no promise. **Tightened** to that one report, and all 64 must join |
| `test_relay_storm` | As strict. Seed 4 is held to the same, but no longer needs a second wave. Further seeds are judged too, until one does |
| `csl/test_long_trains` | The same run and ceiling. The floor, which shows crowding, is now met by a second run |
| `plan/test_what_was_asked`, the densest part | The same 800 s, of which hovering may now be a part |
| `history`, D29: a reading's own stamp may lie in the silence | **Eased** after it failed, and forced: the archive cannot know of a jump that no visit has seen, and promise 4 allows a time that error. Both edges have a test |
| `history`, during a twin: frames for two boards, a refusal and an exit that name the other board, and `other_boards` as a naming | **Eased,** for that fault alone. One twin could now pass its budget unseen if the other were quiet. The fault also ends with a restart, so its seeds tell other histories |
| `history`: a refused `--recover` is flown again | A new rule still counts the refusal as a breach (A34) |
| `history`: a logged stall is dated without its clock's jumps | A mend of the checker |
| the monitor's excuse for a share whose write failed | Narrower: it names the entry that landed, and not the last page |
| the black-box suite searches equal matrices once | A page gets 12 searches, where each of its batches got 10. Two go along the ids, where blind sets now lie. Ranks are the same |
| `fuzz/streams` | The same seed and cases, but nonsense goes to the copies too, so the draws differ |
| `checks/devices`, `checks/upgrade`, `cluster/local_cluster`, import lines, and the list of long tests | They follow the log's wording and the moves. CI runs the long tests too |
| `cli/test_fly`'s help; the plan's 194 KB for 195 | They follow the product, and are as exact |
| `fuzz/frames` pads a report's sums | The layout can no longer say fewer. No draw moved, and garbling still cuts them short |
| `test_page_trunks`, frames that take 5 s | A new case that is expected to fail (S11). The old one is held as before |
| `test_hints`, two jumps of a clock; `test_poor_links` at half loss; `lpl` after reboots | Four cases that passed at 6f9c7223 are now expected to fail (S1, S5), and each is **a step back.** Their limits and seeds stay, and any other breach still fails them |
| `lpl-timed`, `plan/test_no_testbed`, `test_flying_as_planned`, `test_other_boards`, `test_necks` | Stricter |

### The old bugs
45 pages named a test that had gone or moved. 18 already named its heir, and one had its answer in its own text. The other 26 now do, or say why the history cannot happen.
Five histories of a reading's age had no test, and are told again in `mote/test_ages.py` and `device/test_ages_across_restarts.py`. None expires a reading early.
They do expire it later than the old tests allowed, which the new promise 3 permits. So their limits on lateness were set after the first run, and exclude little more than a window that begins anew.

The scripts that first showed the bugs of c4ef9a75 on real programs were played again at 9ba50722, before the round's last changes. Of 110 forms, 101 found the system behaving, seven of them once their set-ups followed today's commands.
Four of those pass an option that has gone, and so prove less. The five forms on slow sealing and refills (S1 to S4) were not played. The other nine gave no true verdict:

| bug | why | the test that tells it |
| --- | --- | --- |
| A4, two rosters of one version | its scripted roll call met one mote and not five. It gave no verdict in 0.3.0 either | `test_motes_do_not_take_two_rosters_of_one_version_for_the_same` |
| A14, two forms | one takes the hours before the first flight for a gap, and one needs that flight's motes to be `current` | `drone/test_flights_on_time.py`. The dying root is an expected failure |
| A15, a sortie left out | it takes motes that are `behind` after a first flight for written off | `test_sorties_without_numbers_write_nobody_off` |
| M1, two forms | one found its port busy. The other lost none of 2,406 sealed readings, but its second archive gave no export, for a cause that was not traced | `mote/test_eviction_order.py` |
| M13, a forgotten budget | the refill no longer reached the 1,000 frames that it waits for | `test_reboots_on_a_flash_that_takes_no_writes_keep_the_frame_budget` |
| M15, expired after a rollback | time alone expires nothing | `test_a_reading_that_seals_after_a_rollback_is_not_called_expired` |
| T3, `watch` opens another mote | it reads a field that the chart no longer has | `test_an_id_never_opens_the_mote_that_has_it_for_a_name` |

## Since release 0.4.0
An independent reading covered every change to an existing test or checker from b0a62ed1 to 2603bb0e, in two parts that meet at d5fb0751. Where reading could not decide, the old test or its fault was played on the new code.
No checker and no promise was eased, and no seed moved. Five tests were weakened, and [three cases that once passed](#steps-back) are now expected to fail. New tests were read only where they replace an old one.

### Weaker at d5fb0751, and to be restored
| test | what the change hid |
| --- | --- |
| `upgrade/test_power_cuts`: nine unreadable blocks, where it had one | A loss. With block 1 unreadable only during the upgrade, the mote's one pending reading was gone once reads worked again. 0.4.0 refused that upgrade. The new test of an upgrade that goes on fails only one byte |
| `mote/test_source`: an unreadable reading's expiry is told after a reboot | The old test was right. A window after reads worked again, the reading was neither pending, nor given to the drone, nor told as expired. After five hours a daemon still answered "cannot read" |
| `store/test_erasure`, the order of erasure: a second clock | With one sound clock, pending readings now expire while pages of over 1,000 hours stay. M33 forces it to keep those pages, but promise 3 has pending readings go last. No test or known issue had that case |

The first two are **restored,** and pass because the store was mended. A new test fails each of twelve blocks only during an upgrade, and no reading is lost.
The third has its case with one clock again, but **not its old assertion.** It holds the store to today's order, which breaks promise 3.

### Weakened after d5fb0751
| test | what the change hid | since then |
| --- | --- | --- |
| `sites/test_own_rows`: 3e-5 in a column that had 0.3 | With the old data, one large value made the small ones pass for noise. 3.2e-16 was stored as 0, under a note that named another line | The data are restored, and noise is judged by the column's median |
| `store/test_damage`: it skipped a boot that can read no register | No loss, but four cases no longer checked for one there | That boot must refuse a reading. Once reads work, the next must have the key, log on and lose nothing |

### Steps back
Each passed until a fix for a loss broke it. Each now has a plain test of what happens instead, a test that is expected to fail, and a known issue.

| case | when it passed | what happens now |
| --- | --- | --- |
| With one clock, pages go before pending readings (S20) | in 0.4.0 | Old pending readings expire while older pages stay, since [one clock may erase no page](../what-may-free-room.md#what-is-left) |
| An upgrade goes on past an unreadable block that is in use (M35) | at d5fb0751, in `test_worn_flash` | It is refused aloud, as in 0.4.0 |
| A mote logs on though it can read no register (M35) | at d5fb0751, in `test_damage` | It refuses readings until reads work and it restarts. A daemon restarts by itself. A bare mote still refused after five hours |

### Rightly changed
| test or rule | verdict |
| --- | --- |
| A second clock or a count of readings in `test_aged_store`, `test_keeping`, `test_losing_blocks`, `test_streams` and `test_erasure`'s month | The old ones let one clock erase a page, which is M33. The assertions are the same, and `test_evidence` tries the witnesses alone and in pairs |
| `test_bad_blocks`, `test_failing_flash`, `test_binding` | They asserted the refusals of M35 and M34. Now readings must be taken, and the bad block's must come back. The trouble need no longer name the block |
| The tests' board has a real-time clock | Without one, a sound reboot is now in doubt too, as M39 forces. `test_outages` has both boards |
| `test_aged_store`: when a pending reading goes again | The old threshold was S21. The new one is lower, and held from both sides, though without the sample of ids |
| `test_lost_records`: a declined key goes at a roll call | Its withdrawal by any flight was A56. Sealing meanwhile is now asserted |
| Loggers' files name their zone and unit; cut numbers and unknown units are refused | The old ones asserted the guesses of T31 to T33. Expected values are the same |
| `test_seasons`: the stand-in mote answers `sealed` | `unknown` now rightly offers a row again (T30). The counts are the same |
| Silent sources in exports, `load`, `health` and `watch`; `site.flags`; `--first-id` from a copy | More is said or refused, and the assertions are as exact |
| The marks of A30, A31, A34, M15's pages and one case of S5 are off | Stricter. That case of S5 passes by a changed run, and not by a mend |
| `check` tests promise 3's 99%; C39 and S7; the RAM's tables; files of 0.4.0 | Stricter |
| Format numbers, side files, signatures, the limit on motes, links, and the lists of long tests | They follow the product |
| `test_bad_blocks`: a report of health ends the telling of damage, where any visit did | A flight asks for that report, and the test's visit does not. The setting of a clock must now leave the damage to be told |
| `drone/test_own_readings`: newer pending readings hide no seal | A case is added. The old one asserts the same state, but no longer that there is just one reading |
| S15 of the outside check; more cases in `test_gis_paths`, `test_drawn_files` and `test_risks` | Stricter |

## The second mends since 0.4.0
An independent reading covered every change to an existing test, checker, model or promise from 4a52130b to f06f38d1. Where reading could not decide, the old test was played on the new code, or the new test on the old.
New tests were read only where they replace an old one or are expected to fail.

### Not as strict
| test, rule or promise | what the change hid | since then |
| --- | --- | --- |
| D29 and `Field.hold` took any `unchecked` row for the naming of a loss | Such a row raises no warning. A lost reading that only it named passed, with no wrong clock, and had been a breach | **Restored.** It counts only for a mote that has had a wrong clock or a second board |
| Promise 5 in the manual: replayed frames change no value and spoil no decoding, where they did no "harm" | Those are the contract's words, but the manual had promised more. What is left of M40 breaks the old sentence | **Restored.** The rest of M40 is a known issue, with a test |
| The script of a damaged copy that keeps its original `behind`: a fourth flight | With a window of 4 hours it waits 7.2 for 5.4. By its author the script still fails unchanged, so the longer one proves only that the wait ends | The longer one is withdrawn. The bug is open under M4, with a test |
| `test_a_mote_has_its_frames_back…` (A15): a drone calls before the assertion | The old test still fails, since frames to neighbours wait for a heartbeat. The contract needs only the answer to the drone | As strict as the contract |
| `check` wants a fresh date for hours before a flight's window only if one quorum was `current` at both flights (K9) | Nothing that promise 4 owes. Such an hour must still be `complete`, and the window's hours must have the new date | As strict as the contract |

### Steps back
The test of two rows that wait at one mote (A45) passes at 4a52130b, and is now expected to fail. That is the price of counting a refusal whose sensor is killed.
Three whole files that had no fault at 4a52130b are now taken for cut ones, aloud (T40).
The new expected failures of A14, A34, A49, M15, M21, M35, M46, S11 and S25 fail at 4a52130b too. K21's has 138 polluters, where 16 failed.
Those of M4 and M40 need the new harnesses, and were not played there. By [its page](../bugs/a59-read-error-after-a-restore.md), the damaged copy's delay came with a mend for a loss, so it is a step back too.

### Rightly changed
| test or rule | verdict |
| --- | --- |
| The air of recorded histories has a process for each port | The old air held frames for survey hours, which no history had asked for. Rules, loads and rates of loss are the same, and frames are still timed by the kernel. Each port draws its own losses, so **a seed loses other frames than before.** Slow air is now left to `test_page_trunks` |
| `check`'s excuse for A32, and the excuse of an unseen jump in D29 and drawn flights, are out | Stricter |
| `test_hints`: no election is won after a rollback | The old test wanted one if the first heir was hit, which no case did at 4a52130b. One now does, and the second heir takes the turn. So each case asserts the number that it did |
| `test_twins`: one naming disowns a mote | The old test asserted M4. A mote that has just booted must still be spared |
| `test_refusals`; a command that gives up has its refusal counted once | The old tests asserted A45, or the client's last offer. The count is now a real daemon's, also after a kill |
| The marks of A32, A34, A45, A61, A63, K3, K21, M15, M21, M35, M40, M42, S11, S24, S25, T36, T38, T39 and T41 are off for their old cases | Each has an heir that asserts as much. Slow air's harness moved with its draws in order |
| S1's mark is off at half loss | Stricter, but it passes by a changed run, and not by a mend |
| S5's mark is off for `lpl-timed` | Stricter |
| `watch/test_sources` and `upgrade/test_first_flights` expect an `unchecked` row | The silence is asserted as before |
| Made-up terrain states metres | T39 forces it. `test_false_ground` still tries its tests of shape on files that state no unit |
| The RAM's tables count `_last_peers` for two waves | The mote now frees the others. Four tables are added |
| The checksum of the layouts changed within format 9 | No release has that format |
| The sizes of T56, the fuzzers' nonces, signatures, and the lists of long tests | They follow the product, and are as exact. Of the models only a comment changed |
| The upgrade from 0.4.0, and with kills; S23; the rest of the manual's promises | Stricter, or the contract's words |
| The script of a mended file on a live mesh calls the roll | Its routine flight brought no reading. The original now does that too, demands that all 8 rows come home, and holds |
| The script of `sensor status` has 900 s for 420 to log its readings | That limits only its set-up. The count and the check are the same. It was played again, passed 20,000 readings, and holds |

## The third mends since 0.4.0
An independent reading covered every change to an existing test, checker, model or promise from f06f38d1 to f7099227. Where reading could not decide, the old test was played on the new code, or the new test on the old.
New tests were read only where they replace an old one. Scripts were compared with their originals, and not played.

### Not as strict
| test or rule | what the change hid | since then |
| --- | --- | --- |
| `make devices` emulated eight cores, for two (K8) | That is four times the processor, given after the trial failed. It [passed on two](../devices.md#the-emulated-runs) with the earlier round, and no run under emulation shows whether the host or the product is slower now | **Restored,** and it fails, under S11. The pass on eight shows only that the kernel's radios and flash work |
| `at_most_1500_frames` goes by the mote's own clock | That is the contract. But one jump of 60 hours allowed 91,500 frames, where the contract allows 3,000 | **Narrowed.** No jump frees more than one budget. A fast mote's burst within one of its hours still passes |
| D29 and D34 excuse the silence of a twin that has given up its id | That silence is true. But they also excused the hours before the twin was made | **Narrowed** to the time since the last visit before it, with a test |
| `test_however_often_a_link_has_blinked…` patches M21's mend out | The mend rightly broke its demand that blinks store nothing. But the real mote then played that history no more | **Restored** beside the patched case. The reading comes home in both |
| `test_overtaken_rows` (A45) was removed, though it still failed | Commands now take turns, but a sensor's own program can still overtake a row | **Restored,** as expected to fail |
| `test_whole_files` lost seeds 433 and 522 when their mend was undone | Two sound files with decimal commas are refused | Mended, and the test has both again |
| `test_a_full_mote_drops_none_untold` (M35) logs 5 segments for 15 after a misread block | It is still expected to fail by its loss. But with 15, a reading then failed with "the flash is full" | Open. That is only among the suspects, and **no test has it** |

### Steps back
Two kinds of old test fail on the new code, and were changed. Neither asked what the contract owes.

| old test | why it went | what users lose |
| --- | --- | --- |
| `test_rival_boards`: no row once one of two boards is erased, and the script of that cure under a fast clock | A chance wipe sends the drone the same bytes, and the other board's losses then went unnamed. The tests demand exactly `unchecked`, and still no row after a dismissal | Such an id is never called whole again |
| `test_but_dead_ones_are`: a flight over too few others | A49's short visit looks the same, and must name nobody. The case now calls the roll | Without `--roll-call`, the dead are named hours later |

**One new expected failure passes at f06f38d1:** a sound file with a remark that mentions UTC is now refused (T40).
Six passing cases of `sites/test_turns` were marked, and two of `test_what_a_file_says` gave way to marked ones, when their mends were undone (T57, T40). All those fail at f06f38d1 too.
So do the new expected failures of A33, A69, K27, M4, M15, M31, M48, S4, S26, T33 and T57, and M35's misread boot. M35's full mote stops there in its set-up, which decides nothing. Those of K25, S20 and S27 were not played there.
S11's mark moved from seed 2, which now passes, to seed 1, which had 16 late readings and has 11. Of seeds 0 to 11, nine failed and one does.

### Rightly changed
| test or rule | verdict |
| --- | --- |
| Each twin has its own budget; a stall must be seen; `check` attacks every page, and owes an answer after a boot on failing reads; more searches of the model | Stricter. Seals that waited for a majority are named, and are still breaches |
| `test_ages`, `test_hints`, `test_page_flight`, `test_thin_monitor`, `test_twins_told_apart` | Stricter. The old seeds are kept |
| The marks of A14, A33, A49, M4, M21, M40, S1, S5 and T40 are off for their old cases | Each has an heir that asserts as much, but for the cure above |
| M31's flag, M35's upgrade and M35's nine bad places | The old cases now pass. The marks that are left are on harder faults, and the upgrade's message is tested with nine bad blocks |
| `gaps_are_said_aloud` counts a killed flight that had landed | As strict as its own sentence, but it takes the archive's word for who was silent |
| One seed in 28 of the wear torture has its old season back | That restores seeds 209 and 237, which had failed. The season that fills the flash loses a seventh of its seeds |
| `test_loggers`: a zone that contradicts a mentioned offset | Six old cases asserted a wrong time |
| `test_marks`: a mark that lacks one bit is a seal | Only a source that has the evidence begins a mark. No flipped bit may now undo a seal, and still none may make one |
| `test_worn_flash` fails any write within the bad block | Writes are now shorter than a block, so the same ones fail |
| `watch/test_sources` has less room, and three scripts of refusals have more rows, and longer to take them | Short readings take less flash, so the old loads no longer filled the mote. The demands are the same |
| The RAM's tables, the manual's promises, and the lists of long tests | They follow the product, or the contract's words |

## The last mends before 0.5.0
An independent reading covered every change to an existing test, checker, model or promise from 8e6aacbc to e591863b. The black box's failed records were judged again, and old tests were played on the new code where reading could not decide.

| test or rule | verdict |
| --- | --- |
| `exports_hide_nothing` spares a killed flight the hour of its take-off | The rule was wrong, since a flight dates nothing until its clock is trusted. But the change also spared one that had dated verdicts. **Narrowed.** One that is killed between those two points is still spared |
| `gaps_are_said_aloud` counts motes from `visits.csv` | The rule was wrong: it added up three flights of one instant. But the change stopped comparing any flight's report with the archive's own table. **Narrowed** to flights that share an instant |
| A wipe or rollback lasts to the end of its step | Right. The reading was taken four seconds into the step of the rollback, before the reboot, and never sealed. A flight in the next step is still checked |
| `check` keeps a roster open while most of it can store no other | Right. It goes by the run's faults, needs every write to fail, and touches only how long a mote may be `behind` |
| S27's mark moved from seed 3 to seed 4 | As strict, and no mend. Seed 3 sealed 298 an hour for 300, and now passes. Seed 4 failed before too, and **fell from 278 to 258** |
| `test_whole_files` has seeds 433 and 522, in every shape | Stricter |
| The rival's `_SLEW_GAIN` is 0.8, for 0.6 | The test and its limit are the same. But the gain was twice chosen on that test's cases, so their passing says little. The default link layer does not use it |
| T57's marks are off | Those of rows stamped too late pass as they were. The four of a mend by the mote's own time **pass only with the new key `written`**. Without it the sound rows are withheld aloud, which has its own test |
| T40's marks are off three sound files | They are still refused, and taken with the `--ignore` that the refusal names. The heir also checks the first row's time and value |
| `test_the_mesh_changes_over_as_one` has a shorter route | The old test fails, since the second sortie now sees the other team's visit (A69). Its history is kept in a second test: all readings seal, but **the new key waits** for the merge and a roll call |
| The marks of A69, M35 and T33 are off their old cases | Each has an heir that asserts as much. New marks are on new cases only |
| The pages' tests share two rehearsals; `test_own_rows` matches a longer message | The same steps, and stricter |
| `docs/loggers.md` lets fewer rows without `--site` join a borehole | That narrows a sentence that 0.4.0 did not have, and no promise. The rows are kept and named `UNREAD`. To edit the site file before a swap's files go in is a way round T64, which stays open |
| `test_a_visit_that_0_4_0_did_not_record…` flies on for 600 s | It asserts the same, and the old history has its own test. But the mend behind it **widens A69:** another team's visit within a minute of the end of a sortie by 0.4.0 passes for the archive's own. That is listed, and has a test |
