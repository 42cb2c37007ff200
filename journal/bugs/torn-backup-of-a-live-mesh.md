# A live mesh from a torn backup ran time backwards

**Found by** an independent test of backups.

**How it showed.** With a new log and an old checkpoint, `up` went on from the checkpoint's hour. It did again to the flashes every fault since then, and with a checkpoint from before the first boot it deployed all motes afresh.

**Cause.** The checkpoint alone said how far the motes had got.

**Fix.** A checkpoint that the log has passed is brought up to it. Every hour's end is logged, so the motes boot at the end of the log's last hour, and the meter is rebuilt from the log.

**Tests.** `test_a_checkpoint_that_is_older_than_the_log_turns_nothing_back`.

**Cost.** Such a mesh is down for up to a survey hour. A log that is older than the flashes cannot be told from a sound one.
