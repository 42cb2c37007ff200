"""A site file's boreholes and other sensors, from a logger's rows to a data centre's files (docs/loggers.md).

A *station* is a borehole or another sensor, and a *channel* is one of its depths or fields. A *record* is
what one deployment measured at one time. It travels as one reading, or as several *parts*.
"""
