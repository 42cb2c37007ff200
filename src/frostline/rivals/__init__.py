"""The designs that the defaults are measured against. The wheel leaves them out (rivals/README.md)."""
