# A5: an added mote's readings were in no table

**Found by** independent tests of the drone and of the clients.

**How it showed.** The drone had the survey's file from before `provision --add`. It decoded the added mote's readings from the others' codewords, and `readings.csv` had them. The borehole
files, `motes.geojson` and `load` lacked them, with every hour `complete`, and `watch` failed.

**Cause.** Those go by the archive's table of motes, which had rows only for the ids of the file.

**Fix.** `Archive.motes` lists every id up to the last that has a reading. Since that is done on reading, archives that were written before are mended too, and the next flight calls those motes.

**Test.** `test_readings_of_a_mote_that_no_flight_was_told_of_are_in_every_table`, in `tests/exports/test_round_trip.py`.

**Cost.** Listing the motes counts the readings. No format changed.
