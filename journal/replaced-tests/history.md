# The outside checks, after families 3 to 8

The contract changed in promises 3 and 4, and `fly` gained a third reason to exit with 1. These are all the existing rules of `checks/` that changed with it.
New rules are not listed. They are in `checks/history/rules/` (`times.py`, `room.py` and `alarms.py`), and each has a mutation.

| rule | before | now | stricter or looser |
| --- | --- | --- | --- |
| history: `D4 fly's exit status` | It was 1 exactly with an open gap or no quorum. | It is also 1 if `not_sealing` names a mote. Three new cases of D46 hold that list to the sensors' record, in both directions. | As strict under the new manual. |
| seasons: `gaps_are_said_aloud` | The same. | The same, and the new `a_stall_is_said_aloud` holds the list to the ledger. | As strict under the new manual. |
| daemons' seasons: `exports_are_never_wrong` | A time was right to a minute. | If it is in doubt, its bounds must hold too. | stricter |
| history: the fault `copy` | It copied `mote.toml` and the flash. | Half of the copies take `bound.toml` too, and a copy must send the mesh no frame. | stricter |
| history: the fault `twin` | It copied `mote.toml` and the flash. | It takes `bound.toml` too, since a copy without that now keeps out of the mesh, and would be no twin. | It tests again what it tested in 0.5.0. |
| history: a second team's flight on co-processors | It could not find the emulator's socket, never took off, and nothing noticed. | It flies, and one that does not take off fails the run. | stricter |
| history: `(a daemon was killed in mid-upgrade)`, a check of the load itself | A daemon had to die while `upgrade.img` existed. | The same, but after 0.4.0 or 0.5.0, whose flashes are not rewritten, a death at one of its first writes will do. | Changed after it failed. It could never hold for those releases. |
| history: the boots of D34 | A daemon that died in mid-upgrade ended no boot, since it had never run long enough to take a reading. | Its death ends a boot like any other. After 0.5.0 such a daemon does take readings. | Changed after it failed. It had taken readings of two boots for consecutive ones. |
| history: `D10 an hour stays complete` | A flight with a current quorum renewed the date of every hour that the flight before had. | It need not for an hour if that quorum needs a mote which a visit has found wiped since the hour began. | **Looser, after it failed,** as the manual now is. Promise 4 never owed this. C8 still owes the whole window, and a verdict that is three hours clear must still last. |

## The new fault `misread`
No earlier record has this fault, so nothing that the rules used to judge is judged more gently. The older rules take it for damage, as they take `flip` and `blocks`:

- It may make a mote `behind`, `SILENT` or awaited, and may be logged as damage (C16, C20, D24, D29).
- It may spoil a visit that it overlaps, and the older rules of C4, C5 and C32 ask nothing of readings from before its end.
- It is a cause for a refusal while it lasts, and for an hour more (S14).

Three new rules ask more of it than of damage. Once it has passed, no fate may be lost (C48), each pending reading that is in no archive must come home at the next visit (C6), and every reading must be home in the end (B12).
