# A5: a flight never asked the motes that its survey's file lacked

**Found by** an independent test of suspicions about backups.

**How it showed.** The survey's folder was restored with its archive. The one mote in reach that knew the archive to be old had been added since. It answered the call, was never visited, and an hour was falsely `complete`.

**Cause.** A flight visited only the ids of its file.

**Mend.** Any id that answers a call is visited as a *guest*, which the flight does not wait for (`drone/encounters.py`). Once it has answered under its own key, the archive lists it as an added mote.

**Tests.** `test_a_mote_that_the_surveys_file_lacks_is_heard_out` and `test_a_call_that_is_answered_under_a_made_up_id_adds_no_mote`, in `tests/device/test_lost_records.py`.

**Cost.** Answers under made-up ids, or of another survey's motes, cost one failed visit for each call.
