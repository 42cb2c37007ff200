# S8: with a high quorum, sealing stops when half of the motes are silent

It [is open](../README.md#known-issues), and no mend is safe.

**Who found it.** A review of what the documents admit, and then a simulated season.

**How it showed.** With 100 motes and k = 72 the default quorum is 83, so promise 7 owes seals with 55 silent. With 52 dead, nothing sealed.

**The cause.** A seal takes most of the roster.

**Why it stays.** The 48 cannot tell the dead from motes that are cut off. Those 52 would be most of the roster, so with added motes to make up a quorum a roll call among them stands, and writes the 48 off.
The motes of that roster would hold nothing of what the 48 went on sealing, against promise 2. The majority is what keeps the two apart. A quorum that is chosen is refused if it is so high, but the default is the contract's.

**The test.** `tests/known/test_sealing.py::test_a_survey_with_a_high_quorum_seals_with_half_of_its_motes_dead`, which is expected to fail.
