# A full mote that restarted, or lost a file, refused readings

**Who found it.** An independent test of the project's own list of suspects, on real daemons.

**How it showed.** One that ran for 18 minutes at a time expired nothing in over a window. One that had lost `ages.txt` refused for a whole window.

**The cause.** Readings lost the age that they had gained since the last save of the state. `ages.txt` began its step anew at each start, and without it nothing was old.

**The fix.** `ages.txt` is gone. The store is given the uptime, and holds its own time back to it, so there is one age, on the flash. The state is saved at a heartbeat once an eighth of the boot's time is unsaved, and in each minute that has an offer.
An outage counts once [two visits and the hardware clock agree on it](../what-may-free-room.md).

**The test.** `test_with_any_restarts_and_clock_…` in `tests/mote/test_evidence.py`: boots of 1 to 200 minutes, with fast, slow and resumed clocks, for five windows.

**A wrong guess.** An outage first counted for the lesser of the drone's time and the hardware clock's. An older test, with a clock that leaves 1970 and a drone that is two windows fast, showed that the two must also agree.

**What it costs.** Some twenty more saves in a boot's first hours. A boot of under two minutes with no offer still counts for nothing. Ages that 0.4.0 saved are taken as they are, without its `ages.txt`.

**A test that passed by luck.** `test_its_ages_need_no_file_but_the_flash` failed in a whole run. Ages were saved only with the frame budget, which a lone mote renews every six hours or so, and a restart lost the rest. The daemon now saves them every half hour, which costs one small write. The test is unchanged.
