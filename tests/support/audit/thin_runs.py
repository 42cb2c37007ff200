"""Two small surveys with thin shares, for runs that are checked."""

from frostline.coding import shares

VALLEY = {"name": "valley", "hours": 2, "motes": 300, "k": 80, "neighbours": 10, "loss": 0.1}
CAMP = VALLEY | {"motes": 64, "k": 16}


def few_seeds(key, page, mote, coding, weights_of=shares.weights_of):
    return weights_of(key, page, mote % 7, coding)
