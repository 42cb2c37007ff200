"""A mote's life as a file: all that its host gave it, and all that it did. Given the same, it does the same.

records.py    the file's records; codec.py has their bytes
recorder.py   makes traces of any `MoteFactory`'s motes
replayer.py   plays one again, under CPython or MicroPython, and compares
counting.py   counts the bytecodes of a replay
"""
