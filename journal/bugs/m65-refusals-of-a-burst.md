# M65: a restart forgot the refusals past the first thousand

**Who found it.** An independent test under stress.

**How it showed.** A full mote refused 3,000 readings in a burst, and was restarted. The next flight reported about 1,000.

**The cause.** To spare the flash, the count is saved at once only a thousand times, and then every two minutes.

**The fix.** While the flash is behind, the daemon keeps the count in a file that it does not sync, and gives it back to the mote at the next boot. A save at the stop was not chosen, since a signal may come in the middle of a write, and a kill gives no warning.

**What it costs.** One small write to the system's cache for each such refusal.

**The test.** `tests/device/test_burst_of_refusals.py`.

**What is left.** A power cut may take the file, and with it up to two minutes of such a burst. The count is then short and does not say so. That case is expected to fail.
