"""The default link layer for a radio that sleeps. docs/link-layer.md describes it."""
