"""`csl-mesh`: the link layer `csl` with one time for the whole mesh (journal/keeping-time.md).

It gains a time that all motes share, and no energy: its sync beacons cost the busiest motes 38% more on the
board. So it is not the default. Use it to compare, or to try a design that needs a common time.
"""
