"""A gateway's mote: an ordinary mote whose round also takes every page, and the news of who was heard.

It hands those to its host, whose disk and uplink are in `frostline.gateway`. No ordinary mote imports this.

The *host* is the program that runs the mote, and gives it a radio, a flash and a clock.
"""

from collections.abc import Callable

from frostline.coding.primitives import Random
from frostline.formats.config import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.pages.gateway_rounds import GatewayRounds, Keep
from frostline.mote.ports import Flash
from frostline.mote.rounds import Round, RoundParts


class GatewayMote(Mote):
    """A mote that passes every page, and the news of each round, to its host's function `keep`.

    `is_behind` says whether a page would now have to wait for the uplink. Both are called from within the
    host's calls to the mote. With the two bound, this class is a `MoteFactory`.
    """

    def __init__(
        self,
        keep: Keep,
        is_behind: Callable[[], bool],
        config: MoteConfig,
        flash: Flash,
        rng: Random,
        clock_s: float,
        protocol: str = "",
    ) -> None:
        self._keep = keep
        self._is_behind = is_behind
        super().__init__(config, flash, rng, clock_s, protocol)

    def _round_of(self, protocol: str, parts: RoundParts) -> Round:
        return GatewayRounds(parts, self._keep, self._is_behind)
