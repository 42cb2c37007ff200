# Deleting the store of whole codewords

**The problem.** [The new store](month-store.md) was the default, but the old one still ran beside it, with its known losses. To serve both, the mote, its participant, view, root, factory and disseminator were each a base class and one or two subclasses.
Nearly all tests of a mote's insides ran only on the old one, so the new had had little wear.

**Options.** Keeping the old store as a rival would have kept all those base classes. Porting `gossip` and the ablations would have kept three hooks in the round for designs that had lost.
They are [frozen](../rivals/README.md#frozen-protocols) at 7a9c91f2. A protocol is now only its rounds (`mote/rounds.py`).

| `mote/` and `thin/`, without `pages/` | files | lines | constants | classes | files that a board cannot run, with `formats/` and `coding/` |
| --- | --: | --: | --: | --: | --: |
| 0.3.0 | 102 | 15,859 | 577 | 181 | not listed |
| both stores (7a9c91f2) | 125 | 19,256 | 669 | 214 | 69 |
| straight after the deletion | 105 | 15,108 | 592 | 175 | 50 |

A constant is an upper-case name at the top of a module. Frames lost the witnesses, serials, `unproven` and the proof of continuity, and a visit lost six requests.

## What the old tests found
Each history that can still happen was played on the new store.

| history | what the new store did | the mend |
| --- | --- | --- |
| [An upload to a full window](bugs/m12-backlog-fills-the-flash.md) | Usual readings were refused, and up to 62 of 72 waited, for two days | below |
| [A source loses power before each decision](bugs/unanswered-source-fills-the-flash.md) | Each boot forgot it, and sent all again | The count is in a register |
| A clock goes to and fro across boots, or [blocks are of another history](bugs/foreign-blocks-expire-early.md) | Pending readings expired within their window | with M15 |
| One of the two blocks with a setting or [a twin's mark](bugs/m4-damage-undoes-disowning.md) is lost, and later the other | It was gone | A boot or a visit copies it again |
| Two neighbours lack the same page, or the flash fails once in a refill | The refill ended for good | It asks three, and tries again |
| No neighbour is of the mote's stripe | It did not refill | A neighbour carries the requests |
| [One block cannot be read](bugs/m3-fates-and-failed-reads.md) | No later reading could be called pending | The rest are searched first |
| Pages or readings are damaged | The health report counted nothing | It is reported once in a boot |
| A flight on the hour follows a blackout | A spare second kept an hour `unconfirmed` a window later | The date is rounded up |
| The flash will not take a seal | Its reading counted as backlog | It does not |

The merge itself dropped two steps, and ported tests caught both: a boot gave a sleeping radio no order, and a region no longer refilled from its edge.

**The upload** had five causes. Three of six motes were given all that they would take at hour 52, at k = 24. Each row is one run, and has the changes above it.

| change | usual readings refused | the flash had no room from hour |
| --- | --: | --: |
| none: the upload *earned* room, and 438 KB seemed to be spare | 5 | 62 |
| earnings are capped at k an hour; a root allows for the backlog's own room; an upload stops at three quarters of the room (since eased to leave room for an hour of readings, for it refused a week of rows on an empty flash; the tests still pass, the figures were not taken again) | 0 | 77 |
| what older pages saved is no credit | 0 | 86 |
| a pending reading that the store has moved is not new | 0 | the test passes |

The last was a surprise. Moved readings lie after the mark of those sent, so hundreds went in one round whatever share the root had invited.

## What is left
- Where a window fills most of the flash, a mote that was wiped, or down for most of a window, does not refill (S4). Four histories that passed on the old store show it. Copies take only spare room, since they lie among the mote's own pages and cannot give way to later ones.
- Of five seeds of 48 sleeping motes on links that lose half, one now seals 60% in time (S1). It sealed 94% on the new store before the deletion, and all on the old. The other four pass on the old store and now.
- A mote that came late to a key now offers neighbours what it stored under the old one. A copy is no vote, and gives only readings that pass their own MACs.
- The drone's visits no longer age a mote's pages.
