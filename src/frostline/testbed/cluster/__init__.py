"""A survey on many machines: hosts that run the motes, and one observer (docs/hosts.md).

A host's gateway process imports this package, so it must pull in nothing heavy.
"""
