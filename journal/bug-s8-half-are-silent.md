# S8: with a high quorum, sealing stops when half of the motes are silent

It [is open](../docs/known-issues.md), and no mend is safe.

**Who found it.** A review of what the documents admit, and then a simulated season.

**How it showed.** With 100 motes and k = 72 the default quorum is 83, so promise 7 owes seals with 55 silent. With 52 dead, nothing sealed.

**The cause.** A seal takes most of the roster.

**Why it stays.** The 48 cannot tell the dead from motes that are cut off. Those 52 would be most of the roster, so with added motes to make up a quorum a roll call among them stands, and writes the 48 off.
The motes of that roster would hold nothing of what the 48 went on sealing, against promise 2. The majority is what keeps the two apart. A quorum that is chosen is refused if it is so high, but the default is the contract's.

**Wiped motes do the same.** Seeds 73 and 97 of `frostline torture --aimed --wear` wipe half of the motes that are up. Every later round ended with `roster_in_doubt` until the next flight, 20 hours later in seed 73, and 939 readings were late or expired.
A wiped mote may have lost a later roster, so it [must not help a majority](../docs/seal.md#when-the-roster-changes), and only the drone knows which roster is the newest. That is the cost of that mend, and `check` reports the deadlines as missed.

**The tests.** Two in `tests/known/test_sealing.py` are marked S8, and are expected to fail.
