# Two layouts had the number 4

**Who found it.** Independent tests of upgrades, of the drone and of the store, each by itself.

**How it showed.** Programs of commit 674ba182 and later ones took each other for their own kind. The older drone brought nothing home from newer motes, and called a healthy one a twin.
One upgraded mote among older ones misread their summaries, which drove every round's serial to its maximum, and no mote refilled again.

**The cause.** Four messages and the archive's record gained fields, and the number stayed, since no release had it. The test that guards the layouts was given their new checksum instead.

**The fix.** The format is 5, for frames, visits, flash and the archive, and the purposes of the mesh's MACs name it. Motes of 4 and 5 ignore each other, and the drone names them.

**The tests.** In `tests/formats/test_versions.py`: `test_a_frame_of_a_former_format_is_not_authentic`, and the cases for 4 of `test_motes_whose_reports_have_a_former_layout_…` and `test_a_former_archive_…`.

**What it cost.** Going on from 674ba182 is [an upgrade](../../docs/formats.md#versions) like any other.

**Since 0.3.0.** The archive's case is in `test_the_formats_between_the_releases_have_the_same_tables`, in `tests/drone/test_earlier_archives.py`.
