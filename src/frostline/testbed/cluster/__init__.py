"""A survey on many machines: hosts that run the motes, and one observer (docs/simulate.md).

A host's gateway process imports this package, so it must pull in nothing heavy.

No mote or host ever waits for the observer. A host keeps each event in a synced outbox until the observer has
it in its own log, and one that comes twice is known by its host, number and incarnation. A roster's version
must never stand for two sets of members, so the observer stores a flight's answers before it calls the roll.

Nobody can hold the clock. So the pace must leave a round trip between hosts well under a survey second, and
the busiest host some processor time in its busiest minute.
"""
