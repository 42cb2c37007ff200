# `watch` counted on motes whose flash could not be read

**Found by** an independent test of the clients.

**How it showed.** With 5 of 12 motes unreadable and a quorum of 4, the page said that 8 could be lost. After the other 7 were, a sealed reading did not come home.

**Cause.** Only faults that change the flash made a mote unsound.

**Fix.** While the fault lasts such a mote is not sound, in the page's margin and in the fates that `report` shares.

**Tests.** `test_motes_that_cannot_read_their_flash_are_no_margin_while_that_lasts`.
