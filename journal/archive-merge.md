# Merging archives

A second team's laptop ended in `OLD ARCHIVE`, and nothing joined the two. Copying a backup over the file lost whatever was newer.

## What is easy
Readings and health reports are a union. A flight is known by its clock at take-off, which never changes, and flights are numbered anew by time.
A cover says that its archive held all that sealed in some time. That stays true of an archive which holds more, so covers of two teams join as they are.
Of two copies of one flight the one that claims less counts, since a cover is only ever voided. So a backup brings back no verdict that was taken away.

## What is not: the record of rosters
| option | why not, or why |
| --- | --- |
| Replay both teams' events in order of time | Each team's decisions rested on its own state, and motes have obeyed them. A replay would invent a history. Judged by reading |
| Join the two records field by field, at each merge | Whether a doubt is explained depends on who else is in the merge, so the order would matter. Judged by reading |
| Always demand `--recover` | Safe, but it costs a window of verdicts for teams that merely took turns |
| **Keep each line's record until the next flight, and compute one from their set** | Chosen. Any order and any grouping gives the same tables, row for row |

The line that has made every roster and key leads. If none has, the merge says `CONFLICT`, and the way on is the recovery that a lost archive already had.
A flight that lacked another line's roster keeps only what is certain of its cover. In one test such a flight had called an hour `complete` over three motes that the other team had written off, and the merge takes that back.

Teams that take turns see each other as a missed flight. To drop that doubt at a merge would hide a third team's flight, so the record now keeps the times of the missed visits, one a minute. The doubt goes only if the other lines were in the air at all of them.

## What went wrong first
- A backup brought back the motes' rows of a flight that had since lost its date, since they looked newest. A test found it.
- A recovery, or a doubt of wiped motes, voided only its own line's covers. It now voids the others' too.
- A backup could replace a flight's lost row although a later flight might have voided that cover. It now makes that loss good only if it has every flight.

## Limits
- Until a merge, each archive is as safe as a restored backup, and no safer. A confirmed wrong clock of one team, which the other's visits have since put right, is not found out by the merge.
- Damage that no input makes good counts for the merged archive, also in hours that another input had whole. The survey's own file is then kept beside it.
- With damage, merging in steps can leave in doubt what merging all at once would make good.
- A merge writes the whole archive anew.
- A team that began with no archive doubts every mote up to its first flight, since it cannot tell which rosters it missed. The merge keeps that doubt (A30), because `doubted_s` does not say what caused it, and the other line may not explain it. Taking the earliest first meeting with each flash changed nothing by itself. `behind_s` was suspected too, and is empty in that history.

`tests/drone/test_merge.py` merges every case in every order, one at a time and all at once. Four random seasons of two teams add partitions, restarts and roll calls. No model was checked, and nobody else has yet tried to break the rules.

**Since 0.4.0.** Others have tried, and [broke several](bugs/a41-merge-picks-a-side.md). That page has the rules that replace them, and the mend of A30.
