# A model of standing

**The problem.** A thousand seeds of the torture had missed `rejoin-complete` and `half-roll-call`, which need only four motes and about ten events in the right order.
The rules that replaced the old ones came with a proof, but so had the old. The model, now [frozen with the tree round](../rivals/README.md#the-tree-round), tries every order.

## What it found
The new rules were attacked while they were written. Three holes were closed, and each is now a mutant that must be caught.

| hole | found by | mend |
| --- | --- | --- |
| After a roll call cut short, two rosters seal, and a round of the old one vouches for a mote that was rolled back from the new. | reasoning | A newer roster brings the doubt back (`vouched_boot`). |
| That mote also became a witness, and stayed one under the roster that it had forgotten. | reasoning, then the search | A witness outlasts an adoption only in its first life, or once admitted. |
| `vouched_boot` was in RAM. A wiped mote that had been vouched for pledged as a guest under the newer roster, crashed, and was vouched for again. | the search alone, in 6 s | It is on flash. |

The third had been argued to be safe, twice. Its trail has a roll call, five rounds, a wipe and a crash.

## Making it fit
| step | states |
| --- | --- |
| No clocks: one watched batch, and moments as bits. Motes sorted and rounds renamed. Two roll calls, with a step for each mote that joins a round | 20,900,000 |
| The same with a round as one step, and the drone admitting as early as it may | 540,000 |
| *Three* roll calls, once names that can no longer be vouched for are merged, and the search stops where too few could be blind | 680,000 |

Those figures are for the rules as first designed, which had fewer bits. Losses together with two roll calls were stopped unfinished at 8 million states. So the larger searches observe one mote, and
check a stricter claim of it alone. The others then need no snapshots, so all four can lose their flash in one search. It also makes three motes worth searching, since one wrong mote is a failure.

One search with everything was never within reach, and an inexact one (Spin's bitstate) would not have been the exhaustive check that was wanted. So there are many, each with its bounds.

## Wrong guesses
- That a mote with a newer roster could pledge in an older round, and so join two chains of rounds. The design allowed it, but the code had always refused such an invitation, in a module
  that said that nothing in it bore on safety. The mutant `joins-old-rounds` shows that it does.
- That breadth-first search would give short trails everywhere. It stores the choices inside a round as well, and passed 6 GB within a minute where depth-first search took 6 s.
  It is used only where the trail is told.
- That three motes would show every mutant. `witness-outlasts-rollback` survived 10 million states of them. It needs four, and a loss at a mote that is *not* the observed one, which no search had. `others-losses` was added for it.
