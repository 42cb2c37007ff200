"""A survey on real processes: one a mote, with channel shards between them (docs/simulate.md).

Mote processes import this package, so it must pull in nothing heavy.

On the ideal radio all motes run at once, against a scaled wall clock. No scheduler can time the frames of a
radio that sleeps in a compressed hour, so there they run in lock step: survey time stands still during each
call into a mote. That tests no processor's speed, and more cores do not help it.
"""
