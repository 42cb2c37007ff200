# M21: a contact of one round carried no stored reading

**Who found it.** A test of a link that blinks, which was expected to fail.

**How it showed.** Nothing could seal. Two motes met six others twice for one round, and then died. Their reading was lost.

**The cause.** A source learnt who was in a round only from its end, and so sent a stored reading again a round later.

**The fix.** A wave already says how many the last turn reached, and a source now acts on that at once (`Spreading.expect`). An owner that finds twice as many as it foretold, or a quorum, or enough to seal, floods again and says so (`Owner._has_found_more`).

**The test.** `test_one_round_with_a_quorum_carries_a_reading_that_fewer_had` in `tests/store/test_spreading.py`.

**A wrong guess.** [An earlier page](../spreading-again.md#what-no-mend-can-reach) held that counting first would gain next to nothing. It shortens the least useful contact from half an hour to one turn.

**What it costs.** One more flood after a healing, about 20 frames for each mote, and fresh readings climb twice in that turn.

**What is left.** A wave has a count and no sample, so newcomers that only take the place of others still need two rounds. [The other cases](m21-neighbours-take-turns.md#what-is-left) are as they were.
