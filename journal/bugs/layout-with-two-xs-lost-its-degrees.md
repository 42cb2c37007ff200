# A layout with both `X,Y` and `x,y` lost its degrees

**Found by** an independent test of the clients, as a lead.

**How it showed.** A CSV as ogr2ogr writes it was read as metres alone, without a word.

**Cause.** Headings are read in lower case, and the later of two alike won.

**Fix.** A table of metres with a heading twice is refused. Its degrees are read once they are called `longitude,latitude`.

**Tests.** `test_degrees_called_x_and_y_are_not_dropped_for_the_metres_beside_them`, in `tests/geo/test_gis_inputs.py`.
