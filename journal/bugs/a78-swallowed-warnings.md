# A78: a sortie or a kill swallowed a flight's warning

**Found by** an independent test of the operator's tools, on daemons.

**How it showed.** A mote that the survey's file lacks was never named if a first sortie met it. A flight that found the archive damaged and was killed left no command to say `DAMAGED`. By reading, a kill took the warning of another flash too.

**Cause.** Each was told only by the program that first saw it, when it landed.

**Mend.** Every sortie names the motes that the file lacks, by the file and not by the archive. Damage is told until a flight has landed since. The record keeps who had another flash until a flight lands.

**Tests.** In `tests/cli/test_flight_warnings.py`.

**Cost.** A drone with an old file is warned at each flight that meets a later mote, and not just once.
