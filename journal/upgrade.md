# An upgrade from 0.2.0

No test had started this version's daemons on flashes that 0.2.0's daemons wrote. Now two do, with the same steps (`checks/upgrade/steps.py`).
`make upgrade` runs both releases' programs, and needs the git history. So the test suite has only the files that one such run of 0.2.0 left, 31 KB, and sets its programs' clocks back to that day.

## The survey
Six daemons on UDP, with a quorum of 3, at 120 times real speed, and a tenth of their frames lost. Release 0.2.0 (8ac6b16) makes the survey, provisions it and flies once.
In the kept files 6 readings are in the archive, 12 more are sealed and were not fetched, and 6 are pending. Daemons are stopped by `SIGKILL`.

A *bare quorum* is either half of the motes, in a copy where they hear only the drone, flown into a copy of the archive. It must give every sealed reading and its own pending ones, with the right source, payload and time, and nothing else.

## What was measured
`make upgrade` ran on 83f4131c and on 61f0fdae, in about 9 minutes each, and its two surveys ran side by side on 0b25236c. No run had a breach. The first lacked the lone mote's step.

| step | result |
| --- | --- |
| this version on the flashes as 0.2.0 left them | both bare quorums gave all 18 sealed readings |
| all at once, and 6 more readings | no seal was taken back, all 30 sealed, and both bare quorums gave all |
| one at a time, 1.25 hours apart, with 6 more readings at each step and at the end | the same for all 66. In the second run the upgraded motes sealed from when there were four |
| either release's drone over the other's motes | it named all six and took nothing. Both bare quorums then gave all, into that archive |
| one upgraded mote while five of 0.2.0 boot | it had no neighbours and said `wrong key`, at first [with the wrong causes](bug-another-release-was-called-another-survey.md) |
| 0.2.0's `mote`, `fly` and `export` on upgraded files | each exited 2 and named the formats. No byte of any file changed |

## A loss is noticed
`test_a_planted_loss_is_noticed` deletes three flashes, and requires the check to name exactly the 15 readings that this half then lacks.
Two bugs were also planted by hand in a mote's boot from a flash of format 2: one forgot a round, and one its own readings. Each failed `test_an_upgrade_loses_no_reading`.

## Two limits of the refusals
- A flight that every mote refuses changes no reading. But 0.2.0's drone records it as an undated flight, and this version's upgrades the archive's file and [keeps the old one beside it](../docs/drone.md#damage-and-backups).
- A mote tells of a wrong key only from Hellos, which are sent mostly at a boot. In the first run, the first mote to be upgraded logged no error in the 1.25 hours that it was alone. The drone names every such mote.

## Not tried
More than six motes, several hops, full flashes ([M16](../README.md#known-issues)), a changed key, and a roll call over a mixture. Verdicts are not judged: [A23](bug-a23-upgrade-voids-the-season.md) has what an upgrade does to them.
