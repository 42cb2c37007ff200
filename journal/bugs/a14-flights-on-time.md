# A14: flights that came on time left gaps

This page is of 0.3.0. With [dated verdicts](../dated-verdicts.md) what stays open costs only the hours around that flight.

**Who found it.** Independent tests of the mote's core and of the drone, on daemons. The third case was a known issue.

**How it showed.** With no fault, a flight eight hours before it was due turned all earlier hours `unconfirmed`. With two flights a day and no caution from `survey new`, every mote was `behind`. And hours lapsed after a flight had met a round whose root was dead.

**Cause.**

1. An erased round was dated by the next visit. That is later than the take-off, where that flight's cover ends, so the next cover could not join it.
2. `survey new` reckoned with the whole flash, and motes erased at four fifths.
3. A mote that had yet to vote might still be counted in a round of unknown age, and only that round's decision could show otherwise.

**Mend.**

1. The drone learns the name of a round before it takes off, and each visit says that this round came before the take-off. A mote dates by the take-off all that it did before it joined that round. That rests on order alone, and is never earlier than the truth.
2. A round that is less than twelve hours out of the window stays until the flash is 95% full.
3. A round is open only from a mote's report on, since its assignment comes later. And a visited mote abstains, if the drone asks it to in an authenticated request.

The other mend in [the last breaches](../last-breaches.md#a-round-that-stores-nothing), a marked vote, was weighed again and not built. In a flight of hours it would hold back the readings of all sources not yet visited, round after round.
To abstain without limit would fail every round of such a flight too. So only the first round that a flight meets is spoilt, only where a quorum can be met within one round, and never just after an abort or an abstention, or where links fade.

**A second mend.** An independent test showed the first case again, where the first mote of a flight was cut off or wiped, and named no late round. Now a later mote names the rounds, if its index has some that are six hours newer, and a quorum is yet to come.
The motes after it date the past by that visit. So the cover may end there too, provided that a quorum was met afterwards and was in no round. That is the same argument as for the take-off. The archive stores it as an `in_round_s` below 0.
Also, a round that was left open is now settled by a flight that meets only two of its holders, who agree (`test_two_holders_settle_a_round_that_was_left_open`).

**What stays open.** The third case, where motes do not abstain. Promise 7 would pay for the rest: until a mote has voted or abstained, its round may seal on it, and only a holder can show later that it did not.
And the first, if less than a quorum follows the first sound mote, or the first sortie meets none, or its motes stay in a round: once that is settled the cover reaches the take-off, and not the later visit.
To move it there would need that visit kept, and weighed wherever covers are voided. An error in that is a false `complete`, so it was not built.
A scenario's flights, which visit all motes at once, ask for neither of these.

**Cost.** One more request a flight, and up to 14 bytes in a `TimeSync`. A take-off uses one of a mote's 13 visits until they are thinned. A flight in mid-round may fail that round, and its readings seal in the next.
A survey with little flash to spare copies more in compaction, and so wears it faster.

**Test.** `tests/drone/test_flights_on_time.py`. `test_nor_if_the_flight_before_has_just_spoilt_a_round` shows the third case, and `test_and_wherever_the_first_sound_mote_is` what is left of the first.

**Since 0.3.0.** No mote abstains and no round is left open, so the tests of those went with them. The spoilt round is the second case of `test_a_round_whose_root_dies_during_a_flight_leaves_no_gap`, in the same file. Both its cases are expected to fail. `test_and_wherever_the_first_sound_mote_is` now passes.

**A split mesh.** An independent scenario had 85 `current` motes on one side of a partition, of which `fly` counted 3, and three hours stayed `unconfirmed`. Each side had pages of its own. The flight's chain followed the other side, which had only just rejoined the roster, and so missed the frontier at which the first side's indexes began.
Any chain is sound. So where motes joined the roster at different times, the chain of the quorum that joined first is tried too, and the better stands. All 73 hours are then `complete`, on both radios. It costs a second chain in such flights. The test is `tests/drone/test_split_chains.py`.

**A restart, and a flight that sets few clocks.** A routine flight tells no time to the motes that it meets before most have agreed with its clock. Nothing then dated their runs, so an independent test found that a restart of all cost the hours up to the second flight.
Once its clock is trusted, a flight now notes when it met each such boot, by the boot's mark. A later visit that finds the same mark dates the boot's run by that. A rollback takes a restart, and so another mark. The uptime would have done too, but no mote's clock may date a loss.
It costs about 25 bytes of the record for each such mote. The tests are in `tests/drone/test_untold_time.py`.

**A bare quorum with a restarted mote.** Six of nine were met, and one had restarted, so only five covered that stretch. But a seal takes the votes of most of a roster. So half of all motes, if they have lost nothing, name every page that sealed there. A mote that has all those pages has lost no vote that matters, and now counts (`Coverage._horizons_of_stretches`).
No one mote's word that a page did not seal is taken for this. `model/verdicts.pml` has this rule as `HALF`, and the dating by a mark as `UNTOLD`, each [with mutants](../page-round.md#the-models). With one witness fewer, `tests/drone/test_half_stayed_up.py` finds a false `complete` in two histories. It changes nothing where a quorum is at most half of the motes.

**Why three cases stay.** In each, one cover would have to end at its flight's take-off, and the next begin at a loss that this flight or an earlier one dated, with no page to show the order.
Suppose that a page was called before that loss, and the motes that then lost it had voted. The others vote after their last visit, and it seals. The last flight meets only those that lost it. Every answer is the same as in the tests, and `complete` would be false.
Only the time for which a round has stood still speaks against that history, and safety waits on no timeout. A mote would have to promise the drone never to vote for a page that was called before the visit. That changes rule 6 of [the round](../page-round.md#the-rules-of-safety), and would spoil rounds throughout a long flight.
Promise 4 does not owe these hours. They are before the last flight's window, and no flight confirmed them three hours after their end.
