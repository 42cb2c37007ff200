"""What a survey will cost before a mote is placed, and where more motes would help (docs/planning.md)."""
