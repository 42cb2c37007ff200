# Daemons on one store

## The problem
The store for a month had run on daemons in a few dozen histories. The old one had about a thousand tests of devices, flights and operators' mistakes behind it, and was to be deleted.
So each of those was played on the new store. Most needed nothing, or new names for what they look at.

## What they found
| fault | shown by | cause | mend |
| --- | --- | --- | --- |
| `fly --recover` took 20 of 45 verdicts, from flights that had met every mote | `test_verdicts_outlast_a_recovery_though_their_flights_read_only_new_pages` | A flight reads only new pages, and joins the one before by a frontier. What it is certain of under any roster could use no frontier, so it joined nothing | A flight that is certain leaves a frontier of its own, for which all motes but half a quorum have voted |
| A slow drone moved a wipe from hour 2 to hour 0.5, until a right flight came | `test_one_slow_date_that_was_confirmed_moves_no_loss_that_was_dated_before` | A run began at the earliest of its visits' times | The first visit's time stands, until an earlier one has left the window. After a fast first visit that costs up to a window of verdicts, as it did before |
| After one flight a month fast, wiped motes were still `behind` 50 hours later | `test_a_loss_that_was_dated_a_month_ahead_leaves_the_window_all_the_same` | A mote wrote no visit that followed another | It does if the time is earlier |
| A blank block that could not be read made a daemon refuse every reading | two tests of `test_bad_blocks.py` | Any damage, or a stream that was still empty, passed for a sign that the block was in use | Only a missing block is such a sign, and none beyond all that has been used. A flash that has gone round has almost no free block, so there any still stops it |
| From outside, a mote that had refilled seemed empty | the black-box season `blocks` | `inspect` left copies out | It lists them, with `copy_of` |
| A wiped or rolled-back mote was `current` from its second flight on | the season `daemons`, in 10 of 60 cases | It was excused all that earlier flights had fetched. No verdict rested on that, but promise 2 does | The record keeps the horizon of each mote that is behind, for the part of its pages that the next flight does not read |
| A sound survey had a `GAP` in the hour in which its first flight landed | `make devices`: 110 of 110 sealed readings came home, but the flight exited 1 | That flight was taken to end with its last health report, though it then went back to set clocks | It ends with the last setting |

The first was nearly missed. Its old test lost only hour 0, which looked like a flaw of the fixture that dates a first meeting. A busy season was played only because mending the fixture did not help.
The mend of the third brought the second out, since the slow visit was then written too.

Two faults were in tests. A simulated power cut let the observer's other threads write on behind it. And a limit of 900 frames had held with 899 by the luck of one seed: release 0.3.0 spends 906 with five others.

A restart now costs more in one case. A round used to clear a boot, so a bare quorum that included the mote could confirm. Now the flight must meet a quorum besides it.
In return, motes that all restart in turn cost no verdict, which ends A23.

## Fates while the disk takes no writes
A flash on its own chip goes on while the disk is dead. A reading's fate was then lost once the reading was erased for room and the daemon restarted.

| way | why it lost, or won |
| --- | --- |
| refuse readings until the disk works | It loses data for the sake of a notice |
| call every erased reading sealed | That is false of one that expired, or that a rollback took |
| keep all fates on the flash as runs of numbers, and drop `fates.txt` | A register holds 15 runs, and each boot begins one |
| **keep only the unwritten ones so** | They go into the file when it works again, and free the register |

A run has a state, its first and last number, and its earliest and latest time, in 16 bytes. The times tell it from another boot that drew the same numbers. In the file it has a checksum, since one wrong digit would widen it.

**What is left.** With over 15 runs while the disk stays dead, the shortest are `unknown` after a restart, if their readings were erased too. That is never false.
More room would move the limit and not remove it: each boot's numbers take 27 random bits to tell from those of a boot that a rollback took, and the flash is fixed. `test_and_restarts_while_it_takes_none` has both sides.

## The files beside the flash
None was deleted.

| file | without it |
| --- | --- |
| `fates.txt` | fates last for 15 restarts |
| `ages.txt` | a fast system clock expires a pending reading within its window, or each restart puts expiry off by a window and readings are refused |
| `clock.txt` | a doubt of the clock that comes while the flash fails is lost at a restart, and wrong times go unmarked |
| `radio-lead.txt` | a boot cannot tell that its clock is not the one that the drone set. On the flash it would fail together with the doubt that it stands in for |
