# A40: what a wrong drone's clock had dated was not taken back

**Found by** an independent test of the drone, on real daemons, in five histories. K15 was one of them. A second test found A53, in which one mote's clock passed for a slow drone's.

**How it showed.** Hours stayed falsely `complete`, the deadline was late, and lost readings lay outside every named stretch. It took a fast clock whose date had passed, a slow one, an unconfirmed one in a flight that was killed, the other team's, or a wrong one just after an upgrade.

**Cause.** A date was a fact, written into five tables. One rule took it back: a flight undated those that were dated after itself. What the motes showed of a clock was boiled down at once to spans of time, which moved covers and nothing else, and which a merge could not combine.

**Mend.** The record keeps observations, and the dates are worked out on reading.

- `drone/clock_history.py` keeps which sorties rest on an operator's word, and each *dispute*: a sortie found most of the motes that one clock had set out by one amount. Each mote tells when it was last set, so a team can dispute a flight that its archive lacks, and a merge only pools. A clock's error is that of its witness plus the amount. So a right flight that a wrong one disputed has its date again once that one is found out.
- `drone/archive/dates.py` is the one place that says which flights, reports and visits have dates. A time counts only inside a sortie that was trusted. The record has always noted those before it told a mote the time, so this puts the killed flights of 0.4.0 right too.
- A flight that is dated after a later one keeps its cover, and has it back if that later clock proves wrong.
- Motes that a wrong clock has set cannot uphold that clock a second time.
- The spans of 0.4.0 become disputes when its record is read, with the motes' jumps as their witnesses.

**What stays open to doubt.** Motes that all lag may have had a slow drone, or a power cut after which their clocks resumed. The flight loses its date only if two of them have not restarted, or if they lag by just what that flight overruled. Otherwise its covers are moved by the lag, as before. Motes that all lead always undate it, since a fast clock makes verdicts false.
Two teams' archives that 0.4.0 had already merged have no dispute, and are not put right.

**Wrong guesses.**
- A provisional flight was first to be written as undated, and its reports with no time. That is one more copy to take back, and mends no old archive.
- Of two clocks that dispute each other, the one with the later date was to win. Drawn histories showed that this is the fast one. A search through the disputes then went round a ring of three, and cleared a wrong clock. They are now kept in the order in which they came, and read once from the last.

An independent test of the first mend found six holes in it:
- One mote, visited alone after its system clock was put right, undated a whole survey. Such a visit now shows nothing, and a dispute falls once a later sortie agrees with the motes of both clocks.
- The same mote did so on opening an archive of 0.4.0. A clock that overruled one mote now has no heirs there.
- Motes that another team had set counted as agreeing of their own accord. That clock is now unproved until a merge tells whose it was.
- Two new motes proved a clock that six others contradicted. That rule had been meant for ties.
- A dispute named only a time, which a later flight could cover too. It now names the sortie.
- The loss of the record gave a wrong clock its dates back. A landing now marks those rows as well.

A second test found four more. One mote that was put right by hand cleared a wrong clock, which now takes more motes than disputed it. One mote beside a blank one still undated a survey. A sortie that was later outvoted had displaced flights, which now waits until its clock is sure.
And a slow clock that showed an earlier flight's time proved itself, since a mote names its last setting only by its time. Where two sorties have had that time, the record now notes which set the mote.

**Tests.** `tests/device/test_wrong_clocks.py`, with real archives of 0.4.0, and the drawn histories of `tests/device/test_drawn_flights.py`.

**Cost.** A slow clock now loses its own verdicts, which later flights give again as far as the motes reach back. If a survey's clocks rest on one `--trust-clock`, and most motes later jump ahead by one amount, all flights since lose their dates.
After a wrong clock, an unconfirmed flight asks each mote one question earlier, in an exchange of its own, until it is trusted.

With the mends of A45 and A46, on `benchmarks/long_survey.py --thin 20`, a year of 3,000 motes, on a busy machine:

| seconds | 0.4.0 | now | runs of each |
| --- | --: | --: | --: |
| `health` | 0.60 to 0.78 | 0.65 to 0.85 | 3 |
| `fly` | 3.7 to 4.1 | 3.9 to 4.3 | 3 |
| `export` | 8.7 | 11.7 | 1 |
| `health`, on an archive of 0.4.0 before its next flight | 0.9 | 8.2 | 1 |
