# M18: after an upgrade, motes that flights had passed by doubt their roster (open)

**Who found it.** An independent test of upgrades, on daemons.

**How it showed.** Flights had met only the same three of eight motes for 75 hours. After the upgrade none of 24 readings sealed in 15 hours, and 8 expired. Sealing resumed after a flight that met all.

**The cause.** Format 2 noted an eviction as it noted a loss, and the log no longer reached back to the last visit. So such a mote cannot show that it was not wiped, and takes no part in a majority.

**The fix.** None was tried. To trust such a log would let a wiped mote help a closed roster to seal. The steps of an upgrade now say to fly over every mote.

**The test.** `tests/mote/test_lost_roster.py::test_an_eviction_under_format_2_brings_no_doubt`, which is expected to fail.
