# Exports and pages gave an undated flight a date

**Found by** an independent test of the clients, on real daemons.

**How it showed.** After `CLOCK IN DOUBT`, `motes.geojson`, `load()` and `watch` gave it the time of the flight before. `clock_error_s` blamed the motes for the drone's error, and `hours.csv` lacked the hours of the readings that it had brought.

**Cause.** Such a flight is filed just after the one before, and only the health reports knew that this is no date.

**Mend.** A mote's row knows it too, and the times and the clock's error are left out. `watch` says that the flight has no date. The hours go on as far as there are readings, up to the median of the motes' own clocks, as `unconfirmed`.

**Test.** `test_no_export_or_page_dates_an_undated_flight`, in `tests/device/test_flight_mishaps.py`.

**Cost.** If most motes' clocks are ahead, hours that have yet to begin may be listed as `unconfirmed` until a dated flight.
