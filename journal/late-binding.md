# Binding an id at its first start

This was the design of releases 0.4.0 and 0.5.0. [Binding at provisioning](one-id-one-board.md) has replaced it.

## The problem
A seal counts a copy of a mote, the drone meets only the original, and a quorum is one short. [No protocol can tell the two apart](bugs/m4-twins.md), since all that one can prove, the other can. But they do not share a radio.

## The choices
| question | chosen | the other way |
| --- | --- | --- |
| Where is the binding kept? | In `mote.toml`, under its checksum | On the flash a wipe or a rollback would free the id, and each store would need a record for it |
| When is it taken, if provisioning gave none? | At the daemon's first start on a radio, which no visit can precede. That covers the folders of 0.2.0 and 0.3.0 | At the first visit alone, a copy made between the start and the flight would be free |
| What does a daemon on another board do? | It exits before the mote boots | If it relayed or answered the drone, it would speak under the id |
| What is the operator's word? | `--moved-to`, with the new radio's address | A bare flag that stayed in a unit's file would bless every later copy |

- **The kernel's radio** tells its address even while it is down. Linux draws a random one at each boot for a transceiver that has none. To bind to that would stop the mote at its next reboot, so an address with the local bit is taken only when the operator gives it.
- **A co-processor** tells its own in the first report of a session, which made the line's version 3. So a swap under a running daemon shows too.
- **UDP** has no address, and takes one after an `@`. The folder's inode was weighed as a default, but it changes when a bench's folder is restored, and a machine's address is the same for all its daemons.

`tests/device/test_binding.py` has each, with real daemons on UDP and on emulated co-processors. The kernel's reply is a mock there: no real 802.15.4 interface was asked.

## The drone keeps the radio too
The daemon's own binding was not enough. An independent test copied a folder before its first start, flew, and started the copy on a second board. It bound itself, and sealed as that mote. So would any backup of a 0.3.0 folder, and any folder made `--again`.

A real drone now sends each mote the EUI-64 that it has for it, and keeps the first that it is told. A board with another is *dismissed*.

| question | chosen | the other way |
| --- | --- | --- |
| Who decides? | The board, before it replies | If the drone asked and then told, the second request could be lost. It would know of a copy that votes on, and could never count the original again |
| What does the board do? | It only relays, as a twin does, until a drone has emptied it. Then it exits, with the first radio in its `mote.toml` | If it exited at once, the readings that it had accepted would be stranded |
| Is the flash marked? | No | A twin's mark lasts until an erasure, so `--moved-to` could not undo it |
| And the original? | It vouches for nothing before the dismissal | A seal may have counted the copy |
| How does the drone learn of a move? | The board tells it, so the operator gives one word in one place | With a second word to `fly`, forgetting it would stop a mote that had really moved |
| A word that stays in a unit's file? | It is good for one visit. If the board is dismissed later, it is void until one start without it | The old board would take the id back at its next restart |
| An archive that is a backup? | The board remembers the radios that it was moved from, and none of those dismisses it | The drone would stop the true mote |

A simulated drone does not ask, so seeded runs are as they were. `tests/device/test_other_boards.py` has real daemons and flights.

**A missing radio.** A copy with no radio cannot be told from the original with none. So a bound daemon takes no reading until it has seen its radio since its start. This costs the original its readings if it restarts with a dead radio. They are refused and counted, where a copy's were accepted and then stranded.
The system's machine id would be copied with its disk, and its boot id would not outlast the power cut that is the usual cause, so neither was used.

## A stopped board gives what it has
Three ways stranded a copy's readings. Each is a test in `tests/device/test_other_boards.py`, on real daemons.

| how | the cause | the mend |
| --- | --- | --- |
| The visit that dismissed it broke off | It took ten seconds of silence for the end of a whole visit, and would not start again | It exits only on the drone's word that all is on disk and dated. Until then it starts again, as a relay that answers the drone |
| The flight met the original first | Calls excuse an id that was visited, so the copy kept quiet, however often the whole basin was flown | A board that has had no visit for an hour answers even so. The drone visits an id again if it answers two calls that excuse it, twice at most, since answers can be forged |
| The flight had met every id before it came near | It then lands at once | The archive remembers a board that was dismissed and not emptied, and flights wait for it as for any silent mote |

To let a dismissed board run for good would need no word from the drone. But it would then take its original's visit at any flight that met it first.

## What no device can tell
This is what is left of M4. Each case needs two boards that no round has heard together. `provision --eui64s` rules out the first two.

- **A copy that the drone has not yet met,** of a folder that was not yet bound. Call the board that the drone met A, and the one in the mesh B.
  Take away A, and B and the mesh hear just what they did, as long as the drone has not passed from A to them. They must seal, whichever motes the flights meet (promise 7).
  Take away B, and add a vote from any mote that the drone does not meet. A and the drone hear just what they did, and A must count, as any mote that was cut off does (promise 2). So no rule on either side can tell the history that has both.
- **Which of two is the original.** The drone keeps the one that it meets first, also after its archive was lost. That costs no answer, since only one goes on.
- **Two radios with one address,** and two that have none. All that one can read or prove, the other can.
- **A false word:** `--moved-to`, while the old board runs on. The new board cannot tell it from a true one, and the old one hears nothing of it. That one is dismissed when the drone meets it, unless it was once moved from the new radio itself. Then each change between the two makes the id vouch for nothing earlier.

## What could be narrowed, and is not
No mend can remove M4, by the four cases above. One of them could be made to end sooner.
The first argument fails once a drone has met A, and then any mote of B's mesh but not B. It could hand that mote the ids that it has met, the mesh could spread them, and B would learn that it is not the board that was met.
That takes a new table on every flash and a gossip for it, as large as the roster's, and it was not built. It would stop B sooner on a fixed route that passes A and never B. It would undo no earlier seal, so the known issue would stand as it is.
A flight that meets a holder of a seal does not call its hour `complete` without it, and one more mote makes up for A.

One bit in place of the table, that some flight has been, would keep every unvisited mote out of seals, and stop a survey that is flown over one quorum.

A board whose disk will not take its dismissal runs as the mote again after a restart, until its next visit.

## The refusals of a board that is let go
A recorded history lost three refusals. The drone asked for them with the health report, which it takes once a flight for each id. So if it met the new board first, it emptied the old one and let it exit with its refusals untold.
It now asks at every visit, which costs a request only if the mote has refused something. Two boards' spells may also overlap, and one that began earlier and counted fewer was dropped. It now widens the stretch. Where they overlap the count is a lower bound.
