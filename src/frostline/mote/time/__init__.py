"""The mote's own clock and its timers."""
