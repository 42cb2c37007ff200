# A plan to buy hardware from

## The problem
The plan was tried as a survey team would use it.
- A GeoJSON that GDAL wrote held "no polygon", and a GeoPackage was "not UTF-8". Degrees were taken for metres, so 150 motes within 2 cm passed.
- It gave the radio whatever range made ten neighbours, so any number of motes covered any outline.
- It passed 60 motes at k = 5. After the promised loss 36 are left, and a seal takes 40 holders.

## Reading a GIS's files
GDAL and PROJ read them, through pyogrio and pyproj. They take 140 MB, so they are an extra that a mote's device leaves out.
Every shape goes to WGS 84, is rounded to 0.1 mm, and only then becomes the site's flat metres. A file's own metres are not kept, since UTM's north is not true north and each system would give another grid.

Each of three real outlines was converted by `ogr2ogr` 3.6.2 to GeoJSON, GeoPackage and shapefile, in degrees and in UTM, and planned with `--hours 3`.

| glacier | range, m | k | motes needed | pull | roll call | of 32 landslides, stop sealing |
| --- | --: | --: | --: | --- | --- | --: |
| Kesselwandferner | 300 | 30 | 121 | 4.4 km, 8 min | 13.7 km, 23 min | 3 |
| Hintereisferner | 400 | 50 | 137 | 13.2 km, 23 min | 26.4 km, 44 min | 10 |
| Baltoro | 2,500 | 80 | 543 | 59.5 km, 100 min | 382 km, 637 min | 12 |

All 18 plans equalled their original's in every mote's degrees, every byte of the missions and every simulated figure. Only the shapefiles' share of ground in range differed, by 2 × 10⁻¹⁵ at most.
`ogrinfo` opened each GeoPackage and GPX file without a warning, and `pymavlink` loaded each mission. The ranges were chosen to keep the runs short, and are no real radio's.

## A grid, not a scatter
A team places its motes, so the plan need not scatter them. The grid has none cut off at these numbers. A scatter had this many cut off:

| site and range | grid's motes | scattered, as many | 1.5 times | twice |
| --- | --: | --: | --: | --: |
| Kesselwandferner, 100 m | 1,081 | 7 | 0 | 0 |
| Hintereisferner, 100 m | 2,191 | 16 | 0 | 1 |
| Baltoro, 1,000 m | 1,509 | 1,030 | 188 | 229 |

The cost is that a plan of an outline no longer has the layout of that outline's scenario. The plan writes its own scenario instead.

## The 40% loss
Counting survivors catches the 60 motes, but not a landslide that cuts a tongue in two. Simulating many landslides takes too long.
So 32 are judged by the arithmetic of a seal on the largest joined part, and the worst is simulated. The simulator's verdict was the plan's, until [that proved too kind](planning.md#one-verdict-and-what-would-pass).

| site, range and k | settings | survivors cut off | arithmetic | sealed within 3 hours |
| --- | --- | --: | --- | --: |
| Kesselwandferner, 450 m, 5 | 60 motes | 11 | stops | 0% |
| Kesselwandferner, 250 m, 40 | | 40 | stops | 0% |
| the same | `--quorum 65 --holders 32`, as it advised | 40 | seals | 100% |
| the long tongue, 200 m, 80 | | 105 | stops | 0% |
| the same | `--quorum 155`, as it advised | 105 | seals | 100% |
| the long tongue, 200 m, 160 | | 105 | seals | 100% |
| Hintereisferner, 400 m, 50 | | 47 | stops | 8% |

**A wrong guess** was that the motes needed should be raised until every landslide passes. These are the landslides of 32 that would stop sealing, at multiples of the motes needed:

| site, range and k | 1 | 1.1 | 1.25 | 1.5 | 2 | 3 |
| --- | --: | --: | --: | --: | --: | --: |
| Kesselwandferner, 200 m, 80 | 1 | 0 | 0 | 1 | 0 | 0 |
| Hintereisferner, 200 m, 150 | 3 | 5 | 4 | 1 | 7 | 9 |
| Baltoro, 1,500 m, 200 | 14 | 15 | 16 | 14 | 16 | 13 |

A quarter of the motes covers the same ground however dense they are, so a search would only find a lucky draw. The plan fails such a site and says why.
At the motes that they need, all three real glaciers fail at nearly every setting that was tried. `--landslide` is for a team that knows which slopes can slide.

Another wrong guess was to round the survivors down. Six motes then kept three, which is no majority, so their roll call fell short though the arithmetic passed them.

## Routes
The testbed's lawnmower crosses the whole bounding box. The plan's sweep tries a dozen headings and ends each lane at its last mote. A roll call's round trip:

| site and range | lawnmower, km | sweep, km |
| --- | --: | --: |
| Kesselwandferner, 100 m | 63 | 34 |
| Hintereisferner, 100 m | 149 | 72 |
| Baltoro, 1,000 m | 1,535 | 691 |

Over a simulated Kesselwandferner of 173 motes, `pull` and `next` each left all six hours complete, and `roll-call` heard every mote.
Lanes are straight, so on Baltoro they cross ridges, and the whole is far beyond one battery. Neither is solved here.
