"""The record of a run: one append-only log of events, and the files that are views of it."""
