"""A round: one run of the commit in two phases that seals readings. Begin with states.py and round.py."""
