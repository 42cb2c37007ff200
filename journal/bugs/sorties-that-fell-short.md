# Sorties that fell short counted as flown, or could not be flown again

**Found by** an independent test of the mend of [A15](a15-flight-gives-up.md).

| how it showed | cause | mend |
| --- | --- | --- |
| After SIGTERM in sortie 2/3, the roll call wrote off the rest of its motes | Only an outage kept a sortie from counting | One that is cut short does not count, and says so |
| `2/2` after `1/3` wrote off the third sortie's motes | The count was not kept | It is kept, and another is refused. `last` then stands for the last number |
| An outage in the last sortie ended the flight, and "fly this again" was refused | A last sortie always landed | It leaves the flight waiting, and exits 1 |
| The same advice was refused after a first sortie | A first sortie always began a flight | One that did not count goes on, with the same orders or none. Beginning again would forget the motes that it had met |
| Numbered sorties advised `next or last`, which lost the roll call | The words were fixed | They name the sortie that is due |
| "6 of 5 motes met" | Retired motes were counted on one side | They are on neither |
| A drone that was paused wrote off the motes that it had passed | Nothing looked for a pause | Over 5 s without using the radio or the processor, or 12 s with a co-processor, counts as an outage |

**Tests.** Those from `test_a_sortie_that_is_cut_short_does_not_count_as_flown` on in `tests/device/test_in_the_air.py`, and `test_a_mistaken_count_leaves_no_sortie_out` in `tests/device/test_sorties.py`.

**Cost.** A sortie of a roll call that is ended by a signal must be given once more, near any mote. A flight whose radio fails in its last sortie has no verdicts until that is flown again. A paused flight's record gains two fields, and an older one is read as before.
