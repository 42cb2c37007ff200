# M4's mend: a sound mote was taken for a twin, for good

**Who found it.** An independent test of [the mend of M4](m4-twins.md), on daemons.

**How it showed.** A mote logged `TwinFound`, and was `behind` at every later flight, though no folder had been copied. Once a root had been paused for over an hour with its tree open, and its child had restarted meanwhile.
Once someone without a key replayed an old round in which the mote had restarted. By the code, the only child of a relay-only orphan could be named too, since it is in two reports after the graft.

**The cause.** A mote believed any assignment that named it, if it had been up for an hour. But a round can be older than that, or long over, and only the orphan itself knew of its graft.

**The fix.** A root names nobody in a round that is half an hour old by either of its clocks. A mote that has changed its parent passes on no name. The hour also starts anew when a mote forgets a round, which a flood of old beacons can make it do.
A mote is disowned only as the root, or by the assignment that answers its own report in a round that is young by its own clock too, or by hearing its id in two rounds that have each answered a join nonce of this boot. Anything less is only logged, with `is_sure` false. [journal/tree-round.md](../tree-round.md#no-id-counts-twice) has the rule.

**The tests.** In `tests/mote/test_twins.py`: `test_a_root_that_was_paused_for_long_names_nobody`, `test_what_a_mote_overhears_disowns_it_only_in_a_second_round_that_has_answered_it`,
`test_a_relay_that_has_changed_its_parent_passes_on_no_name`, `test_a_mote_that_has_reported_believes_only_its_own_assignment` and `test_a_mote_that_a_flood_of_replays_has_made_forget_its_round_is_not_disowned`.

**What it cost.** No frame or record has changed its form. Twins that a parent refuses are disowned after two rounds and not one, and only if some parent has answered each. No seal counts both meanwhile.

**What it rested on.** A round's age was known only by clocks, so a root whose clock stood still could yet disown a child that had restarted in its tree. One round is now enough only if it follows a round in which this boot voted, which shows by order alone that it began after the boot.
Such a child is now `behind` for a window at worst, as after any boot that nothing clears.

**Since 0.3.0.** The same file has these histories for the round of pages: `test_an_owner_that_was_paused_for_long_names_nobody`, `test_recordings_of_the_turns_that_named_an_earlier_boot_do_not_disown_a_mote`,
`test_a_flood_of_replays_does_not_make_a_mote_its_own_twin` and `test_a_mote_is_sure_only_when_two_turns_running_name_it_long_after_its_boot`. A mote that changes its parent does not say `HERE` again, which `reports-an-adoption` checks in [the model](../../model/README.md).
