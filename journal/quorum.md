# A quorum of a few hundred

[docs/planning.md](../docs/planning.md#the-settings) says what stands.

## The problem
The survey asks that "any few hundred" motes decode, and the quorum was fixed at 1.15 k, which is 920. Of the three settings only `window_hours` worked, and `plan` dropped it from the scenario that it wrote.

The seal's proof never used k, so safety needed nothing new for the quorum. The question was the shape of a batch. A row of the outer code can go to w motes, where (g − 1)·w, plus what chance adds, must stay below the quorum.
At 300 that leaves w near 7 for g = 38, and so some 430 rows for 3,000 motes. GF(256) has 255. Narrower batches need fewer rows, but each mote stores a codeword of every batch, so below g = 20 the 48 hours do not fit.

## Options
3,000 motes, k = 800, a quorum of 300, the first 5 hours of `calm.toml`, one seed. In so few hours the busiest motes have not yet taken turns, so the mean is the better guide. Flash is worked out for 48 hours.

| field | g | rows due to a mote | busiest 1%, mJ | mean, mJ | readings sealed | flash, KiB |
| --- | --: | --- | --: | --: | --: | --: |
| GF(256) | 38 | 23, shared by 12 motes | 484 | 324 | 3,759 | 126 |
| GF(256) | 22 | 5, shared by 12 | 316 | 195 | 3,952 | 193 |
| GF(65,536) | 38 | all: every link carries whole batches | 669 | 451 | 3,535 | 156 |
| GF(65,536) | 28 | 1, shared by 10 | 201 | 91 | 3,294 | 188 |
| **GF(65,536)** | **38** | **1, shared by 7** | **196** | **95** | 3,385 | **156** |
| GF(65,536) | 48 | | | | | a codeword does not fit a flash record of 200 bytes |

Stripes were not tried. They would save flash, but "any 300" would then no longer be literal.

The two good shapes cannot be told apart by energy: for each reading sealed their means differ by about 1%. The wider one takes 32 KiB less flash and allows a window of 66 hours against 55, so it stays.
It is also what the rule for wide basins already chose, since 3,000 motes at a quorum of 300 are short of rows as 9,000 are at 920.

## A wrong guess: that the rule needed no change
On 300 motes a quorum of 60 cost more than one of 30. The rule kept GF(256) wherever it could seal, and there chance left room for only 3 symbols. Two seeds of 10 hours, at k = 80:

| quorum | field | g | busiest 1%, mJ | mean, mJ | flash after 10 hours, KiB |
| --: | --- | --: | --- | --- | --- |
| 60 | GF(256) | 3 | 58.8, 56.3 | 40.8, 41.5 | 32, 32 |
| 60 | GF(65,536) | 10 | 45.2, 42.8 | 31.1, 30.9 | 12, 12 |
| 92, the default | GF(256) | 9 | 43.1, 39.4 | 28.8, 27.4 | 12, 12 |
| 92, the default | GF(65,536) | 19 | 39.1, 35.9 | 26.0, 25.3 | 12, 8 |

So the larger field is now taken wherever its wider batches need less flash. That is also what lets 168 hours fit at 3,000 motes and k = 200, where GF(256) had room for 69.
Small surveys with the default quorum would gain 9% too. They keep their batches unless their window needs the change, so that their runs and stored data stay as they were.
To give them the gain, delete `has_default_quorum`.

## Holders did need a new bound
Where a stored coefficient may be zero, a seal took ten spare holders for the twenty outside a quarter, and none for the forty, since wide batches came only with majorities far above that.
With `holders` in the hundreds neither holds: of 260 motes, more than ten have a given coefficient zero about once in 10⁸ times. The spare is now a quarter of `holders`, at least ten, and counts in both terms.
With the default settings this changes only a survey of under 80 motes whose quorum is larger than the basin. It needs 51 holders, where 41 could fall short.

## What else it showed
- `plan` scaled a whole 4 KB block up to the window, and so said that a bench of six needed 270 KB for a week. The last block is now counted once.
- With drawn settings, 24 seeds of the torture and 30 of the aimed one passed. On shadowed ground 15 of 16 did.
  Seed 32 failed for a reason that has nothing to do with the settings: a mote that had missed a round did not repair, because the next root had been rolled back ([mended](refill.md#a-stale-root-hid-a-missed-round)).

## What is left
- The black-box suite in `checks/` has no season with its own quorum or holders.
- All these figures were measured before the changes for fading links in [rough-ground.md](rough-ground.md).
- Narrower batches could serve a quorum below 154 at k = 800, with a shorter window. Rounds have never carried so many batches, so that is refused.
