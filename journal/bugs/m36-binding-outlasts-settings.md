# M36: new settings dropped every radio's binding

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `survey change`, the `provision --again` that it prints wrote settings with no radio. At the next flight each mote with a local address was dismissed as a copy of itself, and every daemon exited.

**The cause.** What the daemon had learnt of its radio lived only in `mote.toml`, which the operator is told to replace. The same step also undid a `--moved-to` and a dismissal. And a board with no binding gave the drone no address, even when the drone named the very radio that it had.

**The fix.** Each of the three that know the radio now keeps it.

- The daemon writes `bound.toml` before it changes `mote.toml`. New settings replace that binding only by naming a radio that the mote has never had.
- The survey's ledger keeps the table of `--eui64s`, so a whole new folder is bound too.
- A board with no binding, on the radio that the drone knows, binds itself to it. That serves surveys of 0.4.0, whose ledger and folders have neither record.

A mote that 0.4.0 dismissed is bound to its own radio by that very dismissal, and needs only a restart.

**A wrong guess.** At first a radio from the ledger counted as the operator's word. An independent test of the mend showed that it then undid a correction made from a copy of the folder. It now yields to `bound.toml`. A second test showed the price: a new radio that was named only in settings that were never installed is refused, aloud. To take the ledger's radio where the board has it was tried and undone, since it lets the corrected slip run again. Such a move takes `--moved-to`, like any other.

**Weighed and dropped.** To print `--eui64s` in the advice mends only those who still have the table, and the table is wrong after a move. A binding on the flash would go with a wipe.

**The tests.** `tests/device/test_new_settings.py` tries local and makers' addresses, with and without a move, a table and the ledger.

**What it cost.** One more small file in a mote's folder. New settings no longer free an id for another board: that takes `--moved-to`, as the manual always said.
