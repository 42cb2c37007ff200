"""A seeded load on real daemons under faults, and a checker of its record. Neither imports the vault."""
