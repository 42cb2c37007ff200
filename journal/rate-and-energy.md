# The rate and the energy of release 0.6.0

## The estimate of the processor was too low
A run that is not counted has its bytecodes estimated from each mote's frames, and `plan` gives a battery's life by that estimate. It had been fitted before the channels and the fuller pages.
It was set against 146 counted motes in each of three runs at k = 800 and one at 3,700, without their first hours, and fitted again to all four.

| estimated, as a share of counted | k = 800 | k = 3,700 | the first hour |
| --- | --: | --: | --: |
| the former fit | 0.65 to 0.67 | 0.55 to 0.57 | 0.77 to 0.99 |
| the present one | 0.97 to 1.02 | 0.96 | 1.06 to 1.16 |

The second row is of the runs that it was fitted to. The figures that were quoted for the busiest motes were scaled to counts, and so were not affected.
