"""A survey on real processes: one a mote, with channel shards between them (docs/processes.md).

Mote processes import this package, so it must pull in nothing heavy.
"""
