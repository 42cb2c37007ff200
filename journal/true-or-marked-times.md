# A time is true, or is marked with bounds

## The problem
A mote stamps a reading by its own clock. In 0.5.0 a visit could find that clock five hours out, record it, set it, and still export the readings before it as sound.
The record of the error was used only to shrink silences. Two other mechanisms dealt with readings, each for one cause: *corrections* for a mote that knew that it had lost its setting, and *doubts* for one that did not.
So a clock that started wrong or stepped, and a drone's clock that was wrongly confirmed, gave wrong times with no mark. A correction was also believed outright, though a bad crystal shows a visit the same as an outage (M39).
`drone/placing.py` tried to repair the silences afterwards, by guessing which boot had had the wrong clock. One of its guesses made a mote silent between readings that were all home (A91).

## What was built
`drone/archive/true_times.py` concludes from what visits saw, whenever the archive is read. Visits cut a source's life into periods. The flight that first brought a reading says in which periods it may have been taken.
If the clock was wrong in one of them, the reading is in doubt, between the visits around them. A reading in doubt proves no time whole, so silences and holes need no repair afterwards.

The mote tells a visit two more things, in 6 bytes:
- The salt of its next reading. The drone keeps it around a jump, to tell readings from before the setting from those after it.
- That its clock has surely stepped. A step back shows by itself, and a daemon sees a step forward against the uptime. So a clock that steps and then comes right is found too.

## Options

| option | for | against | outcome |
| --- | --- | --- | --- |
| Raw stamps, and a run for each boot and step | Every reading since the last step could be dated from any visit. | Rounds still need the set clock, so nothing on the mote would go. Old archives would still need the derivation from jumps. And it settles no doubtful case: a boot that no visit saw has no anchor either way. | Not built, since it deletes nothing. |
| Bounds between the stamp and the stamp less the error found | They are narrow. | They are false after two steps (+5 h and then −3 h shows as +2 h), and after an outage with a fast crystal. A restart hides how many steps there were. | Kept only for a period with no restart and no step. |
| The same, widened by a worst rate such as 5% | It covers the crystal. | The rate is a guess, two steps still break it, and over a month it is 36 hours wide anyway. | Dropped before it was built. |
| The two visits | They rest only on the drone's clock. | They are as wide as the flights are apart. | **Chosen.** `at` stays the likeliest time, so the user loses no information. |
| Go on calling a large correction true | A power cut, the common case, would leave no mark. | With a crystal that is 2% out, such a time is ten minutes wrong in eight hours. | Dropped. Only a step of under a minute clears a reading. |

## Wrong guesses
- **That a wrong drone's error is known.** The first version dated the visit of a wrongly confirmed clock by the lead that later flights found, so that readings before it stayed unmarked.
  Seed 5 of the drawn test broke that. Two crystals that were both 30% fast made six right flights look 63 minutes wrong, and a reading then fell outside its bounds. A finding is good enough to withdraw a date, but not to give one. Such a visit now bounds nothing, and the code is shorter.
- **That a run of stamps ends when the setting changes.** It was compared with the present setting. A wrong drone changed that and a right one changed it back, so the run went on over the readings between, and a visit called them right. Eight of the first 20 seeds showed it. A run now stays ended.
- **That a reading comes with the flight after it.** If its source was wiped, it may come flights later from other motes, with a stamp that fits a later period. So a period whose last visit did not get everything stays a candidate for stamps up to its end plus the lead found, and a window at most.
  That at first marked sound readings for five hours after the setting. The salts around a jump now exclude every boot that a visit has seen.
- **That a flight which keeps its date had a right clock.** A wrong drone that sets one mote is never found out. In seed 108 one was found out and then cleared again, since half of the crystals were bad, and a reading fell outside its bounds.
  A flight that only its operator vouched for now bounds no time, once any mote's next visit has had to undo its setting.
- **That any run which a visit measures may be moved.** In aimed seed 6 a simulated clock stood still, which its mote cannot see, and right readings from before were moved by the whole stop. They were marked, but their stamps had been better. Only a daemon's runs, and those that their source doubted, are now moved.
- **That a flight ends with its last report.** Later visits may bring shares, and readings from them were taken for stamped after they were fetched, and so proved nothing (the rest of A91).
- **That the testbeds would follow by themselves.** A finished run is flown again from answer files, which have no clock, and the replay may stop before it meets the mote. So each flight's folder now keeps the errors that the run's own visits found.

## What it costs
On `benchmarks/long_survey.py --days 60` (1,152,000 readings), in seconds of processor on a busy machine:

| archive | export | export again |
| --- | --- | --- |
| sound clocks, before | 15.8, 19.0, 23.6 | 4.8, 5.2, 4.5 |
| sound clocks, after (one flight more) | 17.7, 21.4, 19.7 | 4.8, 4.5, 4.2 |
| all 3,000 clocks wrong until the first flight, as first built | 39.7 | 14.7 |
| the same, once summaries kept a checksum of the bounds and the cells were made at once | 26.7 | 5.5 |

An earlier three pairs gave 15.7, 17.9 and 19.6 before, and 20.4, 21.9 and 20.7 after. A profile puts 0.4 s of a sound export in the dating.

## Three suspects
| suspect | what a test showed | what was done |
| --- | --- | --- |
| A reading that comes late is unmarked, if its clock was further ahead than the visit found | It was so in all six cases tried, with times up to 300 hours wrong | For a window after a clock is found wrong, and at the first flight after that, a reading may be of the wrong period whatever its stamp. The salts of those visits clear every boot that one of them saw |
| A wrong flight keeps its date (seed 108) | A flight that was 4.3 hours slow got its date back, once bad crystals made the clock that had exposed it seem 8 minutes out | That 8 minutes was added to the error found, which then no longer matched what the slow clock had overruled. Either figure now counts. The drawn histories demand that every wrong flight is undated, and check verdicts too |
| `earliest` is hour 0, and not the last visit | The bound is true. It reaches back over a visit only if the mote had restarted before that visit, or had not been met for over a window | Nothing. A restart may have been a rollback, so that visit may have left the reading on other motes, and a stamp of hour 0 excludes no period. The manual now says so |

Of 57 further seeds, 56 passed. In seed 134 a true bound has no `latest`, with or without these changes, since the last flight's clock was put in doubt.

## What is left
[A row for each visit](visit-rows.md) has since ended the first for every boot that a visit meets.

- A reading passes for one of a later period if its clock was further ahead than the visit found, and it stays on other motes through every flight of the next window and one more.
- Salts are taken to be of one boot if they are within 2¹⁷. Two boots are that near with a chance of 2⁻¹⁸.
- On a board with no second clock, a step forward looks like a stall. If it only puts the clock right, nothing is marked, and the time before the boot is `unchecked`.
