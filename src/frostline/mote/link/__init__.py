"""One hop: who the neighbours are, how good each link is, and the budget of frames."""
