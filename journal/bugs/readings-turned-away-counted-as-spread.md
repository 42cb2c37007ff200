# Readings that a round had no room for counted as spread

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** A round sealed 42 of an upload of 200, and then half the motes died. Their source was among three others for ten hours, and died too. None of the 158 came home. Nor did readings that one quorum had stored, once it had met another for ten hours and then died.

**The cause.** While nothing seals, a reading goes only if it has never been sent, and an offer to a full round counted as that. And [only a spreading to less than a quorum](reading-spread-only-to-its-source.md) was ever repeated.

**The fix.** A source keeps apart what it has offered and what was stored. What a quorum has stored goes again once a round has a quorum more, since those could answer the drone alone.

**The test.** `test_so_is_one_that_a_sealing_round_had_no_room_for` and the next, in `tests/mote/test_aged_store.py`.

**What it cost.** When sealing stops, a backlog is sent once.
