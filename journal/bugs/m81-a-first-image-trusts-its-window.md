# M81: motes with their first flash image again erased pages that were still owed

**Found by** an independent test of longer windows on real daemons, just after M67 was mended. It is open.

**How it showed.** The window of six motes grew from 2 hours to 15. Their flashes were then erased, and given the images that `provision` had made. One logger ran at 2.4 k.
The flight that kept the deadline met every mote, and 1,512 sealed readings were nowhere. With backups from just after the first start, all came home.

**Cause.** A mote guards against a lost window only after a restart, and takes a boot from its first image for the survey's beginning. But on a real device that image is a file, which can always be put back.

**Test.** `test_motes_with_their_first_images_again_erase_nothing_that_is_owed` in `tests/known/test_lost_longer_window.py`.
