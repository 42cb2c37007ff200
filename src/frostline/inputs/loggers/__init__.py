"""A logger's file of ground temperatures, as payloads for a mote (docs/loggers.md).

A logger is described once (`description`), and each of its files is checked against that (`reading`). A
heading supplies a depth, a unit or a zone only in a few exact forms, and a title never does. Whatever
stays open is asked, and is never guessed.
"""
