# One id, one board

## The problem
A seal counts a copy of a mote, the drone meets only the original, and a quorum is one short.
Releases 0.4.0 and 0.5.0 [bound an id to the first radio that its daemon found](late-binding.md), and let the operator move it with `--moved-to`. So a folder that was copied before its first start ran on two boards until the drone had met both.
Ten pages of [bugs](bugs/README.md) came from repairing that afterwards: the word that stays in a unit's file, the board that must not leave before it is emptied, the dismissal on a full disk, and two boards told apart by their uptimes. M4 was still open.

The fact that was missing is simply which board the id is for. Provisioning now records it, and nothing moves it.

## The rule
A daemon is its mote only on the radio whose address is in its settings. Anywhere else it runs as *another board*, which is deaf and mute in the mesh, refuses readings, and answers the drone.

## A folder with no address
The guides, the tests and the scripts of earlier bugs provision with no table. Some then start daemons on `udp:PORT@EUI64`, with addresses of their own choice.

| option | a copy before the first start | a bench | why not |
| --- | --- | --- | --- |
| require `--eui64s` | never runs | every guide needs a table of made-up addresses | UDP has no address to put in it |
| a default address that follows from the id | never runs on another address | breaks every bench that names its own addresses | |
| bind at the first start, as before | runs | works | this is the bug |
| only the folder that provisioning made may bind itself, on any radio | runs, if an image of the whole disk is copied | works | to provision into a system image and flash two cards is a plausible mistake |
| **the same, but only on UDP** | never runs on another address | works | chosen |

So a folder with no address is for a bench. It runs on UDP with no address, and on the emulated co-processor that has its number. On a device it only says which command will give it an address.
The folder that provisioning made is told from its copies by a *stamp*: the inode and change time of an empty file, as in the survey's ledger.

## A board with no radio
A mote that restarts with a dead radio must go on logging (M34). A copy on a board with no radio must accept nothing. Neither has an address, so 0.4.0 refused both and 0.5.0 accepted both.
The stamp tells them apart. The daemon renews it whenever it runs on its own radio, and removes it on any other. With no radio it takes readings only if the stamp holds.
The price is that a folder which has just been moved to its device refuses readings until its radio has been seen once.

A processor's serial number would also catch an image of the whole disk. But boards keep it in different places or have none, and it would be a second address to collect.

## What was kept
- **The drone's dismissal.** I first meant to delete it. But an id can still be bound twice: by `--again` from a backup of the survey, or by two copies that bound themselves under 0.5.0. It is now one method, since the board never leaves and no word undoes it.
- **`bound.toml`.** The ledger of a 0.5.0 survey does not know the addresses that daemons took for themselves, so new settings would unbind them.
- **The reading of 0.5.0's sightings,** so that a silence which it had named stays named. The code that made them from uptimes is gone.
- **The round's detection of twins,** as a second line for a bench, and for an address that was set in software and copied with the disk.

Another board used to exit once a drone had emptied it, which took three stored fields. Under a service that restarts it, it now simply goes on answering. A flight already told two boards apart by their marks.
Its health report no longer stands for the mote. A copy knows nothing of what the original did since, and the old cure was to call that whole time silent.

## What no device can tell
- **A copy with the same address.** It has every key and every byte that its original had, so it says just what the original would after a restart. A restarted mote must count, and so must this one. `tests/device/test_perfect_clones.py` shows that the drone says the same of both, and that every reading comes home once its board is met.
  Release 0.5.0 could sometimes infer such a pair after it had met both. That is given up: it took about 130 lines, it had once called a sound mote silent for good, and it could never be complete.
- **A twin whose other half has gone.** It cannot tell that from one that is out of hearing, so it stays `behind` until it is erased.
- **An image of the whole disk, on a board with no radio.** It takes readings, as the mote with a dead radio must. It cannot vote, and it hands those readings to the drone once it has a radio.

## Checks
`tests/device/test_binding.py` copies folders at drawn moments, and wipes them or gives them new settings. `test_other_boards.py` has real daemons and flights. `tests/upgrade/test_boards.py` opens what 0.5.0 left.
The kernel's reply is a mock in all of those. No real 802.15.4 interface was asked.
