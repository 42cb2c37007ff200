# A drone that was upgraded before its motes left no way to fly

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** The new `fly` heard nobody, or was refused by every mote of 0.2.0. It had upgraded the archive all the same, so 0.2.0 refused that, and neither release could make the flight that is due before an upgrade. The refused flight was also filed, undated, which turned every hour `unconfirmed`.

**Cause.** An archive from before checksums is rewritten as it is opened, and the old file was dropped. And a refusal counted as the first answer, with which a flight begins.

**Mend.** The old file is kept as `archive.sqlite.before-upgrade-N`, and a flight that then visits nobody says how to put it back. A flight begins only when a mote opens a visit, or a retired one replies. To put the upgrade off until then would have moved its time, and its failures, into the air.

**Tests.** `tests/device/test_drone_upgraded_first.py`.

**Cost.** The old file's room, until it is deleted. On a disk with neither hard links nor room for a copy it is not kept. [A test of this mend](kept-archive-lacked-its-log.md) found more.
