"""The forest: a round that spreads one large page over the trees of many floods. It is `--protocol forest`.

The default round carries a whole page over the tree of its own flood, so one trunk limits it. Here motes keep
the trees of their last floods. A page is made of *sheets* of three batches. Each sheet is closed by its
*maker*, a mote near its sources, and spreads from there over one of the kept trees. The newest tree carries
only the roll, the terms and the votes, so a page has one flood and one vote however large it is.

rounds.py     which kind of turn is next, and where each message goes
trees.py      the kept trees, and what a sheet on each costs this mote
branch.py     a mote in a wave: making a sheet, passing grants down, and waiting for votes
owner.py      the leader: closing a page of sheets;  allotment.py  choosing a tree for each
spreading.py  carrying a sheet over a tree;  sheet.py  its coding;  messages.py  the bytes

journal/forest.md has what it gains, what it costs, and its rule of safety.
"""
