# A page is counted under one roster

## The problem
A leader that learnt of a new roster in mid-round used to flood again, and count its closed page under that roster.
The model of [the late seal](late-seal.md#the-models) suggested that this could make a verdict false. It does, on the real code, with nine motes and a quorum of three:

1. A page is closed. Five motes and its source store it, and the other three are cut off, so it cannot seal.
2. A flight visits the five and the three. The five's shares are misread.
3. The five and the source stand still for four hours, and so do their clocks. The three store later pages.
4. A flight meets the three. They are a quorum that lacks the page, so it can never seal under that roster. The frontier moves past it.
5. The three die. A roll call writes them off, and the shares are misread again.
6. The leader counts the page under the new roster. The shares read back, and the source seals its reading.
7. The source dies and the shares are lost. The next flight calls the hour `complete` without the reading.

The fault is in step 6. A frontier says that no earlier page can seal unseen, and rests on the roster by which those pages are counted.
`tests/drone/test_roll_call_in_mid_round.py` plays this history, and failed before the change.

**Wrong guesses.** The history seemed to need two flights within one round of 27 minutes, but the leader measures those minutes by its own clock.
Then the roll call seemed to rule it out, since it fetches the shares of the motes that it visits. With no misreads the reading does come home. But no verdict may rest on a read being right.

## The options
| option | for | against |
| --- | --- | --- |
| **The leader gives a closed page up when the roster changes** | It removes a rule, and is L4 of the late seal | The readings of that one round go again in the next |
| The page must pass under both rosters | It would seldom cost a round | The tally needs two rosters, and a third may have stood between them |
| A mote votes again only for its latest page | It would seldom cost a round | The five motes above have stored no later page |
| No frontier outlasts a roll call | Only the drone changes | Each roll call would leave hours `unconfirmed` wherever a mote had restarted before it |

The first was built. The others were only reasoned about. A new roster that comes before the close still begins a new wave, at no cost.

## The model
`late.pml` with `OWN_ROUND` seals a page by the votes of its own round, among four motes of which one is faulty and one may be written off.
`late-own-round-and-a-roll-call` holds in 509,913 states. `late-mutant-page-is-counted-under-a-later-roster`, which is the old rule, finds the false `complete` after 157,925.

## A verdict that is not owed
A recorded history of eight daemons, with a quorum of four and a window of 12 hours, had hour 19 `complete` after a flight at 22.92, and `unconfirmed` after the next, at 34.38. No roster is to blame for that.

The first flight took off less than three hours after the hour's end, so its word stood only while it was the last. The second owed the hours of its window, from 22 on, and gave those from 20 on.
Two wipes and two twins had left it just four motes to count. One of those had been wiped earlier, and its new flash counted only from the visit at 19.275.
The first flight's frontier was in truth from about 22.6, but only motes' clocks said so. Visits showed only that it came after 18.61. So the two covers do not join, and the code is left as it is.
