# A48: looking into a backup changed the survey's archive

**Found by** an independent test of the operator's tools.

**How it showed.** After `archive merge SURVEY card/backup.sqlite --out look`, `export SURVEY` gave the backup's readings, and exited with 0.

**Cause.** The note of the survey's archive was changed if an input lay in the same *folder* as that archive. It was also changed if that folder was gone, as it is while the card is out.

**Mend.** The note changes only if the archive's own file was among the inputs, or is the one written. Otherwise the merge says which stays the survey's.

**Test.** `test_to_look_into_a_backup_leaves_the_surveys_archive`, in `tests/drone/test_two_teams.py`.

**Cost.** A lost archive that is restored into another folder becomes the survey's only at the next `fly --out`.
