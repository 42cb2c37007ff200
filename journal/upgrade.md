# The upgrade from whole codewords

## The problem
Releases 0.2.0 and 0.3.0 kept whole codewords in a ring log, and that store is deleted. Their flashes must still give every reading.
The hard one sealed under the old release, has a dead source and was never fetched. It exists only as codewords, which no one mote can decode.
A flash that has run for days uses 61 of its 64 blocks, and the power may fail at any write.

## Where the codewords go
| option | why it lost, or won |
| --- | --- |
| fly first, and erase | It loses whatever sealed after that flight, and weather may allow none |
| leave the old blocks as a fifth stream that is only read | The mote needs a second reader, a request and a place in the order of erasure. Compaction had mixed the rounds' ages, so no block would be free until the whole window had passed, and three free blocks are too few for the new store |
| let motes decode each batch and spread it anew | It needs a quorum up at once, and a window's radio in a few hours |
| **rewrite each codeword as a share of a reserved coding** | The mote's code does not change. Outlines, sorties, outcomes, missing batches and the search for polluters all serve as they are |

Only the last was built. To the page decoder a former batch is one symbol, whose slices the codeword's coefficients weigh, so it gained one method.
No such record opens a share, so none is a vote, and no old trust is guessed at. Each block is stamped with the old monotonic time, and so leaves the window when it would have.
An answer file of an old dump becomes the same records, and the rows of a half-decoded batch in an archive become the same shares.

It costs the first flight some air, since a share's head does not tell whether its codewords add rank. Over a dump of 1,400 motes in two stripes, that took 27.8 s on the air, where 0.3.0's flight with null vectors took 22.0 s.
Neighbours do not copy these shares, so a mote that is wiped after the upgrade refills only what came later.

## Power cuts
| option | why it lost, or won |
| --- | --- |
| move block by block within the flash | Both stores must then be read at a boot, in every state between, with three blocks to spare |
| **save the old and new images in one file of the mote's folder, and rewrite from that** | Every device of those releases runs Linux and has that folder. A cut just starts the rewriting again |

`mote.toml` gets its new format first, so no old release starts on a flash that is half done. The file has both images so that it can never undo anything.
If the flash has former records that the old image lacks, the old release has run again, and the images are made anew. If it has new records that the new image lacks, the file came from a backup, and is deleted.

The test cuts the first start at every write, sync, renaming and removal, and then cuts the second start too. It does so on a file and on a model of NOR that leaves random bits, with a full flash, a young one and a first image.
It found that a half-erased flash which had lost its owner's record was refused for good.

## The survey's settings
**A wrong guess** was that a survey could keep its shape of batches, since thin shares took much the same bytes in it. But small surveys had batches over GF(65,536), with which thin shares want ten spare holders, and then nothing sealed.
So each mote works out today's shape from its settings, and `provision` does the same. The drone works out the former shape, to read the codewords.

A survey keeps its stripes, k and window, since settings are checked only when it is made. Of 500 random surveys of 4 to 3,000 motes that 0.3.0 accepts, two thirds at their longest window, the fullest window takes 93% of the room that pages may have.
By the bound, each seals with two thirds of a quorum silent wherever that leaves a majority. The former shape came out as 0.3.0's in all.

## Salts that look like numbers
The old salts counted by one in each boot. Read as numbers, they show refusals and holes that never were.
One time for the whole survey, that of the first flight, is wrong both ways. Motes that are upgraded later give old salts after it. And a boot that began before it seems to lack its first readings.
So each boot is judged by itself. It has numbers if it gives none twice, and either goes on after a drone of this release met its mote or has a boot's first four.
An old boot passes for that only if the archive lacks at least every second reading of it, and either its clock ran ahead or it crosses a base just so.

## Two known issues
M16 was that rounds of format 2 could not be shown to be old. The new store ages them as it does any page.

M18 was that a mote of format 2 doubted its roster unless it could show that it had not been wiped. It now doubts only if its flash shows a wipe or damage that no visit followed, or lacks a record at the upgrade.
The promises ask this of a mote that can tell. One whose log has turned over since the wipe, and whose last state names a later loss, cannot, and is then like one that was rolled back.

## Measured
Six motes at k = 28 with a window of 58 hours, the longest that either release allowed, ran for 70 hours under it with no flight. They were upgraded and went on at the full rate, with no loss of frames. Three were then flown.

| from | hours more | blocks before and after | offered | not sealed in 90 minutes | sealed in the window | of those, lost |
| --- | --: | --- | --: | --: | --: | --: |
| 0.2.0 | 30 | 61, 60 | 840 | 0 | 1,648 | 0 |
| 0.3.0 | 30 | 61, 59 | 840 | 0 | 1,648 | 0 |
| 0.3.0 | 80 | 61, 59 | 2,240 | 0 | 1,630 | 0 |

To make a new image took 0.06 to 0.16 s of a core.

`make upgrade` runs real daemons on UDP at 120 times real speed, with a tenth of their frames lost. The old release leaves readings that are fetched, sealed and not fetched, and pending.
Two bare quorums, whose motes hear only the drone, must each give all. Either release's drone must name the other's motes and take nothing, and the old release must refuse the upgraded files and change no byte. One run of each:

| from | motes | all at once | in turn, 1.25 hours apart |
| --- | --- | --- | --- |
| 0.2.0 | 6, any 3 | 30 readings, no breach | 66 readings, no breach |
| 0.3.0 | 15, any 10 | 75 readings, no breach | 165 readings, no breach |

## Not tried
A real MTD device, radios that sleep, hosts, and the flashes of more than 40 motes. A flash with a block that cannot be read is not upgraded, where 0.3.0 started on it.
