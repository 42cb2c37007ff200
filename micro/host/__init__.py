"""A small host, which runs the mote under MicroPython over a co-processor. It is a pattern for a port."""
