# S100: one stray frame in a train stopped a mote

**Who found it.** An independent test of the round, on real daemons, before any release had the bug.

**How it showed.** A frame that anybody could make, sent in place of one fragment of a train, ended the daemon with a `KeyError`.

**The cause.** A train's frames have no MAC, and only the first was checked for its form. A later one could pass for a parity, which only radios that are always on send. The recovery then worked out another fragment than the one that was lost, and the message was taken to be whole.

**The fix.** Only fragments are taken from a train, so every parity has come with a MAC. After a recovery the missing fragments are counted again. It costs nothing on the air.

**The test.** `test_a_false_parity_never_passes_for_a_lost_fragment`, in `tests/mote/pages/test_flow_control.py`.
