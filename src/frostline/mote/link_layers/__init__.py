"""The link layers that `--link-layer` can pick. They implement mote/link/layer.py."""
