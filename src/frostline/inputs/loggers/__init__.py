"""A logger's file of ground temperatures, as payloads for a mote (docs/loggers.md).

Makers differ in their title rows and headings, and all write a table. So there is one reader, and no make is
named to it. What a file leaves open is asked for by an option, and is never guessed.
"""
