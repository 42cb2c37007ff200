"""What a mote pays as the survey grows (docs/scale.md)."""
