# M42: a busy daemon was called absent

**Found by** an independent test under stress.

**How it showed.** Of 600 sensors that offered readings at once, many were told that no mote listens, and the archive named nothing.

**Cause.** The socket queued only 128 callers. A client's socket has a timeout, so it failed at once at a full queue, and every such failure counted as no daemon.

**Fix.** The queue is as long as the system allows. A client waits for a place for as long as it would for a reply, and then raises `Busy`, which is a `NotAccepted`.

**Cost.** A call may take up to twice its timeout: once for a place, and once for the reply.

**Tests.** `tests/device/test_busy_socket.py`.
