# A record names its logger and its revision

**The problem.** A record of 0.5.0 named its borehole and depths, and nothing else. Three questions were answered by guessing:

- *Which logger gave it?* Its time decided, so a pulled logger's 18 °C from camp passed for its successor's ([T64](bugs/t64-rows-of-two-loggers.md)).
- *Did it go in before a correction?* The mote's stamp decided, so a wrong clock withdrew the wrong rows ([T57](bugs/t57-mends-under-a-fast-clock.md)). Three rounds of rules had each been broken by a new history.
- *Whose is a row without a site file?* It joined whichever borehole a later file put on its mote.

Independent tests found the first two, and five cases stood as expected failures.

**The choice.** The check of a record, a CRC XOR a digest, now also covers its logger's label and its station's revision. The submitter knows both from the site file. A record is as long as before, to the byte.

## What names a deployment
These were weighed on paper, against the edits that the tests and the manual make. Only the last was built.

| option | why not |
| --- | --- |
| a new, required `id` for each deployment | Every site file would need an edit. And when only the interval changes, the same logger's rows from before the edit would be left out, so the series would depend on the order of the edit. |
| its place in the file, or its `from` | Users reorder tables, and add or mend `from` later. |
| the logger's serial number | Plain tables have none, and the reader of the archive would need it in the site file. |
| **the `logger` label, with the mote, which the reading has already** | Chosen. A new label needs `formerly`. |

A logger has no label until it is replaced, so records with an empty label belong to the first logger on that mote and depths.

The new logger's file before the edit stays impossible: it is the old logger's, byte for byte. 0.5.0 flagged that case where both loggers had rows at the swap, by their crowding. That rule also withheld a sound logger's quick spell, and only if the file preceded the edit, so it is gone for new records.
In its place `submit` compares serial numbers, and an export names any rows that lie in a successor's time.

## What a correction withdraws
| option | why not |
| --- | --- |
| a `revision` key in the deployment, and a correction that names it | Two edits must agree. If one is forgotten, the mended file is withdrawn, or the wrong one stays. |
| `withdraw = true`, with the names of such corrections in the digest | There is no number to get wrong, but renaming a correction or inserting one above another makes records unreadable. |
| the time of `taken_until` in the digest | 0.5.0's own messages tell users to edit that time. |
| the revision added to the check, so that any can be read | A foreign payload would pass with 256 times the chance. |
| **`up_to_revision = N`; new rows get the highest N plus one** | Chosen. It is one edit. A copied correction with the same N is refused. |

A `taken_until` ends a revision in the same way, so 0.5.0's recipe for a wrong file still works, and now under any clock. The wait for the mote's clock in `submit` is deleted.
The price is that a `taken_until` can no longer be dated back to between two files of one revision. Both are withdrawn, aloud. An offset by `taken_until` would then give a wrong value, so those rows are withheld until the key is changed.

The reader tries one revision more than the site file has. Otherwise an office with a stale file would show the withdrawn rows alone, as good.

## `keep`
Its order is now the revision, then the visit that brought a reading home, then consecutive numbers. Across a restart with neither between, the conflict stays.
I weighed a count of attempts in the digest, kept on the board. A lost count would reverse the order, which trades one wrong answer for another.
A visit's order is that of coming home. It is the order of taking too, unless a visit missed every later reading of the earlier boot and still brought one of the next.

## What could not be deleted
The plan was to delete the rules of 0.5.0. But stored records name nothing, and their corrections must keep their meaning. Without the rule of crowding, the rows from camp that 0.5.0 withheld would become good values. A one-time conversion needs the same code, and could not write to a backup.
So those rules are now in `sites/earlier.py`, and apply only to revision 0. `tests/sites/test_earlier_rows.py` compares 44 archives that 0.5.0 made with that release's own exports, and every line is equal. Forty of them are drawn histories of clocks, restarts and corrections.

Rows without a site file have the same bytes in both releases, and old site files lack `unnamed_rows`. So the archive marks each new flight, and rows that an unmarked flight brought join as they did.

**Tests.** `tests/sites/test_origins.py` draws the histories: 12 swaps, each with the edit at three moments; 12 histories of withdrawals and 16 of `keep`, each under three clocks.
