# A GeoJSON's feature ids outweighed its names

**Found by** an independent test of [an earlier fix](layouts-lost-their-numbers.md).

**How it showed.** A team's layer with the right names was sorted and given to `export --places`. It was refused, and with `--trust-layout` a borehole came out under another's name, 671 m off. One MultiPoint with an id was refused as a layout.

**Cause.** That fix took the numbers that a GIS gives its features for the motes' ids, whatever else the points had.

**Fix.** Such a number counts only for a single point with no name, in a layer with no `id` field.

**Cost.** Nameless features numbered 0, 1, 2 and on in order are still refused by `--places`, on purpose: a GIS may number any order so. An `id` field is the way on.

**Tests.** `test_a_features_id_does_not_outweigh_its_name` and the one after it, in `tests/geo/test_gis_inputs.py`.
