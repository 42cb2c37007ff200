"""The seasons by which a round is judged, and a fixed set of torture seeds, in one table."""
