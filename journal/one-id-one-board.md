# One id, one board

## The problem
A seal counts a copy of a mote, the drone meets only the original, and a quorum is one short. [No protocol can tell the two apart](bug-m4-twins.md), since all that one can prove, the other can. But they do not share a radio.

## The choices
| question | chosen | the other way |
| --- | --- | --- |
| Where is the binding kept? | In `mote.toml`, under its checksum | On the flash a wipe or a rollback would free the id, and each store would need a record for it |
| When is it taken, if provisioning gave none? | At the daemon's first start on a radio, which no visit can precede. That covers the folders of 0.2.0 and 0.3.0 | At the first visit, a copy made between the start and the flight would be free |
| What does a daemon on another board do? | It exits before the mote boots | If it relayed or answered the drone, it would speak under the id |
| What is the operator's word? | `--moved-to`, with the new radio's address | A bare flag that stayed in a unit's file would bless every later copy |

- **The kernel's radio** tells its address even while it is down. Linux draws a random one at each boot for a transceiver that has none. To bind to that would stop the mote at its next reboot, so an address with the local bit is taken only when the operator gives it.
- **A co-processor** tells its own in the first report of a session, which made the line's version 3. So a swap under a running daemon shows too.
- **UDP** has no address, and takes one after an `@`. The folder's inode was weighed as a default, but it changes when a bench's folder is restored, and a machine's address is the same for all its daemons.

`tests/device/test_binding.py` has each, with real daemons on UDP and on emulated co-processors. The kernel's reply is a mock there: no real 802.15.4 interface was asked.

## What no device can tell
- **Two boards that are started from one new folder,** with no EUI-64 in it. Each is the first radio that its copy has seen. Only `provision --eui64s` settles it. The drone names them once it has met both, but does not stop either.
  If it meets only one, it could help only by keeping every mote out of seals until it had been met, and nothing would seal before the first flight. The same holds for copies of an earlier release's folder that were made before the upgrade.
- **Two radios with one address,** and radios that have none.
- **A false word:** `--moved-to` or `provision --again`, while the old board runs on.
- **A copy whose radio is missing** takes readings, since a mote whose radio has failed must. It votes in no round, and exits when a radio comes. Its readings are on its flash, and reach the drone only if it is then said to have moved.

The first three are what is left of M4.
