"""Scenario files, and how one becomes a list of motes, links, readings, faults and flights."""
