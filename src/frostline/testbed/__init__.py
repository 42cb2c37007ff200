"""The simulator's world around real processes: on one machine, live, or on many."""
