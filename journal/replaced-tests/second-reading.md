# A second reading of the tests that changed since 0.5.0

This is a model's reading, by one that wrote none of the changes. It covers the other lists in this folder but `README.md`, and the whole difference from release 0.5.0 in `tests`, `checks`, `model` and `src/frostline/audit`.
"Run" means that the old form of the test was run on the new code, adapted only for new names. All other verdicts come from reading. New tests were read only where they replace an old one.

## Eased, and now as strict again
| test | what had been eased | now |
| --- | --- | --- |
| `mote/test_losing_blocks`: `test_any_blocks_lost_at_any_time…` | A vote could fail once three blocks were kept. And Hypothesis draws its examples from a test's source, so the edit changed them, and none of the new 300 reached that exemption | The test has its old source, and so its old examples. A vote may fail only with over 20 zeroed blocks. With no exemption at all it fails, on a flash whose blocks are all zeroed, which is a limit of the design |
| `store/test_thin_mote`: the power cuts on a full mote | The cuts were twice as far apart | One at every seventh write, as before |
| `store/test_short_records` | A lone mote had to take 92 readings fewer between flights. No list said so | The old number |
| `store/test_turns`: newcomers | It lost its cases with four quorums present | They are back wherever the survey has the motes |
| `store/test_damage`: `test_readings_whose_segment_has_lost_its_number…` | The fault was changed to a loss of the marks too | The old fault is a second test |
| `device/test_failing_flash`: a refused reading | No test failed the three syncs that now follow a reading's own | A new test fails each, and the reading must be accepted and kept |
| `mote/test_evidence`: `test_with_any_restarts_and_clock…` | Its k rose from 4 to 60 after it failed. Promise 2 excuses that only under a fast clock: "while at most k readings an hour are offered, this holds whatever *any* clock said" | The cases with a right or slow clock run at k = 4 too |
| `audit/test_rules`: a flash that is full by its own size | It was removed, though the checker still has that rule | It is back, for fetched readings |
| the five tests that one board never passes for two | They were removed with the inference from uptimes, but the drone still names second boards | Unchanged, in `device/test_one_board` |
| `inputs/test_last_numbers`: the case `-6999` | It was removed, and the label was to stand in. But a column of error codes with under eight values got no label, so `-6999` cut to `-69` went in unremarked | **A fault of the product.** Such a column is now said to be unchecked, with a test |
| `audit/promises/p4_times.py`, which is new | It held a time to its bounds only if the faults proved that a visit had found the clock wrong | Bounds must always hold |

## Eased, or called a limit, and not an impossibility
| case | finding |
| --- | --- |
| "Settings that were once unreadable can count again", among the limits | **It was M35, and had no test.** An old key and clock setting came back unmarked, though a probe tells that misread from a rollback. It is mended, and `store/test_any_misread` tries it in all eight ways |
| Clones with one address (M4) | Run: 25 old cases fail, and one more used `--moved-to`. If the drone meets two such boards in turn, or while both run, the readings that only one has are neither home nor named. 0.5.0 named them. The promises now assume that "each board has an address of its own", so the tests rightly went. But such clones look like one restarted mote only until the drone has met both. This is a detection that was given up, and no impossibility |
| A column `utc_offset` with `-180`, `-10800` or `3` | Run: it was only named as left out, and a `--zone` that contradicted it was believed. 0.5.0 refused that. It is mended, and the three cases are back |
| A zone or unit that only a title states | It had been passed over, so `Depths in cm` gave metres. It now raises a question unless the logger is described, which `inputs/test_doubts_of_titles` checks |
| An edit of the site file that exists only on a board | If that board is lost, its rows cannot be read until the edit is made again. A mote could store the edit as it stores a row, so this is what is left of a lost site file, and no impossibility |
| A mote that a third team has met since a roll call | The second team doubts only its flights after that visit. To doubt all since its copy would be false in neither history. The assumption of one shared archive excuses it |
| Limits for which no test was found | A crystal that gains and then loses as much, and a clock that is put right while its daemon is stopped. Both arguments hold |

The other rows that left the known issues are no longer a loss or a wrong answer as far as their own tests show. Those tests were read, and no new history was tried against them but the ones named here.

## Rightly changed
| tests | the ground for it |
| --- | --- |
| All of expiry, in the store, the daemon and the checkers | Promise 3: "A source erases a reading only when it would otherwise refuse one, and only on proof that it is sealed, held or fetched." Each replacement owes every reading that was not fetched, which is more than before. The checkers' one exemption needs a flight that met the source and returned the reading, a full flash and a later offer |
| The cases with `trust_clock` | Promise 2: it holds "whatever *any* clock said", and the uptime shares the clock's crystal. Run: `test_rounds_from_long_before…` fails with visits alone, since it stores 80 segments between two of them |
| `store/test_rot`, `test_misreads`, `mote/test_bad_blocks`, `test_power_cuts` | Promise 3: "nor is a read that found nothing". Lasting damage and a passing misread look alike, so the segment is kept. Run: 6,000 power cuts with no other fault left no segment set aside |
| `store/test_damage`: `test_a_read_error_at_a_boot…` | It looks for the key in every history of the registers, as the mote does. Run: the old form fails, since the mote now logs on in a new history, where it used to refuse readings |
| `upgrade/test_full_flashes` | A one-byte seal of 0.4.0 has the same bytes as noise. The reading is pending, and seals again |
| `mote/test_hearsay` with no drone, and `mote/test_offers` | Promise 7 holds "while flights come within the window". Promise 3 owes a reading only "if through those hours it was joined to a quorum", and three hours allow 4,500 frames |
| The drone's copy from mid-sortie | A routine flight gives no order, and a copy from its middle is the same file as one that a kill left. The old demand stays for a roll call, for a first sortie and for the flight that erases a third team's trace |
| The drone's `test_but_no_lost_cover…` | The old demand was A86 itself. It stays for a flight that voids covers and for one by 0.5.0 |
| The drone's `test_a_recovery_that_dies_undated…` | In the changed case no flight was missed, so `OLD ARCHIVE` was false there (A83). It now forbids `complete` too |
| `drone/test_archive`, for A90 | Promise 4: a verdict "is replaced only when … a reading that sealed later is known to be missing". The missing batch still marks every hour that has no lasting verdict |
| T57's `keep` | The readings of the two orders are the same, and `conflict` is false in neither. The mote's flash does have their order, so a later design could do better. Records of 0.5.0 keep the wrong choice, since they must keep their meaning |
| Cut numbers without fixed decimals | "Without fixed decimals, a cut `-1.34` and a true `-1` are the same bytes." 0.5.0 caught some by their size, and refused true values for it. Run: `test_rising_depths…` is now refused with a question, and turns nothing over |
| `dating_of`, and the silences of `drone/test_numbered` | Promise 4: a reading "has its true time, or is marked as in doubt". The helper now lets a time in doubt count as corrected, but only if it is right and within its bounds |
| `known/test_cleared_boots`, `known/test_frame_budget` | A missed page and a rollback look alike. Promise 6 exempts the "first 20 answers to calls after a boot on a flash that takes no writes" |
| `D10` of `checks/history`, which was loosened after it failed | A wiped mote cannot vouch for the hours before its wipe, and "where a right answer and a `complete` cannot both be had, the hour is `unconfirmed`". The exemption is only for those hours, and only if the quorum needs that mote |
| `fuzz/streams.py`, `store/test_streams`, `store/test_moves` and `drone/test_flights_on_time` | Each changed after it failed, but only in what it takes to reach its case: a count of readings, a key, a failure before the reading is durable, or two more hours to fill the flash. The demands are the same |
| The exit status of `fly`, the pages' headlines, and the token | The old tests asserted A93, or a page with no token. Each new reason to exit with 1 is held to the record in both directions |

All other changes are as strict: new names, new columns and new words in messages, and `known_bug` marks that came off tests whose history and demand are the same. The search lists of `model` only gained entries.
The two other rules of `checks/history` that changed after they failed were themselves wrong. One asked for a rewrite that those releases never need, and the other joined two boots into one.

`support/ram_tables` gives each register a bound of its own that no test measures. Its entries' sizes were not measured before either, and K31 is still open.

## The changes that came after that reading
This too is a model's reading, by one that wrote none of the changes. It goes up to b59e3cfe. Only the cases marked "Run" were run, and no recorded history was played.

**One change eases a guard of the product.** `Chip.hides_nothing` trusts that the store has never written to a `WithheldBlock`. That is true after an ordinary upgrade.
But an `unread.img` that is restored from a backup can name blocks which the store has used since, and the daemon notices that only if it reads their records.
Run: the history of `test_nor_do_settings_that_took_no_mark_come_back…` was played with its three misread blocks also withheld. **An old key came back** in four of the eight ways: ones, zeros, inverted and noise. With the former `BadBlock` it came back in none.
That run used a flash in memory. The way there through a restored file was only read, and the case is open. No way to lose a pending reading was found, since the change frees no segment and a withheld block still takes no erase.
That change has since been [taken out](../erasing-in-an-upgrade.md#kept-blocks-and-the-probe-for-hidden-settings). The reader did not see the mend that replaced it.

| change | verdict |
| --- | --- |
| `D10 an hour stays complete` | It is looser, and rightly changed. Promise 4 owes `complete` "for the window's hours, always when a quorum of `current` motes answered", which C8 still demands with no exemption. `D10 a verdict lasts` still guards each verdict that is three hours clear. Only wipes are exempt, so "Motes that restart in turn cost no verdict" is untouched. |
| The death in mid-upgrade, as a precondition | It is rightly changed, since an upgrade from 0.4.0 or 0.5.0 rewrites nothing and has no midway. It is as strict for older releases, and the rules for lost readings and verdicts are the same. |
| The boots of D34 | They are rightly changed. A source "numbers those that it accepts within each boot", and a death ends a boot. |
| `nothing seals`, which counts only the hours in which the daemon ran | It is rightly changed for a mote's status, since "a mote cannot tell a rollback from a sleep" and the contract sets no hour for this alarm. But `D46 a flight says that nothing seals` shares the helper, and the reason that is given does not cover a drone. So that rule asks less than it might. `history.md` does not list the narrowing. |
| c320404f | It is as strict. It mends the product and only adds a test. |
| d0279f72 | It is rightly changed: "With none of those left, it refuses new readings." The draws and demands are the same. The fuzzer no longer tries a full mote that stays unfetched beyond a window. |
| `gaps.md` | It is rightly changed. A period is whole "only if those numbers prove it within a boot, or its declared interval leaves no slot empty", and the new test only withholds more means. It still demands exact slots and hours. |
| `files.md` | It is rightly changed. The old test demanded a wrong value, against promise 4's "Never wrong". Its titles, seeds and checks remain for a described logger. |
| `mote/test_false_seals`: a closed page under a new roster | It is rightly changed: "Where a safe seal and a timely one cannot, the reading waits." It forbids more seals than before, and its third case shows that the steps can seal. Run: all three pass. |
| f987cebc, `mpy-cross -O3` | The limits are as strict, and the manual gives that flag for a board. But the room comes from the build, and the mote is no smaller, so its sizes cannot be compared with earlier ones. The flag also drops `assert` statements, which neither the commit nor the manual says. The three that were found guard only the code's own invariants. |
