"""What a mote keeps on flash, and its index of that in RAM."""
