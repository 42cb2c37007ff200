# M12: a backlog or an upload took the room of the usual readings, two days later

**Who found it.** An independent test of the mote's core, on daemons.

**How it showed.** Forty hours after an outage had healed, or two days after a week of a logger's rows was given to each mote, every flash was full of protected rounds. Most readings were then refused, for many hours.

**Cause.** A root reckoned what the usual rate would need, but gave every round an hour's share whatever it found, and always invited some backlog. With a backlog, rounds come every 25 minutes.
It also left no room for pending readings.

**Mend.** The reckoning now says how much is spare (`mote/round/flash_room.py`), and no more backlog is invited than that, unless it is a single batch. It allows for the sources' pending readings, and for what an upload takes before it has become a backlog.
A source refuses an upload once that has three quarters of its room for pending readings.

In the simulator, 200 motes at k = 400 with a window of 60 hours were split in two for 36 hours, with their flashes full. All the backlog sealed, and `frostline check` was clean.

An independent test of this mend found two faults in it. It first reckoned each round's end by the tally, so quiet hours gave no room back, and a backlog expired beside an empty flash. It now plans by the clock, which erases nothing.
And a wiped root left its copies out, and so invited what the others could not hold. They now count, though it still finds too much room until it has refilled.

**Cost.** What does not fit waits, and may expire unsealed, where it used to seal in place of later readings. A mote takes a quarter fewer rows of an upload at once. No format has changed.

**Test.** `tests/mote/test_room.py`: `test_an_upload_…`, `test_a_backlog_…` and `test_a_root_that_has_the_window_only_as_copies_…`.
