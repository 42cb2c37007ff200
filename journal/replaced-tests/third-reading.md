# The third reading of changed tests

This reading covers every change to a test, a checker or a rig from 656035e9 to c5ebb2e1. Its reader wrote none of those changes, and its verdicts are model-labelled.
Tests were compared function by function, so that moves and the marks `slow`, `long` and `tour` drop out. Tests and rules that are new since then were also read commit by commit, for what was eased after it first landed.
Where reading could not decide, the old test was played on the new code. The first six restorations below are the reader's own, and have had no second reader.

## Weaker, and restored
| test or rule | listed by its author? | what the change hid | now |
| --- | --- | --- | --- |
| `check` excuses a pending reading that does not come home, if it was held and its source was full | no | The contract lets the source erase it. But the rule also excused a drone that had enough shares and did not return it. Before, only a reading that was already home was excused | It is a breach if the checker's own decoder finds the reading. A test has both cases |
| The monitor counts a holder that a fault took just before a seal, if its page is open | no | That counted a mote which had voted only in the failed round, and never in the list that sealed | Only a mote that had voted late counts |
| `audit/test_catching_up` stops the motes from holding pages | yes | Four cases rightly need a failed page. But the real mote then played that season no more | The season is also played by real motes, with refills and without |
| `mote/test_hearsay`: S20's history of 830 hours was removed | yes | It still misses 58 pages, and a survey that 0.5.0 began can have that window. It became a limit of the design with no test. New surveys are rightly refused it | A test has that history, and shows that the advised flight after three quarters of the window misses none |
| `device/test_erased_held_readings` lost its assertion that the source learns of the seal | no | The assertion was wrong, since erased readings are reported as ranges of serials. But nothing replaced it | The ranges must name every reading, in the same three hours |
| `office/test_core`: the memory's limit of 6,000 bytes became the caps of two tables | no | Any other table could grow without end | The whole memory must also stop growing |
| The recorded histories' C16 excuses a mote that may have erased rounds | no | The excuse is the contract's. But it took the flash for full at the survey's k, whatever was offered | Its author narrowed it to the readings that were offered |
| `csl/test_channels`: traffic was added after a reboot, and the limit of calls rose from 1.5 to 1.7 | no | After 4da4658e a rebooted mote no longer got its tables back unaided, with a regret of 0.15 for 0.08. Calls had reached 1.50 | Their author mended the causes, and both tests are as they were |

Two tests of a gateway and all the recorded histories' rules for landslides and the office were also removed, by accident, in b1485038 and 041ffc9b. Their author restored them three minutes later, and a comparison found them whole.

## Steps back
These tests passed at 656035e9, and are now expected to fail. Their seeds, faults and limits are the same, and each has its row among the known issues.

| test | bug |
| --- | --- |
| `test_hints`: a region whose clocks jumped rejoins | S47. One link stays out of step. The promises are still checked in that run |
| `test_sleeping_mesh`: two halves meet across one link | S48. Three of 138 readings are late, which **breaks promise 7.** The other promises and the later waits are still asserted. The mark would also hide a worse breach of promise 7 outside hours 7 to 9.4 |

## Rightly changed
| test or rule | verdict |
| --- | --- |
| `check` and the monitor date a page by when it was held, if that was before its seal | That is the order in which motes stored it. The order of erasure now binds held pages too |
| `mote/test_thin_bound`: 8 and 10 bytes a batch for 12, and less room | They follow the lean shares, and are as exact. The old sizes for 500 and 613 absent motes stand, and the margin of votes is stricter |
| Refusals in `test_settings`, `test_sampling`, `test_next_flight` and `test_mishaps` | They follow the new limits on k and the window. Each is still tested at a limit |
| `plan/test_sampling` plays 3.8 windows for 2.4 | A longer run, with the same assertions |
| `gateway/test_uploader`: about 23 hours for a backlog, for 18 | The contract sets no time under a limit. The new time is derived from the limit, and fresh pages have a stricter bound |
| The backlog torture's full source has k = 96 for 120, and waits two hours longer (not listed) | The old scenario is refused, since its window does not fit the flash |
| `drone/test_late_votes` draws its histories differently (not listed) | The earlier draws were played again. They break no rule, and fail only the demand for enough late seals, with 5 for 6. Its test of an erased backlog passes in both orders of steps |
| The fuzzer pads a bent report's readings; `test_page_guards` and `test_page_repairs` count bytes | They follow the format. The seeds and results are the same |
| [The recorded histories' rules](recorded-landslides.md): C6 and C47 let a held reading be erased, and C14 owes no seal for an erased reading whose source then lost its flash | Those are the contract's words, and C6 still demands one of the two proofs |
| Their D34 with gateways, and D24 and D32 after a landslide | The new excuses apply to no old history. But D24 and D32 then judge no flight after a burial |
| Their H2 counts no mote as a sure voter if a landslide took the reading's source before it was known to be held (not listed) | Nobody outside can tell who voted then. The monitor still checks such readings in simulations |
| The recorded histories draw their payloads' lengths and marks differently | The shares of each length are the same, but **an old seed now offers other readings, to other motes** |
| `audit/test_thin_runs`: a random 52 of 300 motes must decode, for 40. `test_thin_monitor`: a blind set of up to 13, for 10 | Both limits are **looser**, and are derived from the lean shares' rule. The run finds a blind set of 11, so the old limit fails. The quorum's promise is the same, but a drone must meet more motes before it decodes |
| `uplink` is not among a plain torture seed's faults | The old seeds keep their scenarios |

## As strict, or stricter
| test or rig | verdict |
| --- | --- |
| The marks of K25, K31 and M15 are off | Each has its old run and its promised assertion |
| S11's mark moved from frames of 5 s to frames of 15 s | Stricter, since the old case must now pass. Its cause was not traced, so that may be a changed run and not a mend |
| `test_late_daemons` has a new case that is marked as S30 | The old case keeps all its assertions, and has no mark. S30 is a new open bug |
| Channels: `test_frames`, `test_timed_air`, and the simulated radio's rules | They gain cases, and samples that are too close are still refused |
| S27's mark moved from seed 4 to seed 7 | As strict, and no mend. Seed 4 must now pass, but **seed 7 passed at 656035e9.** Two of the seeds 1 to 7 failed then, and two fail now |
| `test_hints` counts the contenders for the very first round as one start | Those come three hours before any fault. Every later start counts as before, and only a contender that was never decided is left out of the joins |
| [Two premises](premises.md): `test_processor`, whose other scenario later went to 20 ms, and `test_flying_as_planned` | Each only shows that its test has something to find. The assertions on the product are the same |
| The teams' rig reads notices of ranges | Stricter, since more readings are known to be sealed |
| `known/test_gateways_that_take_turns` is marked as S40 | A new test of a new open bug, which was first listed as a limit of the design |
| `support/ram_tables` | The limit is the same. Every message that is being sent now counts, and bytes that two tables share count once |
| `checks/daemons.py`, the one rig for real daemons | Each user keeps its patience, its kills and its order of booting. A daemon that exits is still an error. The upgrade check now reads the logs of all starts, which is stricter |
| `micro/linking.py` and `micro/renaming.py` | The limits on heap and bytecode are the same, and replays must still match CPython's run of the unlinked source. Every file is still checked and compiled whole. **The limits now apply to the linked files,** so they hold only for a board that is built by this linker |
| `make test` and `make test-long` | Their marks still part all tests between them. `make test` alone has fewer |
| `store/test_marks` also draws urgent salts; `store/test_held` allows a history with no block of pages; `test_months` takes more lines; the tutorial's test is in two parts (none listed) | The same assertions |
| `device/test_drawn_times`, `audit/test_rules`, and stand-ins with new arguments | Stricter, or they follow a signature |

## After that reading
Another reader judged the last changes, and the restorations above.

- The split of `test_buffers` for S49 was weaker, since its lossy run no longer had to fill the RAM or seal anything. It must now seal the 225 that it does, and the old floor is among the assertions that are expected to fail. S49 is a step back.
- The office's memory is checked for growth, but its former ceiling of 6,000 bytes has no successor yet.
- K25's cases are as strict. Loads of about four to nine times k are not played under its new rule.
- The other restorations are as strict, or rightly changed.
