"""Other ways to keep readings in a mesh, measured beside the vault's own (journal/peers.md)."""
