# Grafting

[docs/stability.md](../docs/stability.md#outliving-a-relay) describes what was built, and [docs/seal.md](../docs/seal.md#grafts-keep-b-honest) argues that it is safe.
Runs are of 3,000 motes on the ideal radio. Energy is in mJ a mote-hour.

## The problem
A relay that died in mid-round failed the whole round. One death, of a relay with 554 to 681 motes below it, raised that hour's mean from 60 to 63 to between 137 and 170, on three seeds.
A turn on the backbone is what empties a weak battery, so with a tenth of the motes on dying batteries round after round failed, and [promise 7 was breached](rough-ground.md#recovery).
