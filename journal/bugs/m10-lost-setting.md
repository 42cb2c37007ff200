# M10: lost blocks undid the setting of a clock

**Who found it.** An independent test that recorded clients' histories, from a suspicion in this journal.

**How it showed.** A mote whose board was five hours fast was set by a flight, and then lost its two newest blocks. Its next reading was exported five hours late, with no word.

**The cause.** The boot took the newest state that was left for the last, though it had found the loss.

**The fix.** [docs/design.md](../../docs/design.md#why-wrong-clocks-do-no-harm) has it. Such a boot puts the clock in doubt, readings carry a signed flag, the next visit corrects those since the last boot or jump, and every export marks the rest.
The flag is in the reading because its mote may be dead by the time that the drone has it from others. `frostline check` now excuses a time after damage only if it is marked.

**The tests.** `tests/device/test_lost_setting.py`.

**What it cost.** A bit of the source's id, so a survey has at most 524,288 motes. Six bytes in each state while the clock is in doubt, and three or more in each `FreshnessReport`.
A mote cannot tell how much it has lost. So a wipe, or damage after its last state, marks readings whose times may well be right, and a restart or a pause of four minutes before the next visit leaves them marked.

A mote that loses its setting without knowing it has [a page of its own](m10-setting-lost-unawares.md).
