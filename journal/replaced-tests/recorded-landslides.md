# Rules of the recorded history that changed for held readings and the office

No limit, timing, workload or seed of a test was changed. `make history` draws other readings from a seed than before, since each offer now also draws whether it is urgent.

| rule | change | reason |
| --- | --- | --- |
| C6, only a fetched pending reading is erased | It may also be held | Promise 3 now says so. H1 and H2 check that a held reading really is held |
| C47, a fetched reading is in an archive | It no longer judges a reading that is only marked `erased` | Such a reading may now be held, and not fetched |
| C14, a backlog seals | It leaves out an erased reading whose source has since lost flash | The daemon's `fates.txt` outlasts a rollback, so the sensor now hears `pending` for a reading that the mote never knew. It used to hear `unknown`, which this rule never judged |
| C16, a mote is current again | It excuses a mote if more readings were offered than its flash holds, and no visit from before the window came after the oldest of them | The contract lets a mote be `behind` until visits show that the rounds which it erased have left the window. No earlier history filled every flash |
| D34, consecutive readings leave no silence | With gateways, it judges only readings from before the mote's last visit | docs/gateway.md says that the office's readings are accounted for only by a flight |
| D24 and D32, a flight that met all motes | A mote that a landslide buried still counts as one that was not met | Nobody retires those. Motes that are replaced are retired, and are left out as before |
