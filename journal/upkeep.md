# Upkeep

No mote could be replaced, and [promises.md](../docs/promises.md#what-an-attacker-can-do) told the reader to change keys that could not be changed. [drone.md](../docs/drone.md#keep-the-mesh-in-order) has the design and its figures.
The options below were weighed by argument and arithmetic. Only the chosen ones were built.

## A replacement's id
| option | verdict |
| --- | --- |
| the dead mote's id, with a generation | The roster would keep its length. But a mote that is only thought dead would vote under the same id, and every roster, horizon and reading id would need the generation |
| ids set aside when the survey is made | Every roster would be longer from the first day, and would cost more frames in a survey that never uses them |
| **a new id, and a roster that grows** | An added mote is then a wiped mote that was written off, and the rules of freshness need no change |

The first limit on ids was four times the number deployed. At 30,000 motes the index of that roster's parts put the mote's tables 271 bytes over 64 KB, which the test of the caps showed. The limit is now 30,000 more ids.

## How a key reaches a mote
| option | verdict |
| --- | --- |
| each key is a hash of the last | The missing mote can work it out |
| neighbours pass on a copy for each member, under that member's own key | It is 96 KB at 3,000 motes, of a flash of 256 |
| the same with a tree of keys | About 20 KB once a third are retired. Worse, motes on the new key would have to answer calls under the old one, and on the sleeping radio a call sets the receiver's time |
| the drone gives it, and the mote uses it at once | The mesh is in two parts for the whole flight, and until the next flight if the drone falls. Nothing seals meanwhile |
| the key rides on the roster, and a mote changes over as it adopts that | It would have to fetch the roster under one key while it is in a round under the other |
| **the drone gives it, and the first frame under it changes a mote over** | As with the key switch of Zigbee and Thread. There is one more state, the next key, and no new frame in the mesh |

The price is that a mote which lacks the key waits for the drone, for half a day at two flights a day.

## Which key a batch's digest is under
A digest under the key in use looks safer. But the decoder must accept old batches, and a batch's name has no room for an epoch, so it would try every key, and the thief would use an old one.
Frames keep the thief out, and readings have their own sources' MACs. So digests and stripes keep to the first key, and nothing on flash depends on the epoch.

## What the first design missed
- **One wiped mote undid the change.** It falls back to the first key. The thief gives it a roster of version 60,000, the drone gives it the new key, and it spreads that roster to everyone.
  Hence the digest in the grant. `tests/mote/test_upkeep.py` shows that roster reaching all 64 motes where no key was changed.
- **Repair would have spread false rounds** from such a mote in the same way. Hence a late mote offers nothing from before.
- **A repeated grant could drop a true roster.** The guard compared the roster's version with the one at the visit's opening. In eight steps the model replaced a false roster by a true one of the same version, and repeated the grant.
  The guard is now a flag that any change of roster clears. The code had passed all its tests by then.
- **On the sleeping radio, a mote that nobody knew never heard the next key in use.** Seed 1020 of the aimed torture gave an added mote the key in use and the next at one flight, after which the mesh changed over.
  Its searches were under the old key, and nobody had a reason to call it, so it was cut off until the next flight. Searches now go under both keys.

## The aimed torture
`frostline torture --aimed --upkeep`, while other work on the mote was landing. A seed that seals nothing does not count.

| radio | commit | seeds | counted | failed |
| --- | --- | --- | --: | --- |
| ideal | a01f41e | 1 to 121 | 120 | none |
| ideal | e9e7e0f | 215 to 250 | 36 | none |
| cc2420 | before 0c511f9 | 1002 to 1053, stopped early | about 50 | 1020, as told above; 1027 |
| cc2420 | a01f41e | 1020 to 1049 | 29 | 1042 |
| cc2420 | e9e7e0f | 1027 to 1048 | 22 | none |

Seeds 1027 and 1042 broke promise 7, and no other. Both pass at e9e7e0f, but **no change was aimed at either,** and any change to the mote makes a seed play out differently.

- In 1027 two fifths of the motes lose 30% of their frames. Ten readings of one burst took up to two and a half hours. The change of key had ended over an hour before them.
- 1042 changes no key. Nothing can seal for hours, and motes run out of frames. After the roll call that ends this, five rounds of 10 to 19 batches reach nearly every mote and seal none, for `too_few_votes` or `relay_budget`.
  A later run that passed had such rounds too.

So both look like the sleeping radio's trouble with large rounds, and not like a fault of upkeep.

## Ninety days
`python -m benchmarks.upkeep` plays 300 motes at k = 80 on the ideal radio, replaces a hundred, and changes the key three times. With the store of 0.3.0, 172,777 of 172,789 readings sealed and all 2,160 hours were complete.
In each ten days the busiest 1% spent from 35.6 to 36.9 mJ an hour. The 307 late readings were all of motes that slept through a change of key. The season was played twice, before the rule on repeated grants and at 24fb1f0, and took 47 and 54 minutes of one core.
Every file of the two runs was the same but `survey.toml`, whose format had changed. The check takes 9 minutes.
