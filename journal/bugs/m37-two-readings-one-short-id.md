# M37, A62: a flight passed over some of a source's own readings

**Found by** independent tests of the store (M37) and of the core (A62).

**How it showed.** Of two pending readings with one short id, no flight fetched the second. And a reading that was fetched as pending stayed so in the archive, though its source had since sealed it and was visited twice.

**Cause.** A source lists its readings by two bytes of time and four of MAC, and the drone took that for a name. It lists only what follows the last visit's notice, and left later seals to the pages.

**Mend.** The drone passes over a listed reading only if its short id is listed once, and the archive has it in the same state. If the list begins at the notice, what the source gave an earlier flight does not count as had.
A source lists all of its readings if, but for new ones, it has fewer pending than the archive has, and one of those is from before the last flight. At first new ones counted too, and an independent test showed that they hid the seals.

**Option.** The reading's number in the short id would change what motes send. Two bytes of it would still repeat within one large upload, and all of it would lengthen every list.

**Tests.** `tests/drone/test_own_readings.py`.

**Cost.** A reading that its source holds twice, or has not yet heard the seal of, is fetched though the archive has it. A seal that no page tells of comes one flight late.
