# Randomness that repeated between boots made a false seal

**Who found it.** It had been suspected by reasoning, and `docs/threats.md` left it to whoever installs a mote. The test below showed it, with the host's own source of randomness over a kernel that repeats. It was not shown on a real kernel.

**How it showed.** A mote voted in a round and rebooted. It accepted a reading, drew the same join nonce, and heard the frames that had been meant for its earlier boot. It called the reading sealed, though no other mote had it. Two boots also gave two readings one id.

**Cause.** Nothing but the kernel's numbers set one boot's nonces, challenges and salts apart from another's.

**Mend.** Every draw is a hash of the kernel's bytes, the time, and a keyed digest of the flash as the boot found it (`device/randomness.py`). A mote writes to its flash before it sends a frame or accepts a reading, so the next boot finds another.
That covers every use at once, and needs no counter on flash, which a wipe would reset as well. A flash's life is drawn with the time too.

If the flash is rolled back, the kernel repeats and the clock shows the same nanosecond, two boots have the same inputs, and no program can tell them apart.

**Cost.** One more read of the flash at a boot, and a hash for each draw.

**Test.** `tests/device/test_randomness.py`.
