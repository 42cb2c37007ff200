# T1: the live mesh unpickled its socket and its checkpoint

**Who found it.** An independent test of what a local user can do, and one of upgrades.

**How it showed.** Another user made a mesh's folder in a shared place, and `frostline submit` on that path ran their code as the operator.
And a mesh that 0.2.0 had begun came up after an upgrade, died at the next full hour, and never started again, so what it had sealed could not be fetched.

**The cause.** Commands, replies and the checkpoint's meter were pickles. A pickle runs code, and it ties a file to the classes of the release that wrote it.
The design rested on the folder being its owner's alone, which nothing checked.

**The fix.**
- Commands and replies are typed MessagePack, and both ends ask the kernel whose process the other is. A command refuses a folder that is another user's, or open to others' writes.
- The meter is saved as plain data, in a checkpoint with a format number. In one without a number it is not read at all: the log's closed hours give the batteries.
- The socket pairs to the fork server, the shards and the gateway carried pickles too. Nobody else could reach those, but they now carry plain data as well.
- The same mistake by another way: the daemon and its workers imported modules from the working folder, so `frostline up .` in a folder that somebody sent ran any `msgspec.py` there. They now start with `-P`.

Two libraries still pickle inside themselves. `multiprocessing` does between forked copies of one command, over pipes with no name. Dask does with the cluster that `--scheduler` names, and [the guide](../../docs/simulate.md#search-for-failures) says so.

**The tests.** `tests/live/test_strangers.py`, and `tests/testbed/test_saved_meter.py` for the meter's round trip.

**What it cost.** The socket's protocol and the checkpoint's layout changed. An earlier release calls the new checkpoint damaged, and leaves it alone.
An older mesh loses the metering of the hour in which it stopped, once, and no reading. A daemon of an earlier release must be stopped with `kill`, as the message says.
The superuser can no longer command another user's mesh.
