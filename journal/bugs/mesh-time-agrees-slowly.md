# The rival `csl-mesh` was slow to agree on one time

**Who found it.** Its own fault test, once the frames of format 3 had reshuffled its run.

**How it showed.** After three hours the earliest and the latest mesh time were 30.002 ms apart, where 30 are allowed. At c4ef9a75 they were 27 apart.

**Cause.** Not the clocks that jump in that test: with no fault it was 28. The times drift apart across the basin while the rates have yet to agree, and each mote made up too little of its distance in a period to close that within hours.

**Mend.** It makes up 0.6 of the distance, and not 0.4 (`rivals/mesh_time/steering.py`). On seeds 1 to 5 the spread fell from 30, 7, 25, 10 and 54 ms to 21, 6, 14, 6 and 36. The test is unchanged.

Later mends of the round changed its traffic, and one case ended 30.1 ms apart. It now makes up 0.8. The test's six cases fell from 17 to 30 ms, to 11 to 24. To follow the farthest neighbour in every period gave 17 to 22, but takes more listening.

**Cost.** Not measured. [That rival's figures](../keeping-time.md) are of the old gain. The default link layer does not use this code.

**Test.** `rivals/tests/test_mesh_time.py::test_the_mesh_seals_and_ends_with_one_time[jump-cc2420]`.
