"""Who is compared, with what settings, for how long, and with what favours.

journal/peers.md has the trials behind the settings. No row takes much over ten minutes of one core.
"""

import random
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

from benchmarks.peers.flood import Flood
from benchmarks.peers.holdings import Coded, Holdings, Plain
from benchmarks.peers.oracle import Oracle
from benchmarks.peers.peer import Peer
from benchmarks.peers.routed import Copies, ErasureCode
from benchmarks.peers.spatial import SpatialGossip
from frostline.audit.record import Record
from frostline.formats.survey import MoteConfig

_COPIES = 40
_ROUNDS = 16  # at 14 an adversary finds a quorum that fails
_VAULT_HOURS = 24  # its roots move from round to round, so its busiest motes take long to even out
_TREES = "load-balanced Steiner trees and acknowledgements from an oracle"
_PATHS = "positions, load-balanced routes and acknowledgements from an oracle; rounds tuned on seed 1"


class Design(NamedTuple):
    boot: Callable[[Oracle, MoteConfig, random.Random], Peer]
    holdings: Callable[[Record, Mapping[int, bytes]], Holdings]


class Entrant(NamedTuple):
    title: str
    hours: int
    favours: str = "none"
    peer: Design | None = None  # or it is the vault's protocol of its name


ENTRANTS = {
    "flood": Entrant(
        "Trickle flooding (MPL)",
        6,
        "control messages from an oracle",
        Design(Flood, Plain),
    ),
    "copies": Entrant(f"{_COPIES} routed copies", 24, _TREES, Design(partial(Copies, copies=_COPIES), Plain)),
    "erasure": Entrant("Erasure code, 5 (n/k) ln k copies", 6, _TREES, Design(ErasureCode, Coded)),
    "erasure-lean": Entrant(
        f"Erasure code, {_COPIES} copies", 6, _TREES, Design(partial(ErasureCode, copies=_COPIES), Coded)
    ),
    "spatial": Entrant("Spatial gossip", 6, _PATHS, Design(partial(SpatialGossip, rounds=_ROUNDS), Coded)),
    "spatial-free": Entrant(
        "Spatial gossip, free coefficients",
        6,
        f"{_PATHS}; coefficients take no airtime",
        Design(partial(SpatialGossip, rounds=_ROUNDS, free_coefficients=True), Coded),
    ),
    "guided": Entrant("Vault: guided", _VAULT_HOURS),
}
