"""The rounds that a mote can run, by the name of their protocol. `--protocol` and a survey's file name one.

This is the only module that imports a round. To add one, subclass `Round` (rounds.py) and list it here.
"""

from frostline.designs import Designs
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.rounds import Round

DEFAULT_PROTOCOL = "guided"

ROUNDS: dict[str, type[Round]] = {DEFAULT_PROTOCOL: PageRounds}
RIVAL_ROUNDS: Designs[type[Round]] = Designs(
    "protocol", {}, rivals={"forest": "forest.rounds:ForestRounds"}, frozen={}
)


def round_of(protocol: str) -> type[Round]:
    """The class of round for this `protocol`. An empty name stands for the default."""
    return ROUNDS.get(protocol or DEFAULT_PROTOCOL) or RIVAL_ROUNDS[protocol]
