"""Random linear network coding (RLNC) and an outer code, with no knowledge of motes."""
