# An outline's holes, and outlines that are very large

**Holes.** GLIMS gives a nunatak as a polygon of its own, with `line_type` `intrnl_rock`. The reader dropped all fields and united all polygons, so motes were planned on rock.

| option | |
| --- | --- |
| any polygon within another is a hole | wrong for GLIMS's debris, which is ice, and for a plot drawn inside a site |
| **a hole is what the file calls one** | chosen. An unnamed polygon within another stays ground, as before |

GLIMS also gives every outline that was ever drawn of a glacier, and their union is its greatest extent. Taking the latest for each id fails when a glacier has split and its parts have new ids.
So overlapping outlines of two dates are refused, with the command that keeps one.

Saving a sample with one broken coordinate showed another fault: GDAL passed that polygon over, and the rock alone became the site.

**Size.** An outline of a million corners, a site of 20 km and 900,000 motes each ran on with nothing printed.
Rings are now simplified before any work on polygons. Three outlines of a million corners, from smooth to 50 m of noise, each load in 5 to 6 s.
A site of over 30,000 motes is refused from its area alone, since none larger has been simulated.
