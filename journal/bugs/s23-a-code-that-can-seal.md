# S23: the leader picked a code that could not seal

**Who found it.** An independent test of the round, on real daemons.

**How it showed.** One mote added with `--first-id 300` stopped all sealing among twelve. And 29 motes of a roster of 39 sealed nothing, where 26 votes would have done.

**The cause.** A page was coded over every id up to the highest. Past 255 places a mote is due several rows, and such a code takes ten spare holders. The leader chose its code without regard to holders, found that it could not seal, and tried no other.

**The fix.** The leader first asks whether the motes that are present leave spare holders, and if not, it searches only the codes that need none.
The terms may name gaps in the ids (`mote/pages/places.py`). Long gaps are always left out. If nothing seals even so, the leader leaves out the absent too.

The bound is unchanged. It holds for any motes that have a place each, and a mote in a gap gets no share and casts no vote, like one beyond the highest id. So it also holds if the roster changes while the votes are counted.

**The tests.** `tests/mote/pages/test_page_codes.py` sweeps six small surveys over the roster's size, the number silent and the highest id, and compares the leader with a search of the codes. On 0.4.0 five of the six fail.

**What lost, on paper.** Ids taken modulo a number would cost one field, but scattered ids collide below 255. A bound over the members' real rows would cost none, but would not outlast a change of roster.

**A fault of the mend.** An independent test of the store found that motes of 0.4.0 still joined these rounds, and could not read terms with gaps. Each page then failed, and used up the flash. The format's number had been raised, but the frames' MACs have labels of their own. All three labels are new, and `tests/formats/test_versions.py` has frames that 0.4.0 signed.

**What it costs.** Two to six bytes in each offer for each gap, and nothing where there is none. There are at most 64 gaps, so a survey with more, and long ones, may still get a weaker code.
