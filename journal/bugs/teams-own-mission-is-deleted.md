# A flight deleted a team's own mission

**Who found it.** A second independent test of the daemon's mends.

**How it showed.** A real mission and a list of places, saved as `next.waypoints` and `next.csv`, were gone after the next flight.

**The cause.** A flight [knew its files by their first line](later-flight-deletes-next-csv.md), which every such file has.

**The fix.** A flight notes their digests in `.next-digests`, and does not take off over a file with another.

**The test.** `tests/device/test_one_archive.py::test_a_teams_own_route_is_kept_though_it_looks_like_a_flights`.

**What it cost.** One more file in the drone's folder. A route that an earlier version left, or a flight that was killed as it wrote it, must be moved by hand.
