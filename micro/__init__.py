"""Holds the mote's source to MicroPython: compiles it, runs it in a capped heap, and compares the two."""
