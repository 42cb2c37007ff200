"""Time-slotted channel hopping with an Orchestra schedule, built as a peer to compare with."""
