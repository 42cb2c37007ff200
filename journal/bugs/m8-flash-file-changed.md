# M8: the daemon believed in its flash file after that had changed

**Who found it.** Independent tests of the operator's tools and of the radios.

**How it showed.** A mote's folder was restored by `tar` under a running daemon. It went on accepting readings into the deleted file, and they were `unknown` after a restart.
A flash file that had been made beforehand with mode 644 was given each new mesh key in the clear.

**The cause.** The file was looked at once, as it was opened, and its mode not at all.

**The fix.** `FileFlash.check` runs before the boot, before and after each sync, and for `sensor status`. The flash fails, like a chip, if its path no longer leads to the open file,
if its size has changed, or if it has records that the daemon did not write, as after `cp` from another age of it. The message says to put the file back or to restart the daemon.
A file that has only lost records is damaged, and the log goes on in it.

The same check sets the mode to 600 before anything is written, and fails if it may not. An MTD device that every user may open is refused.
A new mode does not shut out someone who already has the file open, so the daemon warns that the key may be known.

**The tests.** `tests/device/test_changed_flash.py`, which takes each way on.

**What it cost.** A few `stat` calls for each sync, and 256 KB of the host's memory for the file as it was written. A mote whose file was replaced is out of the mesh until someone restarts it.
