# Rebooting asleep

On [the radio that sleeps](../docs/link-layer.md), two of the upsets of `benchmarks/stability.py` stopped sealing for hours. In `blackout` all motes are down for half an hour.
In `reboots` a tenth crash for 36 s, every 6 minutes, for two hours.

## The problem
A reboot forgot mesh time, the crystal's rate and every neighbour. The mote announced itself and swept, which takes 400 mJ and some 200 frames, and its neighbours called back.
After a blackout of 3,000 motes on rough ground, the median mote had spent 566 of its 1,500 frames before the first round, and its clock was 216 ms from the median.
Links were known from a few announcements only, so trees took poor ones. Three rounds in a row then sealed nothing, for want of frames.

But the clock runs on through a crash, so nearly all that was forgotten was still true.

## The design
The mote writes [a hint](../docs/link-layer.md#a-reboot) about once a round.

- **It is a record of its own.** The state record is written every 64 frames and every six minutes, so 200 bytes more in it would have worn the flash far more. The ideal radio never writes one, and keeps its bytes.
- **Compaction does not copy it,** so it takes nothing from the room for codewords. A lap of the log takes far longer than a hint is of use.
- **It is used whole or not at all.** Remembered links without the time would only bring calls that cannot be aimed.

## Options for testing a hint
The hard case is a quarter of 64 motes whose clocks all jump while they are down. The figures are hours until all keep one time again, for seeds 1 to 6.

| | hours |
| --- | --- |
| no hint: every mote sweeps | 0.05 to 0.10 |
| any neighbour's header that agrees ends the doubt | 1.75, 0.60, 1.35, 1.20, 0.80, 0.30 |
| only a neighbour without that doubt ends it, and a silent peer of the last tree brings a sweep | 0.10 to 0.15 |

The second was the first design. The motes of the region bore each other out, and were then found only as an island is. The third also has no deadline, and so a state less.
With one series of calls to its peers, a blackout of four hours still brought two sweeps among 64 motes, because guards were then long and the channel busy. So there are two series.
