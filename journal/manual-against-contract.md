# The manual against the contract

An independent reading of 0.4.0 listed where its pages promised less than the contract, or contradicted each other. Each was checked again. "Already so" means that an earlier mend had put it right, which was checked by reading the page.

## Where the pages promised less
| | what the page said | finding | what was done |
| --- | --- | --- | --- |
| a1 | Safety also assumes that no two devices have one id, and that randomness, flash and clock never all repeat | The first is a bug. The second is no exception, but the source of the chances that the contract allows | The sentence is gone. Two devices are [M4](late-binding.md#what-no-device-can-tell) |
| a2 | A blank mote still stores and votes | It helps no closed roster to seal, and is `behind`. That is the contract's rule for it | Already so in both pages |
| a3 | A reboot may forget 20 frames | A bug | Already [M46](bugs/m46-frames-that-nothing-counts.md) |
| a4 | A twin stays `behind` until its flash is erased | A bug, which repeated. A twin cannot tell whether the other is off or cut off, and safety waits on no timeout. Nor can a flight, which may miss a board | Moved to M4's row, with a test |
| a5 | Stripes relax promises 1 and 4, and a mote far from its stripe cannot refill | A seal has its 40 holders and its spread with stripes too, and a quorum that is picked by stripe is outside promise 2. The contract times no seals beyond 3,000 motes. The refill is a bug | Page corrected. [M48](bugs/m48-refills-from-afar.md) is mended in part |
| a6 | Verdicts are also taken back for a wrong record of rosters, or after a recovery | The contract assumes one archive that keeps its record, and allows no false `complete` once that fails | Already so: the pages say that it is that assumption |
| a7 | A fate is `unknown` if `fates.txt` is lost | It repeated, for readings that were erased for room. A fixed flash cannot keep every fate for ever | Moved to M15's row, with a test |
| a8 | A refusal with `will_retry` is not counted | It is now, until that reading is taken | Already so |
| a9 | After a snapshot, delete `provisioned.txt` | [No rule on that disk can tell](leads-archive.md#a-disk-that-is-rolled-back-to-a-snapshot) | Already M4 |
| a10 | A backlog seals only as far as there is room, which is no bug | A bug | Already S10, and off the list of limits |
| a11 | Replays can stop sealing | A bug, which repeated | [S26](bugs/s26-replays-between-motes.md) is mended in part, and the table of attackers no longer allows it |
| a12 | Up to 35,536 motes | The contract asks that sealing go on "to 30,000 motes at least", and a larger survey is refused aloud | The page is right |
| a13 | A clock before the survey's start is always refused | It now collects | Already so |
| a14 | Clauses of the contract were left out | All are there but the yield, which binds reports and not a survey | Already so |
| a15 | Pending readings can be lost with their mote, or given up early | Bugs | Already M21 and M15 |

## Where they contradicted each other
| | about | finding | what was done |
| --- | --- | --- | --- |
| b1 | The first flight's verdict | Both are true: the tutorial's mesh is a live one | The tutorial now says that real motes differ |
| b2 | Replays do no harm, or stop sealing | Promise 5 is of values and decodes only | It now says so, and the rest is S26 |
| b3 | S8 and S10 as bugs and as limits | Bugs | Already so |
| b4 | An unwritable flash is silent, or relays | By the code, it relays until its reserved frames are spent, and is then silent | The design's page now says so |
| b5 | Error codes are missing, or kept | The series has no value, and the flag has the code | The guide to loggers now says both |
| b6 | What a roll call is | A scenario's flight over all is one, "as with `--roll-call`" | Already so |
| b7 | Added motes seal at once | Unless they lack a new key | Already so |
| b8 | 30,000 motes or 35,536 | A plan's limit and a survey's | Already so |
| b9 | When a fate is `unknown` | As a7 | The guide points to the known issues |
| b10 | B2 breaks no promise | True | The README says "or misses a stated aim" |
| b11 | A page of threats is missing | It is part of the promises' page, and no page of the manual cites the old one | Already so |

## Caveats that stood for bugs
| caveat | finding |
| --- | --- |
| Silences are out after a jump (K3) | Gone with [its mend](bugs/k3-unchecked-times.md) |
| A table with no zone is in UTC (K5) | Gone: it takes `--zone` |
| Compare the take-off's altitude with a map (K6) | It stays as advice. Nothing in a file shows a void that was filled with plausible heights |
| Copy an unreadable flash with `dd` (K7) | Gone with [its mend](bugs/m35-upgrade-past-a-bad-block.md), but for over eight bad blocks |
| Several motes can keep a quorum from decoding (K21) | It stays while [the bug](bugs/k21-several-polluters.md) does |
| `--eui64s` is safer (M4) | It stays while that bug does. It cannot be the default, since only the operator has the addresses |

## The changelog of 0.4.0 (K33)
It understated the busiest radios' energy, and left out harsh fog, K7, K20, K21's lower limit, K29 and a moved function. Its lists of what is worse and of what breaks now have them.
