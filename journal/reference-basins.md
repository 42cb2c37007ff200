# Quoting the energy on the reference basins

## The problem
The README gave 116 mJ an hour for the busiest 1%. That was of square basins, and the figure is defined on basins twice as long as wide, whose paths are longer.
Beside it stood peers of other commits, other basins and other lengths of run: 319 over 29 hours, and 400 over 6, against our 50. Start-up weighs more in a short run, so that
flattered us. It implied 2.8 and 3.4 times.

## The generator
| option | |
| --- | --- |
| Stretch the square in the generator that the tortures use | It would give the right shape but other basins. Seeds differ by up to 13%, so nobody could check a figure to better than that. It would also move the ground under every fault test. |
| Commit the three basins as files | 2.4 MB for rough ground alone, and no other size or seed. |
| **A second way to draw, `shape = "reference"`** | It shares the model and the grades, and fixes the order of the draws. |

For rough and harsh ground, seeds 1 to 3, it gives the same places and links as the script that defines the basins. A run of 150 motes from that script's files and one from
`benchmarks.energy` had the same ledger and meters, byte for byte. Digests in the tests keep the basins as they are. No test's basin changed.

## The runs
They were made at 5b7ad6f, compiled, from that script's files. [The results](../docs/results.md) have each one.

| busiest 1%, seeds 1 to 3 | first 12 hours | 50 hours | real seconds a survey hour |
| --- | --- | --- | --: |
| the default | 144.7, 154.0, 141.7 | 122.1, 137.6, 123.9 | 65 |
| `lpl` | 316.9, 310.4, 308.6 | | 70 to 90 |
| `tsch` | 340.4, 599.8, 363.1 | | 115 to 195 |
| `scp` | 777.2, 697.7, 623.9 | | 140 to 180 |
| the default on harsh ground | 181.0, 197.5, 193.2 | 162.3, 180.9, 166.2 over 40 | 55 to 80 |

- **Twelve hours is what the slowest peer reached** in the 42 minutes that there were. All were begun as runs of 50 hours and stopped, and the figures are of their first hours.
  The default falls by about a seventh from 12 hours to 50. The peers' fall was not measured, so the ratios are of 12 hours only.
- **The expected ratio was 2.2 for both** low-power listening and TSCH. It came to 2.1 and 2.5.
- **TSCH fell behind on seed 2** from about its fourth hour, and had not recovered by its thirteenth. Its settings were chosen on seed 1. The cause was not traced.
- **Scheduled polling seals late on every seed.** Its energy is that of a mesh whose rounds keep failing, and says little about SCP-MAC itself.

`benchmarks.stability` still draws squares, so that its recorded upsets can be played again.
