# A3: readers took another archive than `fly`

**Who found it.** Independent tests of the clients, of the operator's tools and of the live mesh, each on its own.

**How it showed.** `export`, `health`, `watch` and `load` gave an empty archive, one that had been left behind, or another survey's. They exited 0,
named no gap, and called hours `complete` that lacked sealed readings. With the drone's card out, `watch` gave 0 for gaps and for motes to replace, so alerts resolved.
`fly --flight 0` over a live mesh made a second archive, which the readers then preferred.

**The cause.** There were two searches. That of `fly` asked whether an archive had flights, was of this survey, and was the only one.
That of the readers took the first file that existed, and took no file to mean no flight.

**The fix.** `drone/whereabouts.py` has the one search. The same mistake was in `fly` too: with the card out it went on with a copy that had been left behind,
and with `--out` at the card's empty place it began a second archive. So `archives.txt` now has the latest folder last, and that one must be in reach.
`watch` also needs an archive that it was given or has once seen of a real survey. An old flight of a live mesh needs `--out`.
A test of this fix found that it grounded one of two surveys whose files shared a folder, so each line of the note now marks its survey. Older lines count for any.

**The tests.** `tests/device/test_one_archive.py`, from `test_readers_pass_over_the_archive_of_a_flight_that_heard_nobody` on,
and `tests/live/test_flying.py::test_an_old_flight_makes_no_second_archive_and_a_card_that_is_out_is_told`.

**What it cost.** A reader that is given the survey's folder now reads the survey's file; someone who may not read that names the archive itself.
After a trial with `--out` whose folder is then deleted, the next flight must be given the real folder once. `watch` opens the archive at each request to see that it is still the one.
