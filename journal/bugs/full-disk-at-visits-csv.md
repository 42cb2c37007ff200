# A disk that filled at `visits.csv` hid a flight's report, and grounded later ones

**Found by** trying a suspicion from the list.

**How it showed.** The flight had landed and saved everything, but ended with an error in place of its verdicts and warnings. A torn first line then made `fly` refuse the file as not its own, and a torn row ran into the next flight's.

**Cause.** The append was neither undone nor caught, and an empty file got no header.

**Mend.** The file is cut back to what it was, the failure is a warning, and an empty file gets its header.

**Test.** `test_a_disk_that_fills_at_the_list_of_visits_spoils_no_flight`, in `tests/device/test_flight_mishaps.py`.

**Cost.** None. `visits.csv` lacks that flight.
