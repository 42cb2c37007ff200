# Bugs

Each has a page: how it showed, its cause, its mend and its test. A page tells of the code as it then was, and may call a bug open that has since been mended.
Only those in [the known issues](../../README.md#known-issues) are open now.

- [A1: a killed flight's log was laid over a restored backup](a1-stale-log.md)
- [A2: a flipped bit in the archive was exported as a sealed value](a2-damaged-archive.md)
- [A3: readers took another archive than `fly`](a3-one-way-to-find-the-archive.md)
- [A4: a backup gave one version of the roster two meanings](a4-forked-roster.md)
- [A5: an added mote's readings were in no table](a5-unlisted-motes-in-tables.md)
- [A5: a flight never asked the motes that its survey's file lacked](a5-unlisted-motes-unheard.md)
- [A6: a mistyped `--retire` was kept for good](a6-mistyped-retire.md)
- [A7: a backup made an old key again](a7-key-made-twice.md)
- [A8: the drone knew of sealed batches that it lacked, and said `complete`](a8-known-missing-batch.md)
- [A9: with the archive lost, the way on was falsely `complete`, and gave a stolen mote the key](a9-lost-archive.md)
- [A10: the ledger vouched for any survey, and a full disk cost every first image](a10-ledger.md)
- [A11: a slow clock that was confirmed left an hour falsely `complete`](a11-slow-confirmed-clock.md)
- [A12: a batch that had decoded was `undecodable`, `pending`, or never readings](a12-batches-of-few-holders.md)
- [A13: a killed flight forgot the flashes that it had met](a13-killed-flight-forgets-flashes.md)
- [A14: flights that came on time left gaps](a14-flights-on-time.md)
- [A15: a flight gave living motes up, and its roll call wrote them off](a15-flight-gives-up.md)
- [A16: frames with no MAC held the drone, or kept it from real motes](a16-false-frames.md)
- [A17: a backup's refused `--new-key` locked the true archive out](a17-refused-backup-locks-out-the-true-archive.md)
- [A18: a recovery overlooked added motes whose roster was out of reach](a18-added-motes-out-of-reach.md)
- [A19: `--newest-archive` with a backup gave a retired mote the key](a19-backup-rekeys-a-retired-mote.md)
- [A23: an upgrade turns every earlier hour `unconfirmed` for good](a23-upgrade-voids-the-season.md)
- [A24: motes that are added after a missed flight cost the earlier verdicts](a24-motes-added-after-a-missed-flight.md)
- [A25: a mote stays `behind` past its deadline](a25-behind-past-the-deadline.md)
- [A26: a restored archive can give the key to a mote whose retirement it lost](a26-key-for-a-mote-retired-unawares.md)
- [A27: flights on time are overdue for a window after a recovery](a27-overdue-for-a-window-after-a-recovery.md)
- [A28: a rollback to a briefing by 0.2.0 looks like a missed flight](a28-rollback-looks-like-a-missed-flight.md)
- [A29: a roll call takes in a twin that only a killed sortie met](a29-twin-met-by-a-killed-sortie.md)
- [A pending reading whose second round was small never had a third](a-missed-turn-was-the-last.md)
- [A round that could not seal counted as having spread readings that reached nobody](a-round-that-reached-nobody-counted-as-spread.md)
- [A mote among those of another release blamed the survey or the key](another-release-was-called-another-survey.md)
- [An archive of 0.1.0 was "not a drone's archive"](archive-of-the-first-release.md)
- [A very large backlog was given no share at all](backlog-share-rounds-to-nothing.md)
- [A backup of a fast flight, or of an unfinished recovery, saw no missed flight](backup-excuses-a-missed-flight.md)
- [Motes told a backup of a flight that it lacked, and it still said `complete`](backup-that-missed-a-flight.md)
- [One unreadable sector hid the whole archive](bad-sector-hides-the-archive.md)
- [A battery's life did not count down between flights](battery-life-stands-still.md)
- [A clock at 1970 made a series into one profile, dated hour 0](boot-in-1970-collapses-profiles.md)
- [A daemon that started without its co-processor's clock misdated readings](boot-without-the-coprocessor.md)
- [A borehole lost a name that equalled its mote's id](borehole-lost-its-number.md)
- [A brown-out just after a sync ended a run on processes](brown-out-after-a-sync.md)
- [A `LiveMesh` answered for the mesh that had been in its folder](client-answered-for-the-last-mesh.md)
- [`clock.txt` ended a doubt of the clock that came later](clock-file-ended-a-later-doubt.md)
- [`clock.txt` was deleted while the flash held an older setting](clock-file-goes-too-soon.md)
- [A clock that was set while the flash failed was unset by the next start](clock-set-in-ram-only.md)
- [A kill on a full flash made sealed readings `unknown`](compaction-dropped-an-untold-fate.md)
- [Compared means included time that the boreholes did not share](compared-means-span-gaps.md)
- [On a bench, a co-processor that returned ahead spoiled a correction](coprocessor-returned-ahead.md)
- [One corrected bit made a mote `behind` a window later](corrected-bit-was-dated-late.md)
- [A curve was drawn across gaps of three days](curve-bridges-gaps.md)
- [The export of a damaged archive replaced the last good one](damaged-archive-replaces-the-export.md)
- [A damaged `clock.txt` was believed](damaged-clock-file.md)
- [Damage to a block's last entry put every expiry off by up to a window](damaged-last-entry-restarted-ages.md)
- [Dead links stayed good, and a split was no sign of trouble](dead-links-stayed-good.md)
- [One borehole's dead sensor bent another's curve of means](dead-sensor-bends-compared-means.md)
- [The next flight's deadline ignored damage to the archive](deadline-ignored-damage.md)
- [A recovery whose key was declined excused every strange roster](declined-recovery-excuses-rosters.md)
- [A boot on the host's clock could leave a wrong time unmarked](doubt-of-a-coprocessors-clock-was-lost.md)
- [A clock that was in doubt dated a missed flight](doubted-clock-dates-a-missed-flight.md)
- [A drone that was upgraded before its motes left no way to fly](drone-upgraded-before-its-motes.md)
- [A mote that died in every round made itself the root of the next](dying-root-leads-every-round.md)
- [Each boot spread all pending readings again, and the copies filled the flash](each-boot-spread-all-pending-readings-again.md)
- [A restart kept readings from a mesh that had grown again](a-restart-forgot-how-few-had-a-reading.md)
- [Readings that expired in a round were reported as damage](expired-readings-were-reported-as-damage.md)
- [An export erased the only copy of health reports](export-erased-health-reports.md)
- [An export took the old origin with the new metres](export-mixes-two-instants.md)
- [An export replaced the only copy of sealed readings](export-replaced-the-only-copy.md)
- [One mote's false name of a round spoilt every later visit of a flight](false-round-name-spoils-a-flight.md)
- [A profile from a clock that was ahead became the latest again](fast-clock-was-latest-again.md)
- [The first image, given as the flash, was deleted under the daemon](first-image-as-flash.md)
- [Copies of first images cleared another mote's rollback](first-round-clears-a-rollback.md)
- [A first flight's window kept the time of a clock that was ahead](first-window-of-a-fast-flight.md)
- [A flash that failed one read in a hundred answered no visit](flaky-reads-silence-a-visit.md)
- [A flight that never landed hid a missed flight, or passed for one](flights-that-never-landed.md)
- [Blocks of another history made a reading expire early](foreign-blocks-expire-early.md)
- [A full disk at the next route hid a flight's report](full-disk-at-the-next-route.md)
- [A disk that filled at `visits.csv` hid a flight's report, and grounded later ones](full-disk-at-visits-csv.md)
- [In an aged survey, each round after a landslide erased the one before](full-index-erased-pending-readings.md)
- [A row with a wrong year was the latest profile for good](future-row-is-latest-for-good.md)
- [One sector of garbage in the archive crashed `fly` and `export`](garbage-sector.md)
- [A geocentric layout was put on the equator](geocentric-layout-lands-on-equator.md)
- [After a killed flight, a card that was over half full grounded the drone](half-full-card-grounds-the-drone.md)
- [A testbed's request was valid for half an hour](held-back-requests.md)
- [A record of many hosts was judged though it had holes](holes-in-a-record-of-hosts.md)
- [Readings from hours after the take-off were in no hour's count](hours-after-take-off-show-no-readings.md)
- [Keeping the clock's setting hid a mote from the drone](keeping-the-clock-hides-the-mote.md)
- [A mote that a missed flight had retired got the key before the operator was told](key-after-a-doubt-ends-in-mid-flight.md)
- [A restored archive gave the key to a mote that a missed flight had retired](key-for-a-mote-retired-in-a-missed-flight.md)
- [A restored archive gave the key to a retired mote that it met first](key-for-a-retired-mote-met-first.md)
- [A flight that died as it set a rolled-back mote left wrong times stamped](killed-flight-after-rollback.md)
- [A flight that died at the setting forgot that it had met another device](killed-flight-forgets-another-device.md)
- [A recovery that was killed before its clock was trusted excused later flights](killed-recovery-excuses-later-flights.md)
- [Known damage counted as new once a part of it had been erased](known-damage-was-new-again.md)
- [A late first flight lost readings, and `watch` saw no trouble](late-first-flight-was-no-trouble.md)
- [A late Hello set a co-processor's clock behind](late-hello.md)
- [A period was complete though its late profiles were lost in a gap](late-profiles-in-a-gap.md)
- [Every flight but the first deleted a team's own `next.csv`](later-flight-deletes-next-csv.md)
- [A later roll call took in motes that lacked the key](later-roll-call-takes-in-keyless-motes.md)
- [After a restore, a later sortie gave the key to a retired mote](later-sortie-gives-the-key-to-a-retired-mote.md)
- [A layout's own numbers were dropped, and boreholes came out at other motes' places](layouts-lost-their-numbers.md)
- [A live mesh whose log lacked a roll call was `OLD ARCHIVE` for good](live-backup-was-old-for-good.md)
- [A flight in the testbed wrote an edited layout over the archive's](live-mesh-takes-any-layout.md)
- [On processes in lock step, `corrupt` spared what was not synced](lock-step-spared-unsynced-writes.md)
- [A logger's file with no header still lost its first row if its times ended in Z](logger-file-in-utc-lost-its-first-row.md)
- [A logger's file with no header lost its first row](logger-file-lost-its-first-row.md)
- [A logger's file with no header lost a first row whose date was not ISO 8601](loggers-first-row-in-another-notation.md)
- [A boot took a source's lone rounds for having spread its readings](lone-rounds-passed-for-spreading.md)
- [A loss before the first cover was put down to the first meeting](loss-before-the-first-cover.md)
- [With its archive lost, the drone trusted a wrong clock](lost-archive-trusts-a-wrong-clock.md)
- [L3: motes off the drone's route filled up, and sealing stopped](l3-motes-off-the-route-fill-up.md)
- [M1: a mote that had been down passed old rounds off as young](m1-old-rounds-passed-for-young.md)
- [M2: under fast clocks every mote erased sealed readings of the window](m2-fast-clocks-evict-the-window.md)
- [M3, in the daemon: a failed read made a fate `unknown`](m3-fates-and-failed-reads.md)
- [M3: one bad flash stopped the whole survey](m3-one-bad-flash.md)
- [Damage made a twin forget that it was one](m4-damage-undoes-disowning.md)
- [M4's mend: a sound mote was taken for a twin, for good](m4-sound-mote-taken-for-a-twin.md)
- [M4: two devices under one id were both counted](m4-twins.md)
- [M4, K13 and K30: twins in one mesh were counted, and a sound mote could be taken for one](m4-twins-in-one-mesh.md)
- [A twin that was never sure stayed `current`, while seals counted the other](m4-untold-twin.md)
- [M5's mend: after a power cut, the upgrade stopped all sealing](m5-upgrade-after-a-power-cut.md)
- [M5: a mote that was wiped just before the upgrade was in no doubt](m5-wipe-before-the-upgrade.md)
- [M5: a wiped mote helped a closed roster to seal](m5-wiped-mote-seals-under-closed-roster.md)
- [M6: a block that went back to an earlier content passed for whole](m6-reverted-blocks.md)
- [M7: a reading was dated by a time that had passed](m7-dating-a-reading.md)
- [M8: the daemon believed in its flash file after that had changed](m8-flash-file-changed.md)
- [M9: boards that were set up again from copies made hours falsely `complete`](m9-first-images.md)
- [M10: a correction by a fast clock stood](m10-fast-flights-correction.md)
- [M10: lost blocks undid the setting of a clock](m10-lost-setting.md)
- [M10: a setting that was lost unawares left times wrong, with no word](m10-setting-lost-unawares.md)
- [M10: an upgrade forgot that a setting was lost](m10-upgrade-forgets-a-lost-setting.md)
- [M11: the index of rounds filled, and nothing sealed](m11-index-fills.md)
- [M12: a backlog or an upload took the room of the usual readings, two days later](m12-backlog-fills-the-flash.md)
- [M13: three budgets could be passed](m13-budgets.md)
- [M13: a mote whose flash took no writes fell mute as the drone approached](m13-mute-on-approach.md)
- [M14: a stalled line hung the daemon](m14-stalled-line.md)
- [M15: a full disk lost the fates beyond the last 960](m15-fates-beyond-the-index.md)
- [M15: a broken link that was known began the window anew at each further damage](m15-known-link-restarted-ages.md)
- [M15: each restart of the system made an expiry later](m15-restarts-delay-an-expiry.md)
- [M15: a power cut just before a set-back is written](m15-set-back-cut-off.md)
- [M15: the `lead.txt` of a wiped flash aged readings at each restart](m15-stale-lead.md)
- [M15: steps of the clock still expired readings early](m15-steps-of-the-clock.md)
- [M15: a reading's fate was told wrongly](m15-wrong-fates.md)
- [M16: a flash full of rounds that nothing showed to be old refused readings](m16-upgrade-stops-sealing.md)
- [M17: a roll call kept twins that only relay, so nothing sealed](m17-roll-call-keeps-twins.md)
- [M18: after an upgrade, motes that flights had passed by doubted their roster](m18-upgrade-doubts-unvisited-motes.md)
- [M19: a full flash gives up the pending readings of other motes](m19-full-flash-drops-unsealed-rounds.md)
- [M21: a pending reading is not spread again when others take its holders' place](m21-holders-are-replaced.md)
- [M21: pending readings passed for spread among motes that could not decode them](m21-neighbours-take-turns.md)
- [M23: a doubt of the clock was lost if the host's was put right before a restart](m23-doubt-lost-when-the-host-is-put-right.md)
- [Means followed the rate of logging](means-followed-the-logging-rate.md)
- [A change of key put motes on the roster that never got the key](members-without-the-key.md)
- [A mended archive lost its mode, and a full disk was said to leave it untouched](mended-archive-loses-its-mode.md)
- [A mended archive still advised restoring a backup](mended-archive-says-restore.md)
- [`merge` took half an observer's log for a shorter run](merge-passed-half-a-log.md)
- [`merge` passed some holes in the observer's log](merge-passed-some-holes.md)
- [The rival `csl-mesh` was slow to agree on one time](mesh-time-agrees-slowly.md)
- [`/metrics` gave zeros before a survey's first flight](metrics-gave-zeros-before-a-flight.md)
- [A backup that had missed a `--retire` gave that mote the new key](missed-flight-rekeys-a-retired-mote.md)
- [A missed flight went unnoticed while a recovery's key waited](missed-flight-while-a-recovery-waits.md)
- [A mistyped `--out` began a second archive](mistyped-out-begins-an-archive.md)
- [A backup that had missed a roll call was upheld by the motes that were never told of it](most-motes-uphold-a-backup.md)
- [Motes that were switched on beside full tables formed a mesh of their own](motes-beside-full-tables-never-joined.md)
- [`--speed nan` made an unusable survey, and some folders' names gave a traceback](nan-and-odd-folder-names.md)
- [A mote whose clock had jumped did not find the neighbours that missed its sweep](neighbours-that-miss-a-sweep.md)
- [After `OLD ARCHIVE`, the newest archive was refused as `--out`](newest-archive-refused-after-an-old-one.md)
- [`--newest-archive` with a new archive gave a retired mote the key](newest-archive-rekeys-a-retired-mote.md)
- [A mote that had refilled erased its newest copies first](newest-copies-went-first.md)
- [A kill could leave a route that grounded the drone, and a route saved in flight was deleted](next-route-and-its-digests.md)
- [Noise on flash could pass for one flipped bit, and the mote stayed `current`](noise-passes-for-a-flipped-bit.md)
- [With boreholes called 1 to n, a sheet's ids were ignored](numbered-names-outweigh-ids.md)
- [An archive that had proved old kept a false `complete_until_flight`](old-archive-keeps-false-covers.md)
- [Flights of an archive that then proved old still put the next one off](old-archive-kept-a-late-deadline.md)
- [Old damage made a blank bad block stop a mote](old-damage-and-a-bad-block.md)
- [An earlier program started on a flash that had records of format 4](old-mote-starts-on-upgraded-flash.md)
- [An older program opened the archive, and erased its corrections of times](older-drone-opened-the-archive.md)
- [One block that could not be read hid a whole mote](one-bad-block.md)
- [A program that had the archive open deleted what a sortie had saved](open-sqlite-client-undoes-a-flight.md)
- [After `--recover` the next flight was overdue since the first window](overdue-after-a-recovery.md)
- [Two exports into one folder published each other's files](overlapping-exports-mix-flights.md)
- [After a forged roster just below 32,768, the drone's own later ones passed for forged](own-high-roster-passes-for-forged.md)
- [A survey's own layout was refused](own-layout-is-refused.md)
- [After a recovery, an added mote made the only archive `OLD`](own-roster-makes-the-archive-old.md)
- [After days of uptime a step of the clock did not end a run](pace-tolerance-grows.md)
- [A drone with a co-processor did not notice a pause](pause-unseen-with-a-coprocessor.md)
- [A paused mote failed a live mesh, and two small errors](paused-mote-failed-a-live-mesh.md)
- [A mote that was paused from outside held up `submit --wait`](paused-mote-held-up-a-wait.md)
- [A period was complete before it had ended](period-complete-before-it-ends.md)
- [`plan` tried other batches than the devices get, and refused a route for an empty leg](plan-of-other-batches-and-empty-legs.md)
- [The plan's missions outran the visits](plan-outran-sleeping-radios.md)
- [The plan's missions were too quick where a lane ends](plan-outran-two-calls-at-turns.md)
- [`plan` passed a site by the luck of 32 landslides, and judged its flash by too few hours](plan-passed-on-a-small-sample.md)
- [A plan's scenario had other batches than the plan](plans-scenario-had-other-batches.md)
- [The `--wait` that `plan` advised ignored the terrain](plans-wait-ignored-terrain.md)
- [A feature with no point shifted every later mote](point-without-geometry-shifts-motes.md)
- [The command that a damaged live log printed did harm](printed-cut-did-harm.md)
- [The drone's probes put sleeping motes out of its reach](probes-put-motes-to-sleep.md)
- [Readings that waited in a queue, or through a boot, were dated late](queued-readings-misdated.md)
- [A mesh smaller than its quorum sealed what it could not decode](quorum-above-motes.md)
- [Reading a write-protected archive grounded the drone](reader-of-protected-archive.md)
- [A reading that only its cut-off source had stored was never spread](reading-spread-only-to-its-source.md)
- [Readings that a round had no room for counted as spread](readings-turned-away-counted-as-spread.md)
- [`--recover` did not recover an archive that had been restored before](recover-had-two-meanings.md)
- [A recovery in sorties gave its key to a mote that nobody had named](recovery-in-sorties-rekeys-a-stolen-mote.md)
- [A recovery overlooked the motes that a restored file lacked](recovery-overlooks-added-motes.md)
- [A recovery stopped all sealing, once the roster had reached version 16](recovery-stops-sealing.md)
- [A backup that was refused in the air passed for a missed flight](refused-backup-passes-for-a-missed-flight.md)
- [A refused flight upgraded another survey's archive unchecked](refused-flight-upgrades-unchecked.md)
- [After an upgrade or a recovery, a mote that came back voided every hour since](reinstatement-voids-the-season.md)
- [Randomness that repeated between boots made a false seal](repeated-randomness.md)
- [A second `--retire` dropped the first](repeated-retire.md)
- [`report` called readings saved that the living motes could not give](report-counted-on-motes-off-the-roster.md)
- [After a restart of all motes the last round's readings were exported as pending](restart-forgets-a-seal.md)
- [A restored survey folder overlooked the motes that were added since](restored-folder-overlooks-added-motes.md)
- [A roll call put to use a key that a retired mote had](retired-mote-holds-the-waiting-key.md)
- [A retired mote could name the rounds that date the past](retired-mote-names-rounds.md)
- [A retired mote that replied only to a probe was still presumed silent](retired-mote-that-replies-to-a-probe.md)
- [Retired motes of another format were presumed silent though they answered](retired-motes-of-another-format.md)
- [S1: links that lose 40% stopped most sealing on a radio that sleeps](s1-lossy-links.md)
- [S2: long trains were missed at the line's speed](s2-long-trains.md)
- [S3: a basin that had grown stopped sealing too soon](s3-grown-basin-stops-sealing.md)
- [S4: a lone mote took over eight hours to refill on a radio that sleeps](s4-slow-refill.md)
- [S1 and S5: a link that only one end had heard was never used](s5-bridge-heard-one-way.md)
- [S5: a parent closed its list before a child's last call](s5-late-join.md)
- [S5: a mote asked only its dead neighbours when the next round was](s5-query-only-to-the-dead.md)
- [S6: added motes stayed in doubt while an old roster is open](s6-added-motes-stay-in-doubt.md)
- [Part of a share hid the copies of the rest](part-of-a-share-hid-the-copies.md)
- [S7: a mote whose only clock stops holds its round up](s7-stopped-clock-holds-a-round.md)
- [S8: with a high quorum, sealing stops when half of the motes are silent](s8-half-are-silent.md)
- [S9: a long window leaves a backlog no room to seal](s9-no-room-for-a-backlog.md)
- [A second `--recover` left retired the added motes that it named](second-recovery-leaves-motes-retired.md)
- [A second slow clock erased the correction of the first](second-slow-clock.md)
- [Outages of single sensors took away every borehole's means](sensor-gaps-erase-all-means.md)
- [A set-back was counted once for each try to sync it](set-back-counted-ten-times.md)
- [A visit that broke off erased a mote's word of a missed flight](setting-erases-the-missed-flight.md)
- [A slow clock made `watch` say that sealing was late](slow-clock-made-sealing-late.md)
- [A daemon with a slow clock sealed nothing, though it harmed nobody](slow-clock-never-seals.md)
- [Motes on slow disks gave the drone nothing](slow-disks-give-nothing.md)
- [Small faults of the daemon, its radio and a visit](small-faults-of-the-daemon.md)
- [A sortie that met only motes without the key never gave it](sortie-gives-no-key.md)
- [Sorties with one right clock were taken to have two](sorties-of-one-clock.md)
- [A flight kept a take-off that its last sortie showed to be wrong](sorties-of-two-clocks.md)
- [Sorties that fell short counted as flown, or could not be flown again](sorties-that-fell-short.md)
- [A sealed reading was exported as `pending`, though the drone had met its source](source-not-asked-for-its-seal.md)
- [A reading that sealed twice hid another](second-seal-hid-a-pending-reading.md)
- [A source that never heard an outcome filled the others' flash](terms-passed-for-a-decision.md)
- [Each healing of a partition spread every pending reading again](spreading-again-flooded-the-flash.md)
- [`fly` took a stale copy as `--out`, though `archives.txt` named a newer archive](stale-copy-as-out.md)
- [A roll call took in added motes of which it had told nobody](stale-file-tells-no-ids.md)
- [A host's old clock error was added to a clock that was right again](stale-radio-lead.md)
- [A paused emulator turned a mote's clock back](stalled-emulator-misdates.md)
- [A clock that stopped moved all its mote's earlier readings](stopped-clock-redates-the-past.md)
- [One daemon whose clock stood still stopped the sealing of all](stopped-clock-stops-sealing.md)
- [A clock that stopped before a visit was "corrected" by the whole stop](stopped-clock-was-corrected.md)
- [A stray key at a mote that the backup had never met cost every verdict](stray-key-dates-a-flight-at-zero.md)
- [T1: the live mesh unpickled its socket and its checkpoint](t1-nothing-is-unpickled.md)
- [T2: commands destroyed what had one copy](t2-what-has-one-copy.md)
- [T3: a borehole came out under another's name or place](t3-names-and-places.md)
- [T4: advice that dropped a logger's rows, and a mean that was falsely complete](t4-resuming-and-periods.md)
- [T5: `watch` said more, or less, than it knew](t5-watch-said-too-much.md)
- [T6: `plan` judged another survey than was asked for](t6-plan-judged-another-survey.md)
- [T7: a stalled host misdated readings, and half a record passed for a whole one](t7-stalls-and-cut-records.md)
- [T8: small wrong answers of times, rows, refusals and files](t8-small-wrong-answers.md)
- [T9: waits that did not end, and commands that stopped a live mesh](t9-waits-and-stopped-meshes.md)
- [T10: a trial reading kept the alert for gaps on](t10-a-trial-reading-kept-the-alert-on.md)
- [T11: `check` found false breaches after a recovery on a live mesh](t11-check-after-a-live-recovery.md)
- [T12: `merge` passed a log that lacked its last few lines](t12-merge-passed-a-log-without-its-last-lines.md)
- [A table that was full of dead neighbours took no new one](table-full-of-the-dead.md)
- [A flight deleted a team's own mission](teams-own-mission-is-deleted.md)
- [A team's row went to an added mote](teams-row-goes-to-the-added-mote.md)
- [`watch` believed times that were not known](times-that-were-not-known.md)
- [A live mesh from a torn backup ran time backwards](torn-backup-of-a-live-mesh.md)
- [Two boreholes had one site_id](two-boreholes-one-site-id.md)
- [Two layouts had the number 3, and a flight between them marked the only archive old](two-layouts-under-format-3.md)
- [Two layouts had the number 4](two-layouts-under-format-4.md)
- [A vote had two meanings under format 5](two-meanings-under-format-5.md)
- [A source that never heard a decision filled every other flash](unanswered-source-fills-the-flash.md)
- [Exports and pages gave an undated flight a date](undated-flight-is-dated.md)
- [A recovery with its clock in doubt excused flights that were missed after it](undated-recovery-excuses-later-flights.md)
- [An unfinished query in another program made the archive forget flights](unfinished-query-loses-flights.md)
- [The codewords of a round that could not seal stayed in RAM](unsealed-codewords-were-not-synced.md)
- [A set-back that the flash would not take let readings expire early](unwritten-set-back.md)
- [`up` cut a live mesh's log at a zeroed sector](up-cut-the-log-at-a-zeroed-sector.md)
- [A roster that an earlier release had closed never opened again](upgraded-archive-cannot-reinstate.md)
- [After an upgrade, a run of hosts was "another run"](upgraded-host-was-another-run.md)
- [Visits from before a missed flight upheld the backup](upheld-from-before-the-missed-flight.md)
- [A visit to a board at 1970 let a wrong flight expire a young reading](visit-at-1970-let-a-wrong-flight-expire.md)
- [W9: a fate was forgotten after 10,000 more](w9-forgotten-fates.md)
- [Four faults of a waiting key after a restore](waiting-keys-and-backups.md)
- [A recovery whose key waited excused later rosters](waiting-recovery-excuses-later-rosters.md)
- [Readings that wipes had destroyed were called saved](watch-calm-after-wipes.md)
- [`watch` was calm when too few motes were left to hold a seal](watch-calm-with-too-few-holders.md)
- [`watch` counted on motes whose flash could not be read](watch-counted-unreadable-motes.md)
- [`watch` called readings late that a run's own flights had brought](watch-ignored-a-runs-own-flights.md)
- [`watch` listed sound motes to be replaced after the first flight](watch-listed-motes-that-had-just-booted.md)
- [`watch` missed long waits for a seal, and saw one that was not there](watch-misjudged-waits.md)
- [`watch` saw a wait of three hours in a survey ten minutes old](watch-saw-a-wait-that-never-was.md)
- [On a real survey `watch` never said that sealing had stopped](watch-silent-on-stopped-sealing.md)
- [`watch` still dated a flight whose clock was in doubt](watch-still-dated-an-undated-flight.md)
- [One visit to a dying board put all its readings in doubt](whole-season-in-doubt.md)
- [Retiring motes that a lost roll call had taken in gave a false `complete`](written-off-motes-uphold-a-backup.md)
- [A wrong flight expired a young reading after a boot at 1970, and right flights did not expire an old one](wrong-flight-after-1970.md)
- [One flight with a wrong clock expired pending readings at once](wrong-flight-expires-pending.md)
- [Rounds that a wrong flight had dated stayed unprotected after a right one](wrong-flight-outlived-its-correction.md)
- [A plan's waypoint that was given twice became a further mote](copied-waypoint-became-a-mote.md)
- [A GeoJSON's feature ids outweighed its names](feature-ids-outweighed-names.md)
- [A layout with both `X,Y` and `x,y` lost its degrees](layout-with-two-xs-lost-its-degrees.md)
- [`load` read one name letter by letter](load-read-a-name-by-its-letters.md)
- [A logger's file that was cut within its last number gave the short value](logger-file-cut-in-a-number.md)
- [`watch` still judged flights that it had not opened](watch-judged-flights-it-had-not-opened.md)
- [Full tables forgot the only link between two groups](full-tables-forgot-a-bridge.md)
- [The archive that was kept from before an upgrade lacked its log](kept-archive-lacked-its-log.md)
- [Ctrl-C in `submit --csv` did not say which rows were taken](ctrl-c-in-a-loggers-file.md)
- [After a killed sortie, a roll call took in motes that lacked the key](killed-sortie-takes-in-motes-without-the-key.md)
- [A layout's CSV lost a row, or the end of a number](layouts-table-cut-or-swallowed.md)
- [A logger's heading was passed over, or was no heading](loggers-heading-misread.md)
- [A period was `complete` though a profile of it was left out](period-complete-without-a-profile.md)
- [A recovery presumed silent the motes that it had just named](recovery-presumes-named-motes-silent.md)
- [`watch` and `report --quick` called readings lost that a flight had brought](unopened-flights-and-expired-readings.md)
- [An upgrade took members to have left a roster, though no flight had seen that](upgrade-takes-unseen-members-to-have-moved.md)
- [Flights that a reinstatement had voided still put the next one off](voided-flights-put-the-next-off.md)
- [Three more layouts put boreholes under other names or places](which-point-is-which-mote.md)
- [Groups that were parted when all booted did not find each other](groups-parted-at-the-start-never-met.md)
- [A lone round after a boot sent all pending readings again](a-lone-first-round-sent-all-again.md)
- [A team's numbers were lost beside a field `mote`](teams-numbers-lost-beside-a-field-mote.md)
- [An upgrade took an added mote that was retired to have been on every roster](upgrade-overlooked-a-retired-added-mote.md)

## Since release 0.4.0
One decision stands behind several of these: [what may free room](../what-may-free-room.md).

- [A30: a newcomer's archive left every mote `behind`](a30-newcomers-doubt.md)
- [A32: sound verdicts fell, and hours stayed `undecodable` with everything home](a32-sound-verdicts-fell.md)
- [A34: a second recovery failed half of the time](a34-second-recovery.md)
- [A40: what a wrong drone's clock had dated was not taken back](a40-wrong-clocks-keep-their-dates.md)
- [A41: a merge picked one side, and sometimes the wrong one](a41-merge-picks-a-side.md)
- [A42: what was fetched did not add up](a42-shares-did-not-add-up.md)
- [A43: keeping the printed deadline lost sealed readings](a43-deadline-that-loses-readings.md)
- [A44: a killed flight left half of its work](a44-killed-flight-leaves-half.md)
- [A45: lost and refused readings lay outside every named stretch](a45-losses-outside-every-stretch.md)
- [A45: a file's refused rows were not counted](a45-refused-rows-of-a-file.md)
- [A33: a boot that one flight had cleared was judged again](a33-cleared-boots.md)
- [A78: a sortie or a kill swallowed a flight's warning](a78-swallowed-warnings.md)
- [A73: a flight that a missed one had put in doubt still put the deadline off](a73-doubted-deadline.md)
- [A45: a clock that gained ended a silence too early](a45-gaining-clock.md)
- [A46: restarts alone made the archive name readings as `MISSING`](a46-boots-invent-missing-readings.md)
- [A84: an old stall made a later loss pass for a restart](a84-old-stall-hides-a-loss.md)
- [A47: sorties set no clock, and one mote undated them](a47-sorties-and-clocks.md)
- [A48: looking into a backup changed the survey's archive](a48-backup-hides-the-archive.md)
- [A49: after a routine flight, `status` said that nothing seals](a49-routine-flight.md)
- [A50: a flight never ended if its radio's clock stopped](a50-stopped-radio-clock.md)
- [A51, A55, A59: what the archive had lost was misjudged](a51-what-damage-took.md)
- [A52: a merge dropped a backup's shares, and a corrected layout](a52-merge-drops-shares-and-layout.md)
- [A53: one mote's clock passed for a slow drone's](a53-one-mote-passes-for-a-slow-drone.md)
- [A54: `fly` kept quiet about an untold key and an unnamed mote](a54-flight-keeps-quiet.md)
- [A55: damage left a corrected hour falsely `complete`](a55-corrected-hour-stays-complete.md)
- [A56: the other team's routine flight split the mesh at a change of key](a56-other-team-takes-the-key-back.md)
- [A57: an old backup forked a recovered archive](a57-old-backup-forks-a-recovery.md)
- [A58: after damage, an undated flight put the deadline off](a58-undated-flight-after-damage.md)
- [A59: one read error after a restore hid readings for good](a59-read-error-after-a-restore.md)
- [A60: the lost start of a boot was misplaced, and its count passed for exact](a60-lost-start-of-a-boot.md)
- [A62: a sealed reading stayed `pending` in the archive](a62-sealed-reading-stays-pending.md)
- [A64: a slow leader's page hid earlier pages from every flight](a64-slow-leader-hides-pages.md)
- [A65: ids that `--first-id` skipped passed for dead motes](a65-skipped-ids.md)
- [K21: a few false shares kept a bare quorum from decoding](k21-several-polluters.md)
- [K34: a second archive gave no export](k34-second-archive.md)
- [K1: flights hung in recorded histories](k1-hung-flights.md)
- [M15: Fates were `unknown` on a sound flash](m15-unknown-fates.md)
- [M30: A kill while making room lost readings, or stopped the logging](m30-making-room.md)
- [M31: A zeroed sector sealed a reading](m31-zeros-seal.md)
- [M32: A restart made a fresh reading 45 days old](m32-restart-turns-time-back.md)
- [M33: Fast clocks erased sealed shares of the window](m33-fast-clocks.md)
- [M34: a mote whose radio was dead at its start refused every reading](m34-dead-radio-at-the-start.md)
- [M34: A full mote that restarted, or lost a file, refused readings](m34-full-mote-restarts.md)
- [M35: Small damage cost much more than it hit](m35-small-damage.md)
- [M36: new settings dropped every radio's binding](m36-binding-outlasts-settings.md)
- [M37, A62: a flight passed over some of a source's own readings](m37-two-readings-one-short-id.md)
- [M38: Damage to the newest pending reading passed for a torn write](m38-newest-reading.md)
- [A76: a merge presumed motes silent that a damaged archive had heard](a76-merge-presumes-silent-after-damage.md)
- [A72: damage brought back a verdict that a merge had withdrawn](a72-damage-brought-back-a-verdict.md)
- [A77: the other team's flight passed for one that had upheld the record](a77-other-teams-flight-upheld-the-record.md)
- [A71: a backup that was made after any damage healed nothing](a71-backup-after-damage-healed-nothing.md)
- [A74: one bad sector took all of an archive of 0.2.0](a74-first-sector-of-an-unchecked-archive.md)
- [A69: a flight at the same time as the archive's own was never missed](a69-teams-in-the-air-at-once.md)
- [A79: an old record of rosters passed for the last one](a79-old-record-passes-for-whole.md)
- [A80: a routine flight was in conflict with another team's recovery](a80-recovery-beside-a-routine-flight.md)
- [A81: an added mote put two teams in conflict](a81-added-mote-makes-a-conflict.md)
- [A82: a backup hid the last flights of an archive that was cut short](a82-cut-archive-hides-flights.md)
- [A83: an archive takes its own unrecorded visit for a missed flight](a83-own-visit-passes-for-missed.md)
- [A86: a backup that lacks one flight gives back no verdict](a86-older-backup-heals-no-verdict.md)
- [A75: a merge hid damage, or began a second archive](a75-merge-hid-damage.md)
- [M4: two teams each met one clone](m4-clones-of-two-teams.md)
- [M48: a mote far from its stripe could not refill](m48-refills-from-afar.md)
- [M49: a full disk stranded readings that were taken with no radio](m49-blind-on-a-full-disk.md)
- [S26: replays between motes stop seals](s26-replays-between-motes.md)
- [The manual against the contract](../manual-against-contract.md)
- [M35: an unreadable block stopped the upgrade](m35-upgrade-past-a-bad-block.md)
- [M4: a flight emptied only one board under an id](m4-one-board-a-flight.md)
- [M4: a dismissed board ran again if its disk was full](m4-dismissal-on-a-full-disk.md)
- [M42: the wrong motes said `wrong key`](m42-wrong-key.md)
- [M39: readings were misdated with no mark](m39-misdated-unmarked.md)
- [M40: a recording or a fast clock kept the drone from a mote](m40-openings.md)
- [M41: Failing reads stopped a refill until the next boot](m41-refill-after-failing-reads.md)
- [M42: a busy daemon was called absent](m42-busy-daemon.md)
- [M43: A mote on a read-only disk did not start](m43-read-only-disk.md)
- [M44: A failed write made the archive name a missing reading](m44-failed-write-uses-a-number.md)
- [M45: `provision --add` gave out a running mote's id](m45-an-id-given-twice.md)
- [S20: The account of spare room ran dry beside a free flash](s20-spare-room.md)
- [S21: a source never offered some of its readings](s21-what-a-source-offers.md)
- [S22: sound motes held no rounds for hours](s22-rounds-put-off.md)
- [S23: the leader picked a code that could not seal](s23-a-code-that-can-seal.md)
- [S24: settings did not do what the commands said](s24-what-the-commands-say.md)
- [S25: a hub ran out of frames on perfect links](s25-a-hub-runs-out-of-frames.md)
- [S5 and S10: causes of late seals that four bytes brought out](s5-traced-causes.md)
- [S11: seals were late where motes are slow to answer](s11-a-page-closed-too-soon.md)
- [K27: motes with fast clocks kept every turn, and sealed nothing](k27-a-fast-owner-hears-nobody.md)
- [K27: a stopped clock's own readings never sealed](k27-a-stopped-clock.md)
- [K28 and S5: sleeping groups forgot their only link, or never found it](k28-a-forgotten-neck.md)
- [S5, S1 and S11: pages closed without the same motes, turn after turn](s5-latecomers.md)
- [M21: a contact of one round carried no stored reading](m21-one-round-of-contact.md)
- [K25 and S27: an overloaded mesh sealed far less than it can](k25-overload-stops-seals.md)
- [M52: a twin was counted in the turns that it led](m52-a-twin-that-leads.md)
- [The round's checks that had been eased, judged again](../loosened-checks-round.md)
- [M46: a reboot forgets frames that the flash could not count](m46-frames-that-nothing-counts.md)
- [M47: a mote refused short readings with most of its flash free](m47-short-readings.md)
- [M51: after lost blocks and two boots, new readings passed for spread](m51-stale-positions.md)
- [S29: relays dropped the readings of a busy source](s29-a-busy-source-on-lossy-links.md)
- [S48: a leader closed its page without the half that had just come back](s48-closed-without-the-other-half.md)
- [S49: a burst on lossy links sealed slowly](s49-a-burst-on-lossy-links.md)
- [K31: the sum of a relay's tables leaves out receipts and offers](k31-what-the-sum-leaves-out.md)
- [`check` took a roster for stored on a flash that took no writes](check-took-a-roster-for-stored.md)
- [S28: a refill skipped pages that a slow clock had named](s28-slow-names-are-not-refilled.md)
- [S10: a backlog takes flash twice](s10-a-backlog-takes-flash-twice.md)
- [The store's loosened checks, judged again](../loosened-checks-store.md)
- [Leads on the store and the daemon, and what came of them](../leads-store.md)
- [Leads on the round, and what came of them](../leads-round.md)
- [T30: `--follow` lost rows without a word](t30-follow-loses-rows.md)
- [T31: units were guessed from loose text](t31-guessed-units.md)
- [T32: times were guessed](t32-guessed-times.md)
- [T33: rows and digits vanished](t33-vanishing-rows-and-digits.md)
- [T34, T42, T47: an export deleted the only copy of some profiles](t34-export-deletes-the-only-copy.md)
- [T34: the wrong GIS file was opened, and a site file was passed over](t34-odd-paths-and-site-files.md)
- [T35: a borehole's series was wrong](t35-wrong-series.md)
- [T36: the report was green where the page warned](t36-pages-that-disagree.md)
- [T37: `load` differed from the exports](t37-load-and-the-exports.md)
- [T38: giving a file again took the square of its rows](t38-same-file-again.md)
- [T39: a waypoint could have the altitude 0](t39-altitude-zero.md)
- [T39: terrain with no unit was taken for metres](t39-terrain-without-a-unit.md)
- [T40: ordinary input was refused, and vast input late](t40-ordinary-input.md)
- [T40: whole files were refused as cut](t40-whole-files-called-cut.md)
- [T41: a paused mote, many sensors or a full disk stopped the testbed](t41-testbed-under-stress.md)
- [T42: an export overlooked damage, and deleted the only copy](t42-export-overlooks-damage.md)
- [T43: one mistyped date picked the order of all](t43-one-date-picks-the-order.md)
- [T44: a period with error codes was complete](t44-period-with-error-codes.md)
- [T45: a later deployment's bad rows passed as not deployed](t45-bad-rows-of-a-deployment.md)
- [T46: an error code in °F flagged good values](t46-codes-in-fahrenheit.md)
- [T47: an interrupted export mixed two instants](t47-torn-export.md)
- [T48: a stopped logger past the fiftieth was not warned of](t48-stations-past-the-fiftieth.md)
- [T49: a long table mixed boreholes](t49-long-table-mixes-boreholes.md)
- [T50: rows counted as taken wrongly, or as new](t50-what-counts-as-taken.md)
- [T51: a short row was taken with its cut number](t51-short-rows.md)
- [T52: `--follow` forgot the order of dates](t52-follow-forgets-the-order.md)
- [T53: a curve was drawn across missing profiles](t53-curve-across-holes.md)
- [T55: a failure left a half-made survey](t55-half-made-survey.md)
- [T56: a site was sized for fewer digits than its records keep](t56-site-sized-too-small.md)
- [T57: a mend missed its rows if the mote's clock had been ahead](t57-mends-under-a-fast-clock.md)
- [T58: a long table was stored upside down, and excluded ground got motes](t58-turned-depths-and-excluded-ground.md)
- [Leads on the archive, the upgrade and the opening of visits](../leads-archive.md)
- [T54: one bad block stopped a logger's file for good](t54-untold-fate-stops-a-file.md)
- [Leads on the clients and the files](../leads-files.md)
- [T59: overwriting a run deleted too much, and too soon](t59-overwrite-deletes-too-much.md)
- [T60: a mote that was killed during a flight passed for a breach](t60-killed-under-the-drone.md)
- [T61: a second observer took part of a run's record](t61-second-observer.md)
- [T62: depths were read in the wrong unit](t62-unit-of-depths.md)
- [T63: a title's offset or height passed for UTC](t63-titles-taken-for-utc.md)
- [T64: an old logger's rows pass for the new one's](t64-rows-of-two-loggers.md)
- [T65: rows without `--site` joined no borehole](t65-rows-without-a-site-file.md)
- [T66: a lost file's gap was put down to the logger](t66-lost-older-file.md)
- [T67: a long table mixed the repeated hour](t67-repeated-hour-of-a-long-table.md)
- [T68: plain titles get a file refused, and other late finds](t68-last-finds.md)
- [A85: damage to the health reports hid silent motes](a85-lost-reports.md)
- [A70: a flight over a finished run fetched no copies](a70-replayed-copies.md)
- [K8: nothing sealed on the emulated devices](k8-emulated-devices.md)
- [K3: a clock that jumped unseen put a silence in the wrong place](k3-unchecked-times.md)
- [M4: one board's report accounted for another's readings](m4-accounts-of-two-boards.md)
- [M4: second boards that the drone had met went unnamed](m4-sightings.md)
- [M50: a request that had waited was stamped over a minute late](m50-held-request-over-a-minute-late.md)
- [A61: a short flight after a restore withdrew verdicts](a61-short-flight-after-a-restore.md)
- [A63: a visit that a flash did not take passed for another flash](a63-unsaved-visit.md)
- [A40, again: drawn histories, and merges of wrong clocks](a40-drawn-clocks.md)
- [A66: a stall made a source silent between consecutive readings](a66-stall-makes-a-silence.md)
- [A67: a lost page of a fast owner marked hours that came after it](a67-page-named-for-the-future.md)
- [A68: of two boards in reach, the drone only ever visited the quicker](a68-two-boards-in-reach.md)
- [S70: readings that a flight has fetched seal late near the highest rate](s70-fetched-readings-seal-late.md)
- [S71: no mote refilled at the highest rates](s71-no-refill-at-the-highest-rates.md)
- [S72: a surge seals late where one mote joins two halves of a site](s72-a-surge-over-one-bridge.md)
- [S73: a held reading with a flipped bit stayed pending after its seal](s73-a-flipped-bit-hides-a-late-seal.md)
- [Leads on flights and verdicts](../leads-flights.md)
- [A mote that was `current` turned `behind` with no new fault](late-record-of-a-visit.md)

## Since release 0.6.0
- [A95: readings that came late got false bounds](a95-late-readings-got-false-bounds.md)
- [A96: lost evidence looked like a sound clock](a96-lost-evidence-looked-sound.md)
- [A97: a merge bounded an undated flight by an earlier one](a97-undated-flight-in-a-merge.md)
- [A98: an added mote was allowed the drift since hour 0](a98-drift-since-hour-0.md)
- [A99: a boot's first readings were lost and named nowhere](a99-first-256-readings.md)
- [A100: motes were told "fetched" of rows that were only in SQLite's log](a100-fetched-while-only-in-the-log.md)
- [A101: a flight with an old archive let motes erase](a101-an-old-archive-let-motes-erase.md)
- [A102: the deadline moved past held readings](a102-held-pages-pass-the-deadline.md)
- [A103: `fly` said that nothing seals, and exited 0](a103-a-stoppage-was-only-printed.md)
- [A104: a flight over a third of the motes passed for one over all](a104-a-part-passed-for-all.md)
- [A105: with several teams, an hour can be falsely `complete`](a105-a-visit-hides-a-roll-call.md)
- [A106: a `current` mote turned `behind` with no new fault](a106-a-cleared-boot-is-judged-again.md)
- [A107: restarts in turn leave hours `unconfirmed` if the loggers are slow](a107-restarts-between-two-loggings.md)
- [A110: an archive that missed a flight got no warning](a110-no-warning-after-a-missed-flight.md)
- [A111: a damaged log rolled the archive back, and the check called it whole](a111-a-damaged-log-passes-the-check.md)
- [A112: a flight with an old archive found a clock wrong, and marked no reading](a112-an-old-archive-marks-no-time.md)
- [A112: a flight with an old archive marked no wrong clock](a112-old-archive-noted-no-wrong-clock.md)
- [A113: the newest archive lost its verdicts when it turned up after a recovery](a113-verdicts-lost-after-a-recovery.md)
- [A114: an old hole turned a lasting verdict undecodable](a114-an-old-hole-undoes-a-verdict.md)
- [A115: after a recovery, a routine flight with a stale copy makes the merge a false conflict](a115-a-stale-copy-forks-a-recovered-archive.md)
- [A116: after a recovery, one team's roll call makes the merge a false conflict](a116-a-lost-roster-outlasts-the-recovery.md)
- [A117: a merge while a new key waits stops the change, and later merges make up a missed flight](a117-a-merge-while-a-key-waits.md)
- [A118: a sortie before the last did not warn of an old archive](a118-an-early-sortie-does-not-warn.md)
- [A120: a later seal ends a quiet debt](a120-a-later-seal-ends-a-quiet-debt.md)
- [A121: the deadline moves, though `fly` says that it stays](a121-the-deadline-moves-though-it-is-said-to-stay.md)
- [A122: a flight with a fast clock wipes out the debts](a122-a-fast-clock-wipes-out-the-debts.md)
- [A123: a restored backup loses every verdict](a123-a-restored-backup-loses-every-verdict.md)
- [A124: a sortie says that nothing seals, and exits with 0](a124-a-stalled-sortie-exits-with-0.md)
- [A125: a rehearsed flight turns back at a quorum, and is then told to fly again](a125-a-rehearsed-flight-turns-back.md)
- [A126: a survey of slow loggers is overdue for as long as flights meet one quorum](a126-slow-loggers-are-overdue.md)
- [A130: pages that added motes hold are not owed](a130-holders-off-the-roster.md)
- [A131: a killed flight ends the holders' news](a131-a-killed-flight-ends-the-news.md)
- [A132: a long split goes unseen if its holders run release 0.6.0](a132-holders-of-an-earlier-release.md)
- [A140 to A142: a flight ends the holders' news, and its debt is not kept](a140-a-debt-that-is-not-kept.md)
- [A lost neighbour's clock was corrected twice for one jump](a-clock-jump-corrected-twice.md)
- [A pause or an outage put off the warning that nothing seals](m60-a-pause-hid-a-stall.md)
- [M62: a mote went back to a wrong clock with no mark](m62-a-setting-that-no-flash-took.md)
- [M63: a mote missed or forgot a step of its clock](m63-steps-that-were-missed.md)
- [M65: a restart forgot the refusals past the first thousand](m65-refusals-of-a-burst.md)
- [M66: the time of two boards with one address was not named](m66-two-boards-of-one-address.md)
- [A rollback undid a longer window, and sealed readings were lost](m67-a-window-lost-in-a-rollback.md)
- [A fast clock under a load over k erased shares of the window](m68-a-fast-clock-under-load.md)
- [A reading that the mote had struck out was called sealed](m69-a-struck-reading-called-sealed.md)
- [An erased reading stayed held for good](m70-held-for-good.md)
- [A full source hid that nothing seals](m71-a-full-source-hid-a-stall.md)
- [Each question read the whole file of fates](m72-each-question-read-the-file.md)
- [A mote refused every reading after an upgrade from 0.5.0](m73-boards-after-an-upgrade.md)
- [Failed syncs cost segments of a sound flash](m74-a-probe-made-a-hole.md)
- [Two motes that lacked the new key reported no trouble](m75-two-motes-with-an-old-key.md)
- [M80: a flight that met one mote undid the guard of a lost window](m80-a-short-flight-freed-pages.md)
- [M81: a first image that was put back was sure of the first window](m81-a-first-image-again.md)
- [M85: after one upload, nothing sealed for hours, though flights came on time](m85-an-upload-stops-seals-off-the-route.md)
- [M86: a step of the source's clock ended every hold for good](m86-a-step-of-the-clock-ended-every-hold.md)
- [M87: a board that lost the time of an outage erased readings that no mote held](m87-stale-receipts-after-a-lost-outage.md)
- [M88: after an undone step of the clock, a restart suspends every hold](m88-a-restart-suspends-every-hold.md)
- [O1: a flight took the mark off a time that the office had proved wrong](o1-flight-removed-the-offices-doubt.md)
- [O2: a backup of the stopped office lacked its readings](o2-backup-lacked-the-readings.md)
- [O3: a left-over log spoilt a restored backup of the office's file](o3-stale-log-over-a-backup.md)
- [O4: one bad page hid most of the office's readings](o4-one-page-hid-the-readings.md)
- [O5: a merge passed over the office's file](o5-merge-passed-over-the-office.md)
- [O6: old news passed for new](o6-old-news.md)
- [O7: a landslide raised no alarm, and a return raised a false one](o7-landslides-and-false-alarms.md)
- [O8: an alarm never ended if its motes returned in parts](o8-alarms-that-never-end.md)
- [O9: idle connections locked the gateways out](o9-idle-connections.md)
- [O10: another survey's credential was taken](o10-another-surveys-credential.md)
- [O11: InfluxDB's values and flags disagreed](o11-influx-value-and-flag.md)
- [O12: one refused message held up all later ones](o12-one-refusal-stopped-the-queue.md)
- [O13: a fault of a gateway's disk stopped its mote or its calls](o13-the-gateways-disk.md)
- [O14: a slow uplink never got through](o14-a-slow-uplink.md)
- [O15: an upload was stored after its gateway was withdrawn](o15-upload-after-withdraw.md)
- [O16: readings that no gateway brings, and a published time that stays wrong](o16-what-no-gateway-brings.md)
- [O20: a split mesh looks well if each side has a gateway](o20-a-split-with-two-gateways.md)
- [O21: a merge into a new folder left the running office behind](o21-merge-left-the-office-behind.md)
- [O22: a gateway loses waiting readings and tells nobody](o22-a-gateway-forgets-a-loss.md)
- [O23: the alarm of a full disk did not wait for its destination](o23-full-disk-alarm-did-not-wait.md)
- [O24: a missing `--ca-file` stopped the office](o24-missing-authorities.md)
- [O25: an impossible time was published as sound](o25-impossible-time-published.md)
- [O26: unread rows were published as a borehole's](o26-unread-rows-under-a-stations-name.md)
- [O27: readings stay on a limited gateway if the network forgets idle connections](o27-idle-connections-starve-the-uplink.md)
- [O28: one urgent sensor keeps other readings on a limited gateway](o28-urgent-readings-starve-the-uplink.md)
- [O30: a landslide raised no alarm if some of its motes had come back from an earlier one](o30-a-landslide-over-returned-motes.md)
- [O31: one dead connection silences a gateway for hours](o31-a-dead-connection-silences-a-gateway.md)
- [O32: a dead corner kept `sealing_stopped` open for good](o32-a-dead-corner-held-an-alarm-open.md)
- [O33: a nearly full disk raises its alarm at every retry](o33-a-full-disk-alarms-at-every-retry.md)
- [O34: an unreadable archive stops the publishing of values](o34-a-damaged-archive-stops-publishing.md)
- [O35: replacing a gateway raised a false `silent_region`](o35-a-new-gateway-raised-a-false-landslide.md)
- [O36: InfluxDB has a conflict where the site file keeps the last value](o36-influx-ignores-keep-last.md)
- [O37: a merge forgets that an office's file has lost readings](o37-a-merge-forgets-lost-readings.md)
- [O38: a file that was cut short stays damaged after a flight](o38-a-cut-file-stays-damaged.md)
- [S80: several full pages in a row failed on harsh ground](s80-full-pages-fail-in-a-row.md)
- [S81: an urgent sensor behind a poor link stopped a whole site's seals](s81-an-urgent-sensor-behind-a-poor-link.md)
- [S82: a load of under twice k used up the window's flash](s82-a-light-overload-used-the-windows-flash.md)
- [S83: a source refused every reading after a neighbour had been down](s83-readings-that-never-became-held.md)
- [S84: an urgent sensor on a new mote kept a backlog from sealing](s84-an-urgent-sensor-without-the-held-pages.md)
- [S85: an upload turned urgent rounds off for a window](s85-an-upload-turned-urgent-rounds-off.md)
- [S86: rates were accepted that cannot seal](s86-rates-that-cannot-seal.md)
- [S88: seals were late after a leaky partition and a harsh landslide](s88-late-after-a-leaky-partition.md)
- [S100: one stray frame in a train stopped a mote](s100-a-stray-frame-in-a-train.md)
- [S101: a restart miscounted the frames of a mote whose radio sleeps](s101-a-restart-miscounts-the-budget.md)
- [S110: very short records filled only half a page](s110-short-records-filled-half-a-page.md)
- [S111: a low quorum escapes the limit for lossy links](s111-a-low-quorum-escapes-the-lossy-limit.md)
- [T70: the air's temperature was stored as the ground's, and °F passed for °C](t70-air-and-unstated-units.md)
- [T75: a period had a mean though it lacked rows, or had not ended](t75-means-of-periods-that-lack-rows.md)
- [T76: counts of lacking records were wrong](t76-wrong-counts-of-lacking-records.md)
- [T77: all was green over a dead logger or a known gap](t77-green-over-a-dead-logger.md)
- [T78: a dead mote's sealed readings counted as pending for ever](t78-pending-for-ever.md)
- [T79: a stale copy of the site file became the newest version](t79-stale-site-files.md)
- [T80: `keep = "last"` gave a value that was not the last](t80-keep-last.md)
- [T81: an export deleted an earlier export's values](t81-exports-that-drop-values.md)
- [T82: the advice for a dead mote's gap filled nothing](t82-a-dead-motes-gap.md)
- [T83: short or cut rows went in](t83-short-and-cut-rows.md)
- [T84: times were nine hours out, though the zone was given](t84-two-zones.md)
- [T85: another logger's rows passed the check of serial numbers](t85-serial-numbers.md)
- [T86: a described logger's file was taken though it did not fit](t86-files-that-do-not-fit.md)
- [T87: two boreholes were taken for one, and rows above a header vanished](t87-two-boreholes-and-rows-above.md)
- [T88: a vast error code was not flagged, and a heading of many digits hung `submit`](t88-vast-codes-and-long-headings.md)
- [T89: a plan's event played one reading of each long record](t89-events-of-long-records.md)
- [T90: a planned flight was too short, or too fast](t90-planned-flights-too-short.md)
- [T91: small faults of the pages](t91-small-faults-of-the-pages.md)
- [T95: `--follow` took no row after its file was emptied in place](t95-no-header-after-a-rotation.md)
- [T96: `--follow` made a reading of every unfinished profile](t96-a-reading-for-each-depth.md)
- [T97: rows within one second became conflicts with no word](t97-fractions-of-a-second.md)
- [T100: a row that lacks a cell stores a battery's voltage](t100-a-short-row-before-an-empty-note-stores-the-battery.md)
- [T101: a moving surface hides a change of unit](t101-a-moving-surface-hides-a-change-of-unit.md)
- [T102: a clock that is set back passes unless the rows are exactly regular](t102-a-clock-set-back-passes-unless-rows-are-exactly-regular.md)
- [T103: plain titles of a zone or a unit go unchecked](t103-plain-titles-of-zone-and-unit-go-unchecked.md)
- [T104: one repeated hour stops `--follow` for good](t104-one-repeated-hour-stops-follow-for-good.md)
- [T105: a logger's message is taken for another header](t105-a-loggers-message-is-taken-for-another-header.md)
- [T106: one download is refused as those of two loggers](t106-one-download-is-refused-as-two-loggers.md)
- [T107: a digit beside the unit refuses the column](t107-a-digit-beside-the-unit-refuses-the-column.md)
- [T108: a long table with milliseconds loses its depths](t108-a-long-table-with-fractions-loses-its-depths.md)
- [T109: emptying a file within a line stops `--follow`](t109-copytruncate-within-a-line-stops-follow.md)
- [T110: a look within the last line splits a profile](t110-a-look-within-the-last-line-splits-a-profile.md)
- [T111: the air under a HOBO's label is stored as the ground](t111-air-with-a-hobo-label-is-stored-as-ground.md)
- [T112: sound files are refused for a change of unit or clock](t112-sound-files-are-refused-as-a-change-of-unit-or-clock.md)
- [T113: `--follow` drops a profile after a sensor dies](t113-follow-drops-a-profile-after-a-sensor-dies.md)
- [T114: the rest of a split line gets a wrong date](t114-a-fragment-after-copytruncate-gets-a-wrong-date.md)
- [T116: a day had a mean though no logger was deployed for part of it](t116-means-between-deployments.md)
- [T117: an export with --from cut an earlier export's series](t117-exports-of-a-shorter-time.md)
- [T118 and T115: an edit of the site file that was undone stayed in force](t118-undone-edits.md)
- [T120: an error code before a logger's swap took the other depths out of the series](t120-an-error-code-looked-like-a-leap.md)
- [T120: a plan said that an event loses 0 minutes](t120-events-that-bury-no-logger.md)
- [T121: a restored mote forgot which rows other users had replaced](t121-a-restored-mote-forgot-rows.md)
- [T121: between flights, the rows lost at a change of mote were in no gap](t121-gaps-at-a-change-of-mote.md)
- [T122: a logger that worked again stayed stopped](t122-a-logger-that-works-again.md)
- [T123: a renamed borehole forgets which rows were replaced](t123-keep-last-after-a-rename.md)
- [T124: --again brought a restart's mean back only by luck](t124-again-and-a-restarts-mean.md)
- [T125: a day had a mean though four of its hours were withdrawn](t125-a-mean-despite-withdrawn-hours.md)
