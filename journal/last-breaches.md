# The last breaches of 0.2.0

[The third hunt](third-hunt.md#what-is-left) left five histories that broke promises 1 to 6. One is now closed, three are narrower, and one is as it was.
[The promises](../docs/known-issues.md) say what is left, and why. Options without a figure were weighed on paper.

| history | now | test, which fails without the mend |
| --- | --- | --- |
| a lost block and a clock that goes to and fro expire readings early | closed | `test_nor_if_the_notes_of_its_set_backs_are_lost` |
| a lost block undoes the setting of a clock | it takes two blocks | `test_no_one_block_holds_the_setting_of_the_clock`, and the season `lost_setting` |
| a quorum is set up again from copies | it takes most of the roster | `test_a_quorum_that_is_set_up_again_before_any_flight_vouches_for_nothing` |
| a flight leaves open a round that stores nothing | it takes a round whose decision the next flight cannot learn | the season `a_flight_in_a_round_that_is_aborted` |
| two boards under one id | as it was | none |

## Early expiry
The records of set-backs were lost, and a later state, whose time had raced, was not.

| option | why not, or why |
| --- | --- |
| the sum of all set-backs in each state | Each reading needs the sum too, which is a new format. And a boot also takes its time from codewords and readings that are newer than the last state |
| expire only when the hardware clock agrees | One long jump forward defeats it |
| make every pending reading new after any damage | Late by up to a window for two flipped bits, and a whole backlog would become urgent |
| **treat each gap in the log as a set-back of its own length** | Chosen. It writes nothing, so no power cut can undo it, and every boot comes to the same ages |

It also covers single records that are damaged, which had the same fault. In the season that found it, 18 readings had expired early, and now none does.

## The setting of a clock
| option | why not, or why |
| --- | --- |
| flag the readings of a mote that has found a loss | It needs a bit in each reading, and the time is still wrong |
| open a new block at every visit | It wears the flash of every mote, though few clocks change |
| remember in RAM that there are two copies | A running mote does not notice that one of them is lost |
| **read the older copy at each visit, and open a block if it is lost or differs** | Chosen. It also mends a power cut between the two writes, at the next visit |

## First images
The promises let a mote be `behind` after any boot, and so after its first. [An earlier page](operator-mistakes.md#first-images) had read them as owing `current` to a mote that is switched on late. That was the wrong guess.

| a first image vouches once | why not, or why |
| --- | --- |
| it has voted in a round that names no `previous` | A copy that becomes root names none |
| a quorum of witnesses prove that round the first | The history has a quorum of copies. The model finds it (`mutant-a-quorum-begins-a-survey`) |
| **most of the roster do, and a quorum** | Chosen. It is the proof of any boot, with one more condition at the root |
| every voter does, or enough to seal | A gradual deployment has no vote to spare in its first round, so one restarted mote would leave all `behind` |
| no member of the round has ever voted | The narrowest, and it needs no decision. But it takes a new field in every subtree report |
| the drone has met most of the roster | A first flight over a quorum would not be `complete` |
| the drone has met the mote before it first votes | The only one that leaves nothing. But nothing would seal before the first flight |

**What it costs.** The simulator's motes were given a device's first image, and switched on together on reference basins with the radio always on. A flight came at hour 1.4.
Every mote was `current` in all 30 runs: 12 seeds of 300 motes and 3 of 3,000, each on rough and on harsh ground. A gradual deployment was played only with six motes.
There the first round comes as soon as enough are on to seal, so at 3,000 motes up to about three in ten would miss it. That is arithmetic. They are `behind` for a window, and the rest are over twice a quorum.

The black-box season `daemons-planted` planted the very fault that is now harmless. It now gives every mote its image back, and lets them run a round.

The season `daemons` then failed `every_mote_counts_again`, in 4 cases of 206. Its mote 29 is cut off from its first boot on, and was `behind` at four flights. The rule did not take a first boot for a boot.
It now does, for a mote that is cut off or paused as the first reading seals, and for no other. That mote is still owed `current` a window after a roll call first hears it.

## A round that stores nothing
It had been argued and not played. With 60 motes and a window of 4 hours, hour 0 lapsed in two ways: when the root aborted the round for want of motes, and when the root was destroyed just after the flight.

| option | why not, or why |
| --- | --- |
| **motes remember the rounds that they heard end with nothing stored** | Chosen. The drone settles them as it does any other. The last 8 take 56 bytes of RAM and no flash, since a mote that forgets only costs a verdict. Neither 64 nor 16 fitted: a small survey on the sleeping radio had only 100 bytes of its 64 KB to spare |
| the root tells the drone that it has assigned nothing yet | A flight that stops at a quorum seldom meets the root |
| a later proof of continuity passes over the round | It leaves open that the round was assigned before that proof's `previous`, or after its own round |
| a visited mote abstains | It closes the history, and the archive would need no open rounds at all. But a testbed's flight visits every mote at once, and so would fail each round that it met |
| a visited mote marks its vote, and the decision then seals only the readings of sources that were visited too | The drone has those readings already, so a flight over the whole basin would delay nothing. It changes the vote and the decision, and was not built |

The season in which the root is destroyed still lapses. It is `a_flight_in_a_round_that_is_aborted`, with mote 46 destroyed at hour 1.398 in place of the freeze.

## Two boards under one id
A vote is a count, so no mote can see that it holds one id twice, unless both boards join the same parent. A list of ids in each subtree report would show it. That is up to 375 bytes near the root of 3,000 motes, and was not built.
