"""The drone's side of a survey: visiting motes, the roll call, decoding, and the archive.

`flight` runs one flight, `visit_client` one visit, and `collector` decides what to fetch. `state` is what the
drone remembers of rosters, keys, clocks and devices, and `archive` stores that with the readings.

A flight's *cover* is the span of time for which it fetched all that sealed. A mote's *horizon* is the time
since which it has lost no share, and a *stamp* is the time that it signed into a reading.
"""
