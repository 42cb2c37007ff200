"""A survey on many machines, with no master (docs/hosts.md).

A host's gateway process imports this package, so it must pull in nothing heavy.
"""
