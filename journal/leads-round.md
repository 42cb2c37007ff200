# Leads on the round, and what came of them

| lead | what was tried | result |
| --- | --- | --- |
| With no spare room no turn is hurried, so one source gets only 284 readings an hour through | One source with 800 an hour among 56 motes, with the spare room forced to zero | The longest wait was 28 minutes. [A source may now offer a whole page](bugs/s21-what-a-source-offers.md) |
| A mote that was cut off for a week starves its new readings | One of six, for 168 hours, simulated with a large flash | New readings waited 63 minutes at most, and the backlog sealed in 15 hours |
| After two were cut off for 44 hours, their backlog stalls and some expires | That, simulated with 512 KB and with 4 MB | All sealed within 8.4 hours. A flash with less to spare is S10 |
| Rests after a blinking link grow past three hours | A newcomer that leaves at each try | It repeated, and [is mended](bugs/m21-neighbours-take-turns.md) |
| Added and written-off motes never count as growth | Reading `Tally.holders` | They have counted since the mend of S21 |
| Earnings are lost with a first wave that fails, or a refusal that will be retried | Reading only | They are. But spare room [no longer rests on them](what-may-free-room.md). They are one of several proofs that a page is old, and too few only keep it longer. A mote with no other proof is S20 |
| Seals are late in a star of 40 at k = 120 | That, simulated | In time on radios that are always on. Sleeping ones are [S25](bugs/s25-a-hub-runs-out-of-frames.md#what-is-left) |

## A blank mote votes
A mote that comes back empty is to catch up before it votes. The promises make that exact: it helps no closed roster to seal.
Its vote says only that it has synced its share of this page, which is true whatever it has lost. What it may have forgotten is a roster. So it does not say `SURE`, and a seal needs a majority of the roster that does (`fewest_holders`).
The drone does not count it for earlier pages either. That keeps the promise, and nothing was changed.

## Late seals that were suspected (K25, K28)
| suspicion | what was tried | what came of it |
| --- | --- | --- |
| In a dense mesh on `csl`, a reading of the first hour seals late | 18 seeds of 64 motes on the board's radio, with 30, 45 and 63 neighbours, after [the mends of the closing](bugs/s5-latecomers.md) | The longest wait was 55 minutes. The first runs' settings were not recorded |
| A relay whose clock is slow holds others up | Four clocks of 24 were stepped back every five minutes for 38 hours | At a half and a tenth of the pace, none of 911 readings was late. Clocks that gained nothing ran out of frames, and cut seven motes off. Promise 6 demands that, and it is [K27](bugs/k27-a-stopped-clock.md) |
| A full table gives up a link across a neck | Its ends were rebooted | It repeated, and [is mended](bugs/k28-a-forgotten-neck.md) |
| Hardly anything seals during two uploads | Eight motes at k = 24, uploads of 1,500 or 2,500 rows to two, with and without a wipe of all, on two seeds, simulated | Every two hours sealed at least 35 readings, and mostly 160 to 240, where the usual load is 46. A lasting overload of every mote [did stop seals](bugs/k25-overload-stops-seals.md) |
