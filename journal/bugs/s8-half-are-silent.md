# S8: with a high quorum, sealing stops when half of the motes are silent

It [is open](../../docs/known-issues.md), and no mend is safe.

**Who found it.** A review of what the documents admit, and then a simulated season.

**How it showed.** With 100 motes and k = 72 the default quorum is 83, so promise 7 owes seals with 55 silent. With 52 dead, nothing sealed.

**The cause.** A seal takes most of the roster.

**Why it stays.** The 48 cannot tell the dead from motes that are cut off. Those 52 would be most of the roster, so with added motes to make up a quorum a roll call among them stands, and writes the 48 off.
The motes of that roster would hold nothing of what the 48 went on sealing, against promise 2. The majority is what keeps the two apart. A quorum that is chosen is refused if it is so high, but the default is the contract's.

**Wiped motes do the same.** Seeds 73 and 97 of `frostline torture --aimed --wear` wipe half of the motes that are up. Every later round ended with `roster_in_doubt` until the next flight, 20 hours later in seed 73, and 939 readings were late or expired.
A wiped mote may have lost a later roster, so it [must not help a majority](../../docs/seal.md#when-the-roster-changes), and only the drone knows which roster is the newest. That is the cost of that mend, and `check` reports the deadlines as missed.

**The tests.** Two in `tests/known/test_sealing.py` are marked S8, and are expected to fail.

## When every mote is wiped
The third run of `make history` wipes all 15, and has failed C13 twice, for two reasons.

- **677 of 889 late** was [the check's own air](k1-hung-flights.md), before its mend. Sealing had stopped at the healing of a cut, 4.6 hours before the wipe. The motes sent about 20,000 frames an hour, and nearly every turn had one member.
- **Since that mend,** each turn after the wipe has all 15 votes and ends with `roster_in_doubt`, and the first turn after the next flight seals. In a run at 7255b360 that flight came 1.4 hours after the wipe, and no promise was broken. The run with 53 late was not kept, so that its flight came later is inferred.

No mend is safe there. Take five motes with a quorum of three, all wiped. In one survey they are all that there is, and promise 7 owes seals. In another, a roll call had taken in three more, which are now cut off and have lost nothing.
Those three are a quorum, so promise 2 forbids a seal without them. The five have the same settings and blank flashes in both, and hear the same. `test_motes_that_were_all_wiped_cannot_tell_…` in `tests/mote/test_lost_roster.py` plays both,
and shows that motes which ignore their doubt seal pages that the three lack. The model's `pages-mutant-doubt-is-ignored` finds the same.

**Seed 5 of `torture --aimed --wear`** has 7 of 16 wiped and two down from hour 17.9, and the drone next finds the wiped up at 29.6. Those nine are most of the roster, and could have answered a roll call. All its 350 late readings waited for that.
A flight over the other seven at hour 18.9 could in principle have ended it, if they passed its word on. That was not built: the drone gives that word mote by mote, and withholds it from a retired mote or a second board, which a neighbour cannot tell.

`frostline check` still reports these as breaches. It now adds how many of the late readings had no majority, so that any other cause shows.
