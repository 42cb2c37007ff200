# Leads on the store and the daemon, and what came of them

| lead | what was tried | result |
| --- | --- | --- |
| After a move that was cut short and repeated, a drop erases another pending reading | A fault at every write of a move, and a cut in the recovery (`tests/store/test_moves.py`) | [Mended with M30](bugs/m30-making-room.md) |
| Five registers hold positions, and an empty stream starts again from 0 | All blocks of readings, or the newest, were lost. The mote logged on, and booted once or twice | It repeated for the two registers of what was sent: [M51](bugs/m51-stale-positions.md). By reading, the marks are put right before any reading is added, and the other two can only make a mote vouch for less or offer fewer copies |
| A timer that reads the flash is lost to one error | Failing reads during a refill. The heartbeat and the hourly upkeep were read | [M41](bugs/m41-refill-after-failing-reads.md). The other two set their timers first |
| A page that a failing flash missed starts no refill | `tests/mote/test_failing_reads.py` | Mended: the next scrub starts one |
| A second damage in one boot is never reported | Reading only | The count of damage stays above zero for the boot, and [each loss of the newest reading](bugs/m38-newest-reading.md) adds to it. The drone finds other losses by the readings' numbers and the pages' runs |
| Seals out of order pass the 15 runs of fates | `tests/device/test_fates.py` | It repeats, and is open under M15 |
| Hundreds of waiting sensors starve the timers | Up to 2,400 waiting threads at one daemon | [It did not repeat](leads-files.md) |
| The guard against a replayed opening is too short, and a stopped clock earns no replies | Both | [Mended with M40](bugs/m40-openings.md) |
| Eight readings on co-processors were dated minutes early | Not tried. It was seen once, on an emulator whose time lags on a busy machine | Still a suspect |
| A lone mote with short records refuses readings | Four windows on the store alone | [M47](bugs/m47-short-readings.md) |
| A misread while pending readings are moved | Each sector, in three ways and four histories | It lost readings, and [is mended](bugs/m35-small-damage.md) |
| Two worn blocks of registers cost a mote its marks at every boot | One to three such blocks | It repeated, and [is mended](bugs/m35-small-damage.md) |
| One lasting bad block keeps a mote from noting what is fetched | Reading only | It does, on purpose: the block may come back with readings that no drone has. Visits are longer, and pages from before the window go before fetched readings. Nothing of the window goes for it |
| A refill skips pages that were led under a slow clock | One such page among two days' | [S28](bugs/s28-slow-names-are-not-refilled.md) |
| Seals are late while many motes refill (K11, upkeep seed 5010) | The seed, with no refills and with a larger reserve | On radios that are always on, a peer gave copies until about 100 frames were left, too few to relay a backlog. Relays' budgets held back 25 rounds, and 5 with no refills. On later code, where the seed was in time, it was 19, and 4 with a reserve larger by 400. Every mote now keeps 500, so a region refills more slowly |
| A refill's copies vanish (K11, wear seed 5037) | Each erasure of copies was traced | The mote was a busy source with a full flash and no page shown to be old. Copies go before its own sealed readings, which may be the last of their kind. That is open under S4. The first guess, that old pages outlasted new copies, was [a fault too](bugs/newest-copies-went-first.md), but not this one |
| A mote stays `behind` too long (K11, wear seed 9601) | The seed | That no longer shows. Its seals are still late, with ten of 16 motes wiped: S8 |
| A restart for a block that reads again leaves doubted times uncorrected | Reading only | As any restart does. Those readings keep their mark of doubt |
| Two of four motes never noted what was fetched | Four daemons and three flights | It repeats. By reading, the drone sends no notice in a visit in which it has not told the time, as to the motes that it meets before its own clock is confirmed. That costs only what a bad block does above |
| Readings that follow lost registers lie before the old marks, should those come back | Reading only | The newer registers now win, with their own marks |
| A mote with one neighbour refills slowly over a lossy link, though radios are always on | One run of an independent test, on this code and on 0.4.0 | Open under S4. A peer's reserve of 500 frames came later, and can only make it slower. With that reserve and no loss, its last page came after 3.1 hours, in one run |
