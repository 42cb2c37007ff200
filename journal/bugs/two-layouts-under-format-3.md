# Two layouts had the number 3, and a flight between them marked the only archive old

**Found by** an independent test of the drone, with motes of commit 72743365.

**How it showed.** `OLD ARCHIVE` and `TWINS` over sound motes. The first stayed after they were upgraded.

**Cause.** `KeyReport` and `FreshnessReport` had gained fields before their trailing bytes, and the format had stayed 3. So bytes of a digest were read as numbers.

**Mend.** The format is 4, in visits, in the MACs between motes, on flash and in the settings. Nothing reads an older flash or file by its number, so those open as before. The archive keeps its own number, 3. [The page of formats](../../docs/formats.md#versions) and the changelog now say the same of each number.

**Tests.** `test_motes_whose_reports_have_a_former_layout_are_named_and_not_read`, and `test_a_layout_does_not_change_under_one_number`, which fails at the next change of fields. Both are in `tests/formats/test_versions.py`.

**Cost.** Motes of formats 3 and 4 ignore each other, and a program of format 3 refuses a flash that one of format 4 has added a block to.
