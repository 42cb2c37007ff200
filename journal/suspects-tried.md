# Suspicions that were tried

Each of these stood in [the list of suspects](../checks/suspects.md), and proved not to break a promise, or could not be shown.

## The drone and its archive

## The flash and the store

## The daemon, its clock and its radio

## Tools
- **After a flight that was killed with its clock far ahead, `export` never ends.** With six motes it took 1.5 s of processor for a clock 9 years ahead, and 13 s for 70. Every hour is `unconfirmed`, and after the next flight the export has only the true hours, all `complete`.
- **The disk fills at `visits.csv`, after a landing.** `fly` names the file and fails. The archive has the flight, with its reading and its `complete`, and the next flight exits 0.
- **A reading that only its source gave has a check of 32 bits.** It has 96, in three MACs under its source's key. `test_a_reading_that_only_its_source_gives_passes_three_macs_of_32_bits` changes a payload on the way, lets none, one and two of them fit, and the next refuses it.
- **The documents disagree** on when `fly` exits 1, on the hours after all motes boot at once, on when an added mote counts, on `--start` and `--depths` in `watch`, on who refuses a newer archive, on a decode's rows and on the first bytes of a round's messages.
  The program did what the most exact page said, and the other pages now say the same. What the changelog says of a full index of rounds is of 0.2.0.

## The checker

## Sealing
