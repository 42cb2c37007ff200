# A visit has a name

## The problem
An archive must notice a flight that it lacks, since that flight may have called the roll. Until 0.5.0 a mote knew its last visit only by the second that it was told, and the record kept the times that it had sent.
Independent tests showed four faults with that one root.

| id | fault |
| --- | --- |
| [A69](bugs/a69-teams-in-the-air-at-once.md) | Another team's clock showed a second that the record had sent too. The roll call went unnoticed, and an hour was falsely `complete` |
| [A83](bugs/a83-own-visit-passes-for-missed.md) | A time that the record had failed to keep passed for another team's |
| A94 | The record had a bit for each sortie and mote, and was written whole at each visit |
| [A82](bugs/a82-cut-archive-hides-flights.md) | A flight that damage had taken was given a time, which was a guess |

## What a name is
A merge already told a backup from a copy that flew apart by the *saves*: each sortie draws a random id of 64 bits, and counts how often it has saved the record.
So a visit is named for the save before it, and the archive knows a name if it has that save. That needs no new table, and the merge already pools the saves.

These were weighed, and only the last was built.

| name | why not |
| --- | --- |
| the sortie's id alone | A copy from the middle of a roll call would know the rest of it |
| the id, and a count of visits | A file that is copied without SQLite's log after a kill lacks the last counts, and says `OLD ARCHIVE` of a harmless flight (A83) |
| the same, with a flag in the record for a sortie that gives no orders | Such a sortie is not always harmless. It may overwrite a mote's word of a third team's roll call, which a copy from before that visit then never hears |
| the id, and a count of orders | A mote that answered the roll call and was not briefed would have the old count, and it is often the only witness |
| the id, and a count of saves | A flight that may call the roll names each visit for its own save. A routine flight names them for its last *news*, which is moved out of the log at once. A missed visit is news |

The name also has the epoch of the record's last recovery. A recovery allows for all that the lost archive did, so a name with a lower epoch is harmless. That had been decided by comparing two drones' clocks.
A mote repeats a missed name until it is told the time, so the record keeps the last one that each mote reported.

Gone are `sent_to`, `last_sent`, `unsent_s`, `before_recovery_s`, `upheld_before_s`, `may_have_sent`, `allowed_for_s`, `came_after_upholding` and the five excuses of `_is_of_another_flight`.

## Visits of earlier releases
They have no names. Reading an old record makes one table of the last times that it sent each mote, which never grows again. An unnamed visit is the record's own only if it has one of those times.
Any other is doubted like a missed flight. If it lies within one of the record's own sorties it may be a lost reply, so `fly` then does not say that the archive is old.

To doubt every unnamed visit would also catch two teams of 0.5.0 in the very same second. It was not done: every survey with a dead mote would have had to retire it and list all its motes before its next change of key.

## What a visit writes
Deleting the bits was not enough. The saves and the sorties' times also grow with each flight, and the whole record was still written twice at each visit.

- To save once a minute would have left a kill with up to a minute of settings unrecorded, which other rules need.
- A table of sorties would have had to be damaged, healed and merged together with the record. The saves are in the record's text just so that damage takes both or neither.
- So a save appends a JSON merge patch to the same two tables, and closing the archive makes one row of them.

To compact only when the patches outweigh the record would spare a small survey that one write a flight. But a file that is cut short could then keep a sound record without its last flights, so every landed archive has one row, as before.

`python benchmarks/long_survey.py FOLDER --days 3650 --thin 1000 saving` measures the saves for 3,000 motes and two flights a day. Its made-up record had lacked both the bits and the saves. These are of one run each, on a busy machine.

| | after a day | after ten years |
| --- | --: | --: |
| bytes that a visit's save writes | 25,049 | 25,173 |
| its processor time | 3 ms | 16 ms |
| bytes that the landing writes, once | 460,122 | 2,255,331 |

A visit's bytes are six pages of SQLite's log. The processor time still grows, since each save encodes the whole state to find what has changed.

## When the missed flight was
A name shows that a flight was missed, and not when. The time still decides which of the archive's own flights are doubted, so it is taken from the mote and corrected by how far the mote's clock is out.
I took that rule to be sound, and a new test showed that it was not. It corrected the time only once the drone's own clock was trusted. So if the first mote on the route told of a roll call by a fast clock, an earlier flight kept a false `complete`. It now corrects it always, and never to before the archive's own last visit.

To doubt every flight since that last visit would need no clock at all. But where each flight meets only a quorum, restoring a backup would then withdraw weeks of true verdicts. That was not built at first, and [now is](bugs/a105-a-visit-hides-a-roll-call.md), since a later visit can hide the roll call.

## An archive that has lost its last flights
Nothing dates such a flight, so the merge now voids every cover as a recovery does. That costs true verdicts where no roll was called, and `unconfirmed` is false in neither history.
The doubt is named for the damaged file's head. So a whole copy of that file ends it in any later merge, which had worked only if that copy came first.

## Tests
`tests/drone/test_named_visits.py` draws a roll call, a copy from before it or from its middle, with or without the log, a third team, and clocks that show the time of an earlier visit.
A drone that believes every name fails it with a false `complete`. The model has no archives, and its rule for a verdict is unchanged.

## What is left
A team that meets no mote which the other visited after the copy sees nothing. A copy from mid-flight could doubt its own unfinished roll call, but a killed flight leaves the same file, and a roll call that is cut short must cost nothing.
A name takes 10 to 18 bytes in one request and two replies of each visit.
