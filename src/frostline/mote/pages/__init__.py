"""The default round, in which a leader gathers a page of readings, spreads it and counts the votes for it.

journal/page-round.md has its rules and their proof, and rounds.py a map of these files. The code's words are:

- A *page* is the readings of one round, in *batches* that are coded separately. It is no page of flash.
- A *turn* is a round: one election, gathering and decision.
- The *owner* is the round's leader, and an *heir* is a mote that it names to lead the next round.
- A *wave* is one flood from the leader, and the tree that it builds.
- A *branch* is a mote with all the motes below it in that tree.
- *Cargo* is readings on their way up to the leader. To *lift* them is to send them up.
- A *report* is a child's message to its parent, and an *offer* is a parent's to its child.
- The *terms* are the page's size and coding, which the leader fixes as it *closes* the page.
- The *forecast* is what one round found of the mesh, its load and its weather, for the next.
- A *piece* is one mote's share of the page, with receipts for its own readings, in transit.
- The *marks* are the bitmaps of the motes that are present and that have voted.
- The *outcome* is the leader's decision: the page has sealed, or is given up.
- A *train* is a burst of unacknowledged frames, each of which is a *car*.
- A *way* is a detour round a bad link, through a neighbour that is called a *helper*.
- A *twin* is a second device under one mote's id.
"""
