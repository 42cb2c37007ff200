# Small sites that log often

**The problem.** Release 0.3.0 refused a reading every ten minutes for 6 to 40 motes, though six daemons carried it. Its user had to turn boreholes into k, and could never change k.

## Why it was refused
Batches were kept wide enough to come about 20 to the hour, since each cost a codeword's head on flash. A batch of three symbols cannot seal on 12 motes with four silent, so k was refused.
With thin shares a batch has no head, and flash hardly depends on width: with any 20 of 40 motes, a reading costs a mote 14 bytes in batches of one, and 9 in batches of twelve. So batches now narrow until they seal.

The thin bound alone was not enough. For 20 motes at k = 120 it finds a plan with up to six silent. But from two silent that plan has several rows on each mote, which takes ten spare holders, and 18 motes do not have them.
The rule therefore asks for the root's own plan and its holders. For the same reason the shapes of release 0.3.0, which are over GF(65,536) in 167 of 275 surveys tried, must not be used with thin shares.

## How many narrow batches a round carries
Eight calm hours, a fifth of frames lost, one seed. Cells are the share sealed in 90 minutes.

| motes | k | batches an hour | ideal radio | with the next round sooner | cc2420 | board |
| --: | --: | --: | --: | --: | --: | --: |
| 12 | 72 | 36 | | | 100% | 100% |
| 12 | 144 | 72 | 99.7% | 100% | 100% | |
| 12 | 216 | 72 | | | 100% | 100% |
| 12 | 288 | 96 | 76.8% | 100% | **88.8%** | 100% |
| 40 | 240 | 48 | 99.9% | 100% | 100% | 100% |
| 40 | 360 | 72 | 99.6% | | **85.5%** | |

A round takes 42 batches, and its root did not reckon with that when it set the next one's time. Now it does, which is the fifth column; the board's cells and the cc2420's at k = 216 and 288 have it too.
The limits are what passed on every radio: 72 an hour up to 12 motes, and 48 up to 40. Larger basins keep the 28 that the usual shapes come to.
So 12 boreholes of 60 thermistors, which take four readings each, are refused at ten minutes.

## The records' true length
| option | |
| --- | --- |
| size the flash for whole payloads | 8 MB for 12 boreholes of five thermistors and a month, and half a year is refused |
| reckon the true length only in `survey new` | the mote would not know its room, and would stop thick shares and backlogs early |
| **`record_bytes` in the survey, for `Room` alone** | chosen: 4 MB, and half a year fits 16 MB. No seal or verdict reads it |
| more short readings in a batch | would lift the limit above too, but changes the round. Not tried |

`python -m benchmarks.small_sites` plays sites as they are sized: all motes log on the same minute, a fifth of frames are lost, a fifth of the motes die, and the one flight is at the end. One seed each.
Every run sealed 100.00% in 90 minutes, leaving out a dying source's last 90, and `frostline check` found no breach.

| motes | k | bytes | window, h | flash | radio | hours played | most frames in 60 min | fullest flash |
| --: | --: | --: | --: | --: | --- | --: | --: | --: |
| 12 | 72 | 25 | 893 | 4 MB | ideal | 893 | 284 | 44% |
| 6 | 36 | 64 | 48 | 512 KB | ideal | 144 | 212 | 98% |
| 12 | 72 | 25 | 48 | 256 KB | ideal | 144 | 268 | 98% |
| 12 | 180 | 25 | 48 | 512 KB | ideal | 96 | 360 | 64% |
| 24 | 144 | 40 | 48 | 256 KB | ideal | 96 | 437 | 91% |
| 40 | 240 | 25 | 48 | 256 KB | ideal | 96 | 473 | 66% |
| 12 | 72 | 25 | 48 | 256 KB | cc2420 | 12 | 904 | 14% |
| 24 | 240 | 64 | 48 | 512 KB | cc2420 | 12 | 1,328 | 16% |
| 40 | 240 | 64 | 48 | 256 KB | cc2420 | 12 | 1,480 | 20% |

The month would just have fitted 2 MB, since the bound ignores bytes that readings share. Forty motes on the cc2420 have no frames to spare, and a plan's budget for frames says so.

## Changing the rate
A seal rests on the quorum, the holders, the stripes and the shape. A verdict rests on the quorum and the stripes, and a deadline on the window. With those written out, k only paces rounds and divides the flash.

| option | |
| --- | --- |
| the drone hands out a new k | needs a request, a register and an order of versions. The loggers must be set by hand anyway |
| give motes the highest k that fits from the start | leaves no flash for thick shares or a backlog |
| let the window shrink as k rises | a restored `survey.toml` would then name a false deadline |
| **raise k in the file, pin the rest, and provision again** | chosen |

k never falls, since a lower one would count as spare the flash that the last window still fills. Tests hold half of the motes at each rate under the checker, and fly with the old file and the new.

## Left open
- Thick shares from before a rise may exceed the smaller spare after it. For one window the pages are then kept by the mote's clock alone, as after rounds that failed.
- A rise is bounded by the flash that was bought: 12 hourly boreholes that are visited monthly get 1 MB, which leaves no room for one.
- None of these runs had shadowed links, and the round of pages was not measured.
