# The round of 0.3.0, and why its count is honest

This round numbers its motes by their places in one tree, and adds their votes up that tree. It is `mote/round/` and `mote/disseminate/`, and [the round of pages](page-round.md) is its successor.
[Rounds](rounds.md), [rough ground](rough-ground.md) and [grafting](grafting.md) tell how it came about. This page keeps the part of [the seal's proof](../docs/seal.md#the-count-is-honest) that is its own.
All its rules are written out in `git show a1ef43ab:docs/`, in the pages on the design, stability and the link layer.

## The states of a mote
```mermaid
stateDiagram-v2
    [*] --> SEEKING_PARENT
    SEEKING_PARENT --> COLLECTING: accepted by parent, started as root
    SEEKING_PARENT --> LEFT: gave up
    COLLECTING --> REPORTED: children reported
    COLLECTING --> DECIDED: decision
    COLLECTING --> LEFT: gave up
    REPORTED --> DISSEMINATING: assignment
    REPORTED --> DECIDED: decision
    REPORTED --> LEFT: gave up
    DISSEMINATING --> VOTED: vote ready
    DISSEMINATING --> DECIDED: decision
    DISSEMINATING --> LEFT: gave up
    VOTED --> DECIDED: decision
    VOTED --> LEFT: gave up
```

Giving up only lowers the count, so it is always safe.

## B is honest
- A mote votes only after its codewords are synced and read back, and only for batches whose share it has *solved for*. That is a rank
  test on what arrived, so it does not matter who sent what or how often frames were repeated.
- It votes once, under a random *join nonce* drawn when it joined, and but for a graft to one parent. The parent keeps one vote a child. A change of
  parent makes a different nonce, and an assignment or decision for another nonce is ignored. So no mote is counted twice, and
  no two counted motes have the same index. A mote that reboots and joins the same round again draws afresh, and
  after any boot but the first a join nonce has 34 bits, so it repeats one of an earlier life less than once in 2³² times.
- Two siblings can draw one nonce, and one take its parent's answer to the other for its own. So an assignment names each child by a *child key*, its
  nonce plus its id, and a parent keeps both unique among its children. A mote without an index sends no batch and seals nothing. A false index takes two
  such coincidences at once, each of 2⁻²⁰ at most for a pair of siblings.
- A frame's MAC binds its sender and the round's random name, so a replay is at worst a duplicate. So is a message that comes by a detour, since helpers
  hold the mesh key like anyone, and pass on its origin and its bytes unchanged.
- Silence only lowers B. No timeout can raise it.

## No id counts twice
Two devices under one id are *twins*. Each would take an index and vote, and a quorum has only one of them. So a report names the motes of its subtree that take an index (`mote/round/census.py`).
Twins meet at their nearest common ancestor, whose children's sets then overlap. It reports both as `uncounted`, and the root takes that many off B and off the members present.
A subtree whose names do not come is uncounted as a whole. A mote that reboots and is in two reports looks the same, and costs that round two votes.

A leaf is named by being the sender. A set of up to 24 bytes rides in the report, and a longer one goes as fragments of the outer code: 5 for all of 3,000 motes, and 44 for 30,000.
Sets take the RAM that codewords take later in the round, so ids from 40,952 on are not named.

The assignment names such an id, or one that has asked one parent under two nonces. That parent also tells the one that it refuses, by echoing its nonce. A mote that hears its own id logs `TwinFound`.
One device can also be in a round twice, and a round can be replayed, so the mote does more only if all of this holds:

- The mote has not booted, or forgotten a round, in the hour before it joined. And no root or parent names anybody in a round that is half an hour old.
- No mote between it and the root has changed its parent. One that has passes on no name.
- It is the root, or the round has answered a join nonce of this boot.

It then takes everything so far as lost, and ends its flash's life, by which the next flight names it. It `is_sure` if it is the root, or if its own assignment names it and follows a round in which this boot voted, or if this is the second such round.
A mote that is sure is `behind` for good. It casts no vote and starts no round, and only relays and seals its own readings. It keeps that in two blocks, and says so in `sensor status` and at every flight. A roll call writes it off.

When `fly` names twins, switch one of the two off, erase the flash of the other once the drone has what it holds, and call the roll. The drone also names a device that has missed its last visit to that id. [The journal](bugs/m4-twins.md) says what cannot be told apart.

## Grafts keep B honest
When a relay falls silent, its parent adopts its orphans. The relay may be alive all the same, and may already have counted them. Nothing below assumes that it is dead.

**Before the adopter has reported,** a graft is an ordinary join, under a fresh nonce. An orphan that has had its assignment never asks so, and one that gets it after asking takes the request back.
A mote whose readings the adopter has already taken is refused, lest another boot of it be told that its own have passed.
An orphan may then be in two reports, which wastes indices. But it takes one assignment and votes under one nonce, so it is counted once.

**After the assignment,** an orphan keeps its indices, and may be heard by several who would count it. So the count rests on the indices:

- A mote has at most one index in a round, over all its boots. An assignment reaches only motes that joined before the root made it, and names each by the nonce of one boot. No graft gives out an index.
- A vote counts only motes whose indices lie in the voter's range. That is true of a leaf, and a parent keeps it true.
  It adopts an orphan only if the orphan's range lies within a lost child's, and overlaps no living child's. It takes no vote from a child that it has given up.
  If it already has a vote for any of that range, the orphan is adopted only to hear the decision.
- So the votes that a mote adds are for ranges that overlap neither each other nor its own index. By induction, no index is in the root's count twice.

**On a radio that sleeps, a peer that was given up as silent may be taken back** when it speaks. A parent does so only while it is still calling for that child's orphans, and only if it has adopted nobody at all since.
It neither reports nor votes while it calls. So all is as it would be had it waited longer, and no rule here rests on how long a mote waits. An orphan takes its parent back only while it has no other, which is likewise only a longer wait.

A graft changes no mote's row, so m stays as it was. Nor does it give out a batch number, so two batches never share a name.
That is why there is no graft for a relay that is lost between its report and its assignment: nobody can know which numbers it gave out.

**An orphan's readings** went to the lost relay, whose record of them is gone. So each assignment says whether its sender forwarded all that those children sent, and the orphan passes that word on to its adopter.
It is told that its readings passed only if that word was yes, and all that the lost relay forwarded has passed. The word is good for one graft, and only from an orphan with an index, which shows whose child it was.
Such an orphan's nonce is 2³⁴ plus its id, which no other child can have, so it cannot take a sibling's decision for its own.

## Why no overload sustains itself
Load is rounds an hour times the cost of a round, and each has a bound that no failure can raise. Rounds draw on a token bucket, and a branch that is lost waits before it starts one.
A round takes only the batches that its relays have frames for, and the last 80 frames of a budget are for control. So a relay that is short of frames costs batches, and not its branch.
A failure at most doubles the rank that is sent, and searches are rationed. This is an argument and no proof, since it rests on estimates of links, which are too hopeful when heavy loss has just begun.
