# A54: `fly` kept quiet about an untold key and an unnamed mote

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** `fly` called a new key in use though no mote had been in reach to be told. After `--new-key-for`, each added mote was retired without a word, and the drone landed before it got there.

**Cause.** The line was made from the record alone, and nothing printed `Rosters.unnamed`.

**Mend.** Both are warnings now. A third says when motes have had readings pending for three hours in which none sealed, as a flight over a mesh with S23 saw and did not say.

A second independent test found that any mote counted as told, even one that was retired, lacked the key or had no link. They now count only if they and their own links reach most of the motes (`drone/messengers.py`). A mote that has just booted cannot tell, and counts.
Nor can one that was cut off under seven hours ago. So the key is called in use only if most of the roster was told, and otherwise the line says that it has yet to spread. A later flight calls it in use only if it has met most of the roster, since one over that same mote once did so from the record alone.

**Tests.** In `tests/cli/test_flight_warnings.py`.

**Cost.** None. The exit status is as before, and `status` does not know of an untold key.
