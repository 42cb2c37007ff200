# A12: a batch that had decoded was `undecodable`, `pending`, or never readings

**Found by** an independent test of the drone, on real daemons.

**How it showed.** After a flight that met one or two motes, hours were `undecodable` though every batch had verified, and sealed readings were `pending`. If that flight was killed, its codewords never became readings.

**Cause.** A batch stays partial until three motes agree, and every partial batch was filed as missing. Its readings were taken only at a landing, always as pending, and only if a mote had listed it to that flight.

**Mend.** A batch that most of its holders uphold is not missing. Its readings are saved with the codeword that completes them, and as sealed if two motes say so. A landing also decodes what earlier flights left.

**Test.** `test_a_batch_that_few_motes_gave_is_neither_undecodable_nor_pending` and the two after it, in `tests/device/test_flight_mishaps.py`.

**Cost.** A little decoding is done twice.
