# Telling false ground from true

**The problem.** Four cells of zeros in an elevation model, with no nodata tag, gave a plan that passed and a waypoint 855 m below the take-off.
The only check was that a height lay between −500 and 9,000 m. So a hillshade, a map of slopes, a pit and a spike were all flown by.
A spike under the take-off is as bad as a pit on the route, since every altitude is counted from there.

## Options
| option | why not, or what it gave |
| --- | --- |
| take every 0 for a void | refuses every coast |
| refuse any step above some slope | real cliffs are sheer, and a pit of 40 m in cells of 30 m is not |
| never descend into a narrow hollow | mends small pits alone, and by a guess |
| ask for the take-off's true altitude | would catch feet and wrong offsets, but breaks every command that users wrote. The plan prints the model's instead |
| **judge the walls, and the values as a whole** | chosen (`geo/false_ground.py`) |

**Walls.** A step counts only by how far it is from the median of the five in line with it. An even slope or a horn then has no wall, however steep.
Ground that is cut off by walls, and lies below all its neighbours, is a pit. If it is small and above them all, it is a spike. A cell on a cliff's face has a wall up and a wall down, and is left alone.

**Zeros** are the sea where land runs down to them. Under a sheer cliff the sea cannot be told from a void at the model's edge, so it has no height.

**Values from 0 to 360** may be a hillshade, slopes, aspects or lowland. What is derived from heights is rougher than they are.
The table has the mean difference between cells four apart, over that between neighbours, on the measured model that matplotlib ships (Jacksboro fault, 344 by 403 cells).

| raster | ratio |
| --- | --: |
| the heights | 3.2 |
| the same, flooded to 450 m | 3.3 |
| hillshade | 2.4 |
| aspect | 2.2 |
| slope | 1.7 |
| slope of the flooded one | 1.9 |

The limit is 2.8. On smooth, made-up ground all of these are smooth too, so a low raster must also have a sea, or be gentle and reach above 90.

## What failed
- The first rule took an enclosed patch of zeros for a void if all its banks were over 10 m. That condemned 12 cells in ravines of the flooded model. At 25 m it condemns none.
- A site 60 m from a sea cliff was refused, because the shortest lanes strayed over the water. The sweep now takes the shortest of its 24 paths that has known ground.

## Left open
The first was [mended later](bugs/t39-terrain-without-a-unit.md), by asking.

- Low ground in feet with no unit is a sound model of higher ground. In the Alps that is any site under 1,490 m, and in Alaska under 2,130 m.
- A wrong offset, a pit with gentle sides, and a void that was filled with plausible heights look like terrain.
- A plain under 90 m with no sea in the file is refused until the file names its unit. That is the price of refusing a map of slopes.
- One measured model was tried, and it has no glacier.
