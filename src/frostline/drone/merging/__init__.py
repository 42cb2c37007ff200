"""Merging several archives into one.

`merge` pools their rows, and `branches` combines what they remember of rosters, keys, clocks and devices.
"""
