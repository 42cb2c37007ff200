# A56: the other team's routine flight split the mesh at a change of key

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** One team changed the key in two sorties, and the other flew in between. Half of the mesh then used the new key, the other half lacked it, and nothing sealed. No command said so.

**Cause.** Every visit withdrew a next key that its record had not made, taking it for that of a backup. The first team's roll call counted on what its first sortie had handed out.

**Mend.** Such a key does harm only by keeping a new roster from spreading. So only a flight that calls the roll, or has a key of its own, withdraws it. So does any flight, as before, if the key's maker has missed a roll call.
The record notes which keys it has left. A roll call that a later sortie orders goes back for them, and is not called if it cannot.

**Wrong guess.** A mote could keep a withdrawn key, and change over on hearing it. But whoever holds such a key could then take the mesh away from the drone.

**Tests.** `tests/device/test_other_teams_key.py`.

**Cost.** A key that a backup handed out, and never used, stays on its motes until the next roll call.
