"""What a mote pays as the survey grows (journal/scale.md)."""
