# O15: an upload was stored after its gateway was withdrawn

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** The head of an upload came before `withdraw`, and its body half a minute after. It was stored. A restart of the office also renewed a thief's ration of guesses.

**Cause.** The token was checked only with the head, and the ration was kept only in RAM.

**Fix.** The token is checked again just before the save. The ration is saved with the office's memory.

**Cost.** A kill forgets the guesses of refused uploads since the last save, which is at most a minute old.

**Tests.** `tests/office/test_guards.py`.
