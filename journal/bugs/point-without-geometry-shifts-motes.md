# A feature with no point shifted every later mote

**Found by** an independent test of the clients.

**How it showed.** In a layer with ids 0 to 6, id 2 had no geometry. Mote 3's profiles were exported as HEF-4's, 770 m away.

**Cause.** The feature was dropped without a word, and motes are numbered by the rows that are left.

**Fix.** A new survey's layout is refused if a feature of its layer has no shape, an empty one, or points inside a collection. A later one goes by id or name, so there such a feature shifts nothing.

**Test.** `test_a_feature_without_a_point_is_refused_and_shifts_no_mote` in `tests/geo/test_gis_inputs.py`.

**Cost.** Such a feature must be given its point or taken out, as in a CSV.
