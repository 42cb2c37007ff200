# A mistyped `--out` began a second archive

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** The new archive had the deployment's roster and no list of the retired. It called an hour `complete` that lacked a sealed reading, or gave a retired mote a new key.

**Cause.** Any `--out` but the folder of the last flight was taken unexamined.

**Mend.** Over real motes, a folder without an archive is refused once the survey has one. The refusal names that one.

**Test.** `test_a_mistyped_folder_does_not_begin_a_second_archive`, in `tests/device/test_one_archive.py`.

**Cost.** None.
