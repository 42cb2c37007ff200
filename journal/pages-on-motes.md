# The round of pages, on motes

`--protocol pages` runs [the round of pages](page-round.md). These are its first figures, on the board with 300 motes of a rough basin, over four hours:
99% of the readings sealed within 24 minutes, no mote sent over 462 frames in an hour, and the radios of the busiest 1% spent 161 mJ an hour, start-up included.
