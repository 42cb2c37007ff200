# A15: a flight gave living motes up, and its roll call wrote them off

**Found by** independent tests of the drone, of radios, of the rehearsal and of the admitted suspects.

| how it showed | cause | mend |
| --- | --- | --- |
| It landed in mid-route, though it met a new mote every 4 s | `--wait` began again only when a visit came to its end | It begins again at each new mote too. One round of calling and visiting counts for a third of it at most, so a long failed visit or a pause cannot use it up |
| Motes that had heard the drone for 20 s, unheard, were silent when it was overhead | Four calls a second took all 50 answers, and the drone never tried the frames that are kept for it | After 12 answers a mote answers every 2.5 s. The drone also [probes](a16-false-frames.md) motes that it has not heard |
| A sortie that heard one reply ended its flight as `CLOCK IN DOUBT: 0 of 0` | No votes counted as votes against | Such a sortie is as one that heard nobody. A first sortie or a whole flight says `UNDATED`, and does not blame the clock |
| One reset of the co-processor ended `fly` | Nothing caught `RadioDown`, on either kind of radio | The link opens its radio again, for up to `--wait` real seconds, and then the flight lands. After a long outage no roll call writes anybody off |
| The plan's `--wait` ran out over a landslide | It was reckoned with every mote alive | The roll call's outlasts half of all motes dead in a row, beyond which it would not stand. A pull's outlasts those that it can spare |
| A sortie was left out | Nothing told the drone how many there were | `--sortie 2/3`. The last is refused, before it takes off, until the others have been flown. Without numbers, a roll call that would write off a member is not called |

The motes' own tables of links cannot show that a sortie was left out, since after a landslide they list the dead for a while too.

**Tests.** `tests/device/test_in_the_air.py` flies through the real link on made-up time. The others are `test_and_with_each_new_mote_whose_visit_breaks_off` and `test_one_pause_of_the_drone_does_not_use_up_the_wait` in `tests/drone/test_encounters.py`, `test_a_flight_goes_on_when_its_coprocessor_is_back` in `tests/device/test_asleep.py`, `test_the_roll_calls_wait_outlasts_the_way_over_any_landslide` in `tests/plan/test_sorties.py`, and `test_a_sortie_that_is_left_out_is_asked_for` and `test_sorties_without_numbers_write_nobody_off` in `tests/device/test_sorties.py`.

**Cost.** A roll call in sorties writes the dead off only if the sorties have numbers. The plan's `--wait` for a roll call is about half of its route, and a roll call that misses anybody ends so long after its last mote. A paused flight's record gains a field, and an older one is read as before.

**A second mend.** A mote that had heard the drone for 200 s was still missed in a pass of 4 s, since calls and probes shared one allowance. A probe has a MAC, and a recording of it is new only once. So a mote now answers new ones every 1.5 s, beyond that allowance, until half of its budget is spent (`test_a_mote_that_has_heard_the_drone_for_minutes_is_met_in_four_seconds`).
That can cost a mote which the drone never hears some 700 frames an hour, where it cost 300.

**What no mend can do.** Promise 6 bounds what a mote may send to a drone that has not shown that it hears. So one that has answered unheard for about two minutes, and has spent half its budget, is heard only once in 15 s, and a drone that is over it for less may miss it. So is one that is seldom probed, since hundreds are yet to be met, and the drone does not know which is near. Recorded calls and probes can bring that about too. A drone whose radio is deaf and does not say so cannot tell the motes that it passed from dead ones. These are A15 in the README, with marked tests in `test_in_the_air.py`. [A pause is now noticed](sorties-that-fell-short.md).

**A third mend.** A mote that replied to a probe, under its own key, but whose visit never opened, was written off though the drone knew that it lived. It now stays on the roster, unless it lacks the newest key, and helps no roll call to stand (`test_a_mote_that_replies_only_to_a_probe_is_not_written_off`).
And a mote whose flash worked again had no frames until its next heartbeat. It now tries the flash when a drone calls, at most every 15 s (`tests/mote/test_budget_after_a_failure.py`). The earlier test wanted its frames back with no drone there, and would still fail: those for the mesh wait for the heartbeat, two minutes at most.

**A fourth mend.** The drone can tell which motes are near, since each that it meets lists its neighbours. While no call is answered, it now probes those too. With 2,000 motes yet to be met, and four seconds over each after the first, it meets six of six, where it met three (`test_so_are_the_neighbours_of_a_mote_that_was_met_among_thousands`).
That costs up to one probe every two seconds for each such neighbour. The first mote of a route has nobody to point to it, so that test is still expected to fail.
