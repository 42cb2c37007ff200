# Motes that were switched on beside full tables formed a mesh of their own

**Who found it.** An independent test of the core, with real daemons on emulated co-processors.

**How it showed.** 26 motes ran in reach of each other, and ten more were switched on. With no fault, the ten had rounds of their own, and their readings were still pending after 13 hours. Beside 20 they sealed within an hour.

**The cause.** Each of the first had 24 good neighbours, which is all that it keeps, and so ignored a newcomer's beacons. Only a call forced its way in, and a newcomer cannot call a mote whose clock it has never heard. The newcomers had each other, so none felt alone.

**The fix.** A beacon that searches takes the place of the longest silent neighbour, as a call does. With 26 and 10 daemons, and with 28 and 8, all then sealed within an hour.

**The tests.** `test_motes_that_are_switched_on_beside_tables_full_of_the_living_join_the_mesh` in `tests/mote/test_poor_links.py`, and `test_only_searches_take_a_good_links_place_…` in `tests/mote/csl/test_parts.py`.

**What it cost.** A mote with a full table gives up one good neighbour for a search, and answers with a series of beacons as any other does.
