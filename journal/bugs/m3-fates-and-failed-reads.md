# M3, in the daemon: a failed read made a fate `unknown`

**Who found it.** An independent check of clients' histories, under a flash whose reads fail.

**How it showed.** One block could not be read for under an hour, around the time at which a reading expired. Its fate was `unknown` for good, though the flash had lost nothing.

**The cause.** `Source.finalise` wrote the final state, and then read the reading for its id. That error was swallowed, and nothing gave the notice again.

**The fix.** The ids are read first, so nothing can fail between the state and its notice. A reading that cannot be read stays pending until it can, and holds up no other.

Every `except OSError` and `suppress` in `device/` was then read for the same mistake.

| where | |
| --- | --- |
| `fates.py`, reading | **had it.** An unreadable file was taken for an empty one, so old fates were `unknown`, and the next rewrite destroyed them. Now it is read again until that works, is not replaced before, and no fate is `unknown` meanwhile |
| `fates.py`, writing | **had it.** It was tried again only at the next fate. Now it is tried every ten seconds, and `sensor status` says so |
| `daemon.py`, a fate | answered with an error, but for every reading behind the unreadable one too. Now only where it cannot tell |
| `daemon.py`, the boot and the flash's life; `flash.py` | exits aloud; is logged and tried again every ten seconds; record the error and raise it |
| `radio.py`, `coprocessor/line.py` | become `RadioDown`, which is logged, shown and tried again. A frame that meets a full queue is lost, as on the air |
| `sensor_server.py`, `sensor.py` | the client has gone, or is told that the daemon may or may not have acted |
| `settings_file.py`, `first_image.py`, `battery.py` | exits aloud; skips a malformed record; reports no figure |

`sensor status` says `the flash is failing` for as long as it does, and afterwards that it has failed.

**The tests.** `tests/mote/test_source.py::test_a_reading_that_cannot_be_read_as_it_expires_is_reported_once_it_can_be`, and the tests of fates in `tests/device/test_changed_flash.py`.

**What it cost.** An expiry is reported late by as long as its reading cannot be read.

**Since 0.3.0.** The first test is `test_a_reading_that_cannot_be_read_expires_only_once_it_can_be`, in the same file.
