# Suspicions that were tried

Each of these stood in [the list of suspects](../checks/suspects.md), and proved not to break a promise, or could not be shown.

## The drone and its archive
All were played on a desk (`tests/support/desk.py`), with six motes unless a test is named.

- **`complete` leaves out what sealed between sorties.** It does, and may: the promise is of what sealed before the flight, which begins with its first sortie. Later hours are `unconfirmed` until the next flight. A roll call is refused while a numbered sortie is missing (`tests/device/test_sorties.py`).
- **A slow clock that was confirmed** misdates readings until the next good flight, by ten hours in the trial. That a confirmed clock is right is [assumed](../docs/promises.md) for a reading's time, `fly` said `CLOCKS OVERRULED`, and no verdict was wrong. The early expiry was real, and [is mended](bugs/wrong-flight-expires-pending.md).
- **A closing on the word of `--retire`, made certain within the hour, hides a seal from between.** Of six motes, two retired ones and a third sealed under the old roster in an hour that began after the closing. The third's visit made it certain, and the two were reinstated. That hour was `unconfirmed` then and at two later flights, also if that visit broke off and the reading never came home (`test_a_closing_that_is_made_certain_hides_no_seal_from_before`). The motes that the roster lacked count only from the later time.
- **Each flight at its deadline leaves a gap.** Four flights 46 hours apart, with a window of 46 and a flash that holds less than two, left none.
- **A mote that misses the first round, or a first round that fails.** With two motes switched on late, and with all switched on and off at the desk, only the hours up to the first flight were `unconfirmed`, only that flight exited 1, and all were `current` a window after it. That is what [every real survey](../docs/deploy.md#start-the-motes) gets.
- **`behind` past the deadline** after a wipe and a later freeze, or after 338 hours with no flight and a freeze: all were `current` a window after the next visit. A mote whose clock no flight sets has no deadline yet. Two other cases are [A25](bugs/a25-behind-past-the-deadline.md).

## The flash and the store
- **A lost end block, with its neighbour's marks flipped too.** `test_noise.py` loses the oldest and the newest block of 100 logs that have turned over, and turns the marks right round. The links show every loss but that of a newest block which had dropped no other.
  That leaves the very log of an earlier moment, which is a rollback. Only a flash of format 2 still rests on the marks, until its first write.
- **Damage between the votes and the seal.** Promise 1 asks for evidence of the holders, and any evidence is older than the seal: the source hears the same whether or not a voter's flash is lost a moment after its vote. So no protocol can do better.
  Each voter reads its codewords back just before it votes (`test_a_codeword_lost_before_its_vote_is_not_read_back`), and one that then loses them is `behind`, so promise 2 is not touched.
- **Clocks that go to and fro, on a full flash.** Six motes at 28 readings an hour, whose clocks stepped by 200 s or 500 s every two minutes for a day, evicted rounds and none of the window (`test_clocks_that_go_to_and_fro_…`).
- **Damage makes an expiry late.** It does, by the span of the gap and four minutes (`test_nor_if_the_notes_of_its_set_backs_are_lost`). A mote cannot tell a lost note of a set-back from any other lost record, and promise 3 allows a late expiry where the mote cannot know the time, and never an early one.
- **The tables do not pack into 64 KB.** With `csl` and a received train they come to 64,310 bytes at 3,000 motes, and to 64,730 without. Whole addresses would add 5,370, but say nothing that the block and the name do not.
  `test_a_codewords_block_and_name_…` checks that for the index, as a flash turns over and a mote refills. The overflow is a set of records in the order of their names, which by arithmetic packs as small; no test shows that.
- **A boot's randomness hashes only 262,144 bytes of a larger flash.** The log never writes beyond them, so the rest could set no two boots apart.
- **A root forgets the last round of another stripe when it reboots.** Its round then names none, so it has no witnesses and clears no boot, and adds nothing to the tally of a mote that has voted.
  With that memory taken from every mote, a striped mesh kept every promise through crashes, rollbacks and wipes (`test_a_root_that_has_forgotten_…`).

## The daemon, its clock and its radio
- **A freeze, and a backward jump of the same length, cancel unnoticed.** They do, and in twenty tries nothing was lost. In eight more simulated runs, six motes of 24 were frozen for half an hour or two hours and set back by as much, and the drone came as they woke. `check` found no breach.
- A flood of datagrams for other addresses: `UdpRadio.receive` passes over 1,024 at most, and the host rings its timers after 1,000 inputs. Under 1.7 million in ten seconds, a daemon answered each of 98 requests within 19 ms.
- More than 40 recorded beacons can be replayed without end, which is no worse than the jamming that `docs/threats.md` allows. Sixty, for three hours, sealed nothing and drew at most 382 frames an hour (`test_more_recorded_beacons_than_it_remembers_seal_nothing_and_keep_the_budget`).
- Overheard frames do not prolong the drone's wait: only a new frame under the request's MAC does. With twenty others a second, it met six motes in under 15 s (`test_frames_with_no_mac_do_not_hold_the_drone`).
- Three tests had never been seen to fail. With its mend taken out, each does: the `absent` case of `test_a_bridge_that_was_misjudged_is_measured_again`, `test_a_damaged_file_of_the_setting_puts_the_clock_in_doubt` and `test_no_flipped_bit_changes_the_setting`.

## Tools
- **`plan`'s flash budget fails a sound survey.** Near the limit it can, since it is an estimate. For 10 motes, k = 10 and a window of 135 hours it reckons 236 of 226 KB. A run of 170 hours sealed 1,698 of 1,700 readings, and its meter gave 215 KB for a window. So it errs by a tenth there, on the safe side, and `survey new` still takes such a survey. It was left as it is.
- **The observer's disk has the only copy of a run's record.** It has, as [simulate.md](../docs/simulate.md#on-many-machines) says, and a record that is lost cannot be judged. No reading is lost with it. A log that lacks its beginning, a sector or its end, or that holds only what an observer on an empty disk would get, makes `merge` exit 2 (`test_a_log_that_lacks_its_end_its_beginning_or_a_sector_is_no_shorter_run`). The last case was made by editing a log. The loss of only its last few lines [may pass](bugs/merge-passed-some-holes.md).
- **Real processes seal late at a quick, fixed `--hour-seconds`.** Ninety motes on lossy links sealed nothing at one second an hour, and `run` said that the machine had lagged by up to 3,123 survey seconds and named the option. At the default pace all sealed in time.
  Such a pace stands for motes that take many minutes to answer. The verdict is true of that run, and the pace is the user's own choice.
- **`plan` finds no number of motes for a ridge of 90 m.** On the cirque, with two such ridges and three seeds, it found 167 each time. Whether a grid has a mote on a crest is chance, as [planning.md](../docs/planning.md#terrain) says, and the refusal names three ways on. The larger glacier was not run again.
- **After a flight that was killed with its clock far ahead, `export` never ends.** With six motes it took 1.5 s of processor for a clock 9 years ahead, and 13 s for 70. Every hour is `unconfirmed`, and after the next flight the export has only the true hours, all `complete`.
- **A reading that only its source gave has a check of 32 bits.** It has 96, in three MACs under its source's key. `test_a_reading_that_only_its_source_gives_passes_three_macs_of_32_bits` changes a payload on the way, lets none, one and two of them fit, and the next refuses it.
- **The documents disagree** on when `fly` exits 1, on the hours after all motes boot at once, on when an added mote counts, on `--start` and `--depths` in `watch`, on who refuses a newer archive, on a decode's rows and on the first bytes of a round's messages.
  The program did what the most exact page said, and the other pages now say the same. What the changelog says of a full index of rounds is of 0.2.0.

## The checker

## Sealing
- **A leaf that holds only backlog is not told the decision, and so stays deaf.** It is left to overhear it, and has that chance in each round. In the simulator, 24 motes on links that lose 40% were parted for five hours. On six seeds the backlog of 18 to 21 motes had all sealed 0.6 to 1.3 hours after the healing, where promise 7 gives six. No leaf was singled out for worse links.
- **Three seeds of `frostline torture --aimed --wear`.** On the cc2420, seed 17 keeps every promise. Seed 61 is [S5](../docs/known-issues.md): a partition of 71 hours heals, relays run out of frames, and 17 of 1,351 readings are late, of which some become backlog and never seal. Seed 165 on the ideal radio is [A25](bugs/a25-behind-past-the-deadline.md).
- **Seed 33 of the same, on the cc2420,** breaks promise 7. Every mote's only crystal runs ten times too fast for two hours, so readings expire 1.6 hours after their offer, in a window of 12. That is the first case of [M15](../docs/known-issues.md).
