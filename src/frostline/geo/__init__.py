"""Places on the Earth: where motes are and what they are called, and the files of a GIS."""
