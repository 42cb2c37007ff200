# Leads on the store and the daemon, and what came of them

| lead | what was tried | result |
| --- | --- | --- |
| After a move that was cut short and repeated, a drop erases another pending reading | A fault at every write of a move, and a cut in the recovery (`tests/store/test_moves.py`) | [Mended with M30](bug-m30-making-room.md) |
| Five registers hold positions, and an empty stream starts again from 0 | All blocks of readings, or the newest, were lost. The mote logged on, and booted once or twice | It repeated for the two registers of what was sent: [M51](bug-m51-stale-positions.md). By reading, the marks are put right before any reading is added, and the other two can only make a mote vouch for less or offer fewer copies |
| A timer that reads the flash is lost to one error | Failing reads during a refill. The heartbeat and the hourly upkeep were read | [M41](bug-m41-refill-after-failing-reads.md). The other two set their timers first |
| A page that a failing flash missed starts no refill | `tests/mote/test_failing_reads.py` | Mended: the next scrub starts one |
| A second damage in one boot is never reported | Reading only | The count of damage stays above zero for the boot, and [each loss of the newest reading](bug-m38-newest-reading.md) adds to it. The drone finds other losses by the readings' numbers and the pages' runs |
| Seals out of order pass the 15 runs of fates | `tests/device/test_fates.py` | It repeats, and is open under M15 |
| Hundreds of waiting sensors starve the timers | Up to 2,400 waiting threads at one daemon | [It did not repeat](leads-files.md) |
| The guard against a replayed opening is too short, and a stopped clock earns no replies | Both | [Mended with M40](bug-m40-openings.md) |
| Eight readings on co-processors were dated minutes early | Not tried. It was seen once, on an emulator whose time lags on a busy machine | Still a suspect |
| A lone mote with short records refuses readings | Four windows on the store alone | [M47](bug-m47-short-readings.md) |
| A misread while pending readings are moved | Each sector, in three ways and four histories | It lost readings, and [is mended](bug-m35-small-damage.md) |
| Two worn blocks of registers cost a mote its marks at every boot | One to three such blocks | It repeated, and [is mended](bug-m35-small-damage.md) |
| One lasting bad block keeps a mote from noting what is fetched | Reading only | It does, on purpose: the block may come back with readings that no drone has. Visits are longer, and pages from before the window go before fetched readings. Nothing of the window goes for it |
| A restart for a block that reads again leaves doubted times uncorrected | Reading only | As any restart does. Those readings keep their mark of doubt |
