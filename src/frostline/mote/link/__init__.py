"""The link layer: sending and receiving frames, the transmit budget, and what is known of each link."""
