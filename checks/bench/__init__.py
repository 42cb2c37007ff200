"""Seasons on real daemons and a real drone over UDP. They have no run folder, and so rules of their own."""
