"""A radio co-processor: a microcontroller that keeps the time and carries out timed orders.

docs/porting.md is the protocol's specification.

orders.py     timed orders and their outcomes, as plain data
messages.py   what the host and the co-processor say to each other
line.py       messages as checked frames on a serial line or a socket
session.py    the host's end of the protocol
port.py       a mote's radio and clock, for the daemon
drone.py      the drone's radio and clock, for a flight
"""
