# A40, again: drawn histories, and merges of wrong clocks

Two independent tests had each broken [the first mend](a40-wrong-clocks-keep-their-dates.md). So `tests/device/test_drawn_clocks.py` draws wrong clocks of drones and motes, short routes, sorties, kills, two teams and damage, and holds them to the truth. `test_drawn_teams.py` adds partitions and roll calls.
Of the first 160 histories, 10 left a right flight without its date, and one left a slow one with its own. A third independent test found the last three rows.

| it showed as | cause | mend |
| --- | --- | --- |
| A wrong clock kept its dates, and took those of right ones | Of two motes that it had set, one had jumped, so neither was noted | Each is noted alone |
| Another kept its dates | Its one witness counted as alone, though five motes of a later sortie were as far out | They bear it out |
| A slow clock that had met one mote undated a season, and hid a loss | Nothing could dispute it, so it displaced earlier flights for good | It is wrong once motes uphold a clock that it displaced, or its own motes lag |
| A loss lay outside every row | A clock that only seems slow keeps its dates, and had dated a boot or a refusal | Each stretch ends later by that lag |
| So did another | A fast clock had set a mote that was wiped before the next visit | [K3](k3-unchecked-times.md) |
| A false `complete` after a merge | The other team's roll call was dated by its fast clock, and so seemed later | Two teams' times are in order only if one clock gave both, or both are proved (`archive/team_clocks.py`) |
| Every mote had "another flash" after a merge | The fast clock's visit was taken for the last | Likewise. Where nothing orders two visits, a mote may remember either |
| `status` said that nothing seals | A fast roll call kept its date | It is taken back, and so are three more dates of the record |

**What is left.** A wrong clock that overrules motes but leaves fewer than two to witness against it may keep right flights undated. That says too little, and promise 4 allows it. The drawn test owes every right date only where each wrong sortie met three motes and was not killed.
To let one mote restore those dates would let one that was put right by hand clear a wrong clock.

**Tests.** Also `test_wrong_clocks.py` and `test_wrong_clocks_of_teams.py`.

**Cost.** A merge voids a team's covers from where the copies parted, if the other team called the roll by a clock that is not known to be the same.
