# Suspicions that were tried

Each of these stood in [the list of suspects](../checks/suspects.md), and proved not to break a promise, or could not be shown.

## The drone and its archive
All were played on a desk (`tests/support/desk.py`), with six motes unless a test is named.

- **`complete` leaves out what sealed between sorties.** It does, and may: the promise is of what sealed before the flight, which begins with its first sortie. Later hours are `unconfirmed` until the next flight. A roll call is refused while a numbered sortie is missing (`tests/device/test_sorties.py`).
- **A slow clock that was confirmed.** Ten hours slow with a window of six, it misdated a reading by ten hours, and the next good flight made one expire after half an hour. Both readings were in the archive, and `fly` said `CLOCKS OVERRULED`. That a confirmed clock is right is [assumed](../docs/promises.md), and no verdict was wrong.
- **Each flight at its deadline leaves a gap.** Four flights 46 hours apart, with a window of 46 and a flash that holds less than two, left none.
- **A mote that misses the first round, or a first round that fails.** With two motes switched on late, and with all switched on and off at the desk, only the hours up to the first flight were `unconfirmed`, only that flight exited 1, and all were `current` a window after it. That is what [every real survey](../docs/freshness.md#the-first-boot) gets.
- **`behind` past the deadline** after a wipe and a later freeze, or after 338 hours with no flight and a freeze: all were `current` a window after the next visit. A mote whose clock no flight sets has no deadline yet. Two other cases are [A25](bug-a25-behind-past-the-deadline.md).

## The flash and the store

## The daemon, its clock and its radio

## Tools

## The checker

## Sealing
