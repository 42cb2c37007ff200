# T58: a long table was stored upside down, and excluded ground got motes

**Found by** an independent test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| Depths of 0, -0.5 and -1, given as 0, 0.5 and 1, put the surface at 1 m | "In turn" meant by sorted number | Where the depths fall, the order counts in which the given ones are in proportion to them. If neither or both are, the file is refused |
| A patch wholly within an `exclude` polygon got motes | It passed for an island | Such a polygon is taken from all ground |
| In a file of GLIMS's, that polygon was glacier | Only `line_type` was read | A polygon that has none goes by its fields |

Going by the file's order alone would have turned over the tables of those who had followed the old rule.

**Cost.** A long table of falling elevations has to be rewritten as depths.

**Tests.** `tests/inputs/test_what_a_file_says.py` and `tests/geo/test_holes.py`.
