# A45: a file's refused rows were not counted

**Found by** an independent test of the clients, and again by one of the first mend.

**How it showed.** `submit --csv --timeout` gave up at a full mote. The archive had no refusal, and called the hour's mean complete.

**Cause.** Each row was sent with `will_retry`, and the mote took that promise for the deed.

**The first mend** had the command offer the row once more without `will_retry` as it ended. One that is killed cannot, and nor can one whose daemon has stopped.

**Fix.** The mote no longer needs the sensor's help (`mote/refusals.py`). It saves such a reading as *awaited*, by its payload's checksum.
If that reading is the next that it takes, the refusal is forgiven. If another comes first, it is counted, and that reading has the mark of a refusal before it.
A visit is told what is awaited, and the archive names it as refused until a later visit says otherwise. If the mote has by then been wiped or rolled back, it stays named. The command's handlers of signals are gone.

| option | why not |
| --- | --- |
| count every refused reading once | A logger may hand its rows over at any later time, so one refusal takes `complete` from all earlier periods of its mote. Every long upload would do that |
| count at a visit or a boot, or after a timeout | The same, for each upload during which the drone flies, as the manual tells it to |
| forgive a reading whenever it is taken | The readings between would have no mark, so their numbers would prove a time whole if the mote then died |

**Cost.** Two writes of a register for each wait, 24 bytes of RAM, and four more numbers in one reply of a visit.
If another sensor gets in between, the row that was overtaken is counted though it comes home later. So is a fifth that waits at once.
The count is of rows that were offered, and not of those that were left in the file.

**Tests.** `tests/device/test_awaited_readings.py` draws histories of refusals, retries, restarts and flights, and ends the command in each way.

**An independent test of this mend** found a refusal that stayed named if the first flight had been told of it. I had taken the date at which a flash was first met for a wipe.

Another test ran two files at once, and met the cost above: all rows came home, and refusals stayed named. They did happen, and promise 4 has a source count them.
I weighed a lock by which commands take turns. But one whose time ran out behind another would have been refused nothing, so its gap would again go unnamed.

**Commands now take turns after all** (`cli/logger_turns.py`, `tests/device/test_files_take_turns.py`). One whose time runs out offers its row out of turn, which answers that objection. So does one behind a command that has been paused for two minutes.
One that is killed while it waits for its turn has offered nothing, and is like one that was never started. The lock is in the user's folder of state, so another user's command, or a sensor's own program, can still overtake a row. That refusal happened, and stays counted.

The other way was to mark the readings between, forgive later, and have the archive drop marks that a report explains. It needs a timeout for giving up, and makes the drone unsay evidence by the mote's clock.
A needless `REFUSED` is the safer error.

**An independent test of the turns** found that a long file took each one back at once, and shut a second logger out for a day. That was worse than the bug. A second lock now holds the next place, and is passed over if its holder does not come within five seconds.
