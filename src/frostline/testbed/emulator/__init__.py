"""`frostline radios`: emulated radio co-processors for a bench of daemons and a drone (docs/porting.md).

radios.py        the testbed's radios on one air, and their meter
visits.py        the frames between the drone and the motes
coprocessor.py   the co-processor's end of the protocol, for one host
server.py        the socket, and the loop that lets time pass
"""
