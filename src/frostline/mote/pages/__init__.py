"""The default round, in which a leader gathers a page of readings, spreads it and counts the votes for it.

journal/page-round.md has its rules and their proof, and rounds.py a map of these files. The code's words are:

page      the batches of readings of one round. It is no page of flash
turn      a round: one election, gathering and decision
owner     the round's leader, which is the root of its tree
heir      a mote that the leader names to lead the next round
wave      one flood from the leader, and the tree that it builds
branch    a mote with all the motes below it in that tree
cargo     readings on their way up to the leader. To *lift* them is to send them up
report    a child's message to its parent
offer     a parent's message to its child
terms     the page's size and coding, which the leader fixes as it closes the page
forecast  what one round found of the mesh, its load and its weather, for the next
piece     one mote's share of the page, with receipts for its own readings, in transit
marks     the bitmaps of the motes that are present and that have voted
outcome   the leader's decision: the page has sealed, or is given up
train     a burst of unacknowledged frames, each of which is a *car*
way       a detour round a bad link, through a neighbour that is called a *helper*
twin      a second device under one mote's id
"""
