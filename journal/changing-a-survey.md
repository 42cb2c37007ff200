# Changing a running survey

**The problem.** In 0.5.0 one more borehole meant carrying a new `mote.toml` to every mote and restarting it. A restart of most motes costs hours of verdicts, and the window could never change, so a team that wanted to visit less often had to begin a new survey.

**What was built.** `survey change` writes the new rate, record length and window, which together are the *sizing*, into `survey.toml`. Each visit hands the sizing over, and the mote goes on with it at once. [The manual](../docs/drone.md#change-a-survey) has the steps.

## The options
| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who hands it out? | Only the drone, under each mote's own key. | Neighbours, with the roster. That would reach motes that a flight missed. But every mote has the mesh key, so one captured mote could give all others a window that their flash cannot hold, for good. |
| What orders two versions? | The settings themselves. A mote takes a sizing only if it lowers nothing. | A version number. A restored file, or a second team, gives one number two meanings, and the higher number may have the shorter window. |
| What if two teams differ? | A drone that knows of both signs the higher of each setting, if that fits the flash. If not, each mote keeps its own. | The mote takes the higher of each by itself. Two changes that each fit can then fill every flash, and nothing could lower them again. |
| How does an old file learn of a change? | The sizing has a MAC under the master key, and the mote shows it to any drone. | The mote's plain word, which a captured mote could invent. |
| What does a survey pay that never changes? | Nothing. A flag in a reply that every visit has says whether the mote has a sizing. | To ask in every visit, which is one more exchange. A changed survey does pay that. |
| When is a longer window promised? | When a flight lands and every mote of the open rosters has it on flash. | When a quorum has it. That covers one quorum, and promise 2 is of any. |
| Can a new `mote.toml` carry the window? | No, only the rate. | A mote must prepare its flash for a longer window, as below, and a boot cannot tell that the window is new. |

No verdict needed a new rule. `complete` rests on what each log shows, and not on the window. The deadline, the accounts of sources and the bounds of times did assume one window, and now ask for the window of their own time (`formats/windows.py`).

## What went wrong on the way
- **Old pages came back into the window.** A mote proves a page's age by visits, and forgets the visits that the window no longer needs. With a longer window, a flash full of small pages then looked young throughout, and would have had no room for weeks. So the mote records one visit from before the new window, which stands for those proofs. `tests/store/test_longer_window.py` fails without it.
- **The longest windows made pages look older.** Such a window plans for fewer bytes an hour, and ages were counted in those bytes. The first mend raised k until the bytes were equal, which turned 6 readings an hour into 8 and then refused the window. Ages are now counted in a unit that the window does not change.
- **A promise came back.** At first a longer window was only suspended while some mote lacked it. That mote erases by the short window meanwhile, so the promise was false once it resumed. It now ends for good, and the next landing begins another. The model has that as a mutant.
- **A change refused rates that a new survey accepts.** A survey of 3,000 at k = 800 could be raised only to 1,484, by a limit of 28 batches an hour that was meant for narrow batches. A new survey with the same quorum and the same batches is accepted at 2,100. Wide batches now limit no rate. A small survey's narrow batches still do, since a batch's shape cannot change.

## What was tried
- `model/window.pml` has two motes, two changes and six steps of time, with reboots, wipes, rollbacks, failed writes, other teams and roll calls. It holds in 14,892,833 states, and its six mutants are caught.
- `tests/device/test_changed_seasons.py` flies at each deadline that `status` gives, with full flashes and drawn mishaps, and looks on every flash for a promised page that was erased.
- `tests/device/test_changed_daemons.py` kills daemons and the drone during a change, on UDP and on emulated co-processors.
- `frostline torture --changes` gives the change to only some motes, and holds the run to the promises of the first settings. Seeds 1 to 24 passed with `--aimed`, and 501 to 508 with `--gateways --radio board`, before the round's later changes.

Motes with different rates have different periods, so each kind might take the other's leaders for dead. They do not. One rough site of 25 motes on the board's radio was offered 25 readings an hour for ten hours, and a flight at hour 1.2 raised k to 255, which shortens the period from 27 minutes to 6. `frostline check` passed on each run.

| motes that have the change | rounds | minutes to seal: median, most | mean radio energy, mJ an hour |
| --: | --: | --: | --: |
| none | 23 | 15, 28 | 57 |
| 4% | 51 | 8, 32 | 104 |
| half | 88 | 4, 12 | 101 |
| all | 88 | 4, 12 | 101 |

So a mixed mesh pays what a changed one does, even if only one mote has the change.

**At full size,** one rough basin of 3,000 motes on the board's radio began at k = 800. A flight at hour 1.2 gave half of them k = 2,100 and a window of 96 hours, a roll call at hour 2.9 reached the rest, and the sensors sped up at hour 3. `frostline check` passed. This was before the round's later changes.

| readings of | motes with the change | readings an hour | minutes to seal: median, 99%, most |
| --- | --- | --: | --: |
| hours 0 to 1.2 | none | 800 | 25, 38, 56 |
| hours 1.2 to 2.9 | half | 800 | 14, 24, 31 |
| hours 3 to 5.5 | all | 2,100 | 15, 27, 50 |

## What is left
- A mote cannot be given less again. A team that has used its flash for a long window cannot trade that back for a higher rate.
- Thick shares from just before the change stay for the longer window. Nothing is lost, but readings may wait for room.
- A scenario's checks and default traffic keep to its first settings, so only the seasons on a desk hold motes to a lengthened window.
