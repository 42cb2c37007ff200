"""All that this release knows of what releases 0.2.0 and 0.3.0 stored (formats 2 to 6).

Each thing of theirs is turned into today's once, where it comes in. So a mote knows no former format, and a
flight only one more coding of a share. journal/upgrade.md has the reasons.
"""
