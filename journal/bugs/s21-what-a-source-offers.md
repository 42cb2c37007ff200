# S21: a source never offered some of its readings

**Who found it.** Independent tests of the round, of long lives and of plain use, and a recorded history, all on real daemons. K2 and K25 look like the same faults, but their histories were not traced.

**How it showed.** Readings died with their source, though pages had room.

| history | cause |
| --- | --- |
| New readings waited for days behind a logger's file | The source looked only at its *first* 960 readings |
| One source with most of k fell ever further behind | A piece had at most 128 receipts, and a round that could not seal was never hurried |
| After a fog, old readings were never spread | One position marked what had been spread. While an old reading was left out, all later ones went again, and outranked it by being fresh |
| Eleven motes joined thirteen, and got nothing | Only growth by a whole quorum, or by half, sent a reading again |

**The fix.** There is one order, which the source, the relays and the leader all keep (`Stakes._ranked`). Fresh readings go first. While nothing can seal, those that no other mote has come next, newest first, and repeats last.

- Of too many readings the source keeps both ends, and tells the leader their true number. So an upload counts as overload, under which the newest go first.
- A source may offer a whole page. The leader shortens a page whose busiest source's piece would not fit a message.
- A source notes exactly which runs of readings a round has stored. A run that none has is a span with an empty company.
- Each span keeps how many strangers a quorum may have and still decode it, which follows from its page's blind bound. It goes again when more than that have joined. Motes that are off the roster count too. That number shares a field of the register with the company's size, so an older register reads as sparing none.
- A round that cannot seal is hurried when it leaves much behind.

**The tests.** `tests/mote/test_offers.py`, and the seasons of `tests/mote/test_schedules.py`. `frostline check` now has a rule for promise 3's 99%. On 0.4.0's motes it finds 1,758 of 2,892, 48 of 61 and 0 of 10 at home in the last three histories, where now all are.

**Wrong guesses.** Rests after a try in vain were to stop growing at four rounds. But a mote that is present and cannot store looks like a newcomer in every empty round, and would then cost a copy of everything every five rounds. So only the first two rests keep within three hours.
Rests of 2, 4, 4, 8 and so on sent one reading eight times among neighbours that take turns, where the test allows five. They are 2, 4, 16 and 64.

**What it costs.** More copies while nothing seals, from the spare room only. A source that has offered a full page may offer only 128 more until that page is decided or given up.

**What is left** is M21: [holders that never stay for two rounds, or a flash with nothing to spare](../spreading-again.md#what-no-mend-can-reach). Beyond 49 motes a replacement that keeps their number is seen only in a sample of the ids, and with stripes not at all.
Nor can pages repeat any backlog within three hours. Of 36 drawn histories of cuts, crashes and fog, 35 brought home all that was owed. In the other, three motes joined after twelve hours, every hurried page was full from then on, and 263 of 346 came home. That one is a test that is expected to fail.

An independent test of this mend found that neighbours that take turns passed for one company. [That page](m21-neighbours-take-turns.md) has the later mends of the sample and of that history too.
