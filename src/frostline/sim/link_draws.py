"""Deciding whether a simulated frame gets over a link. Losses come in bursts, and differ by channel.

Each link has a random number, its *draw*, which lasts for an exponentially distributed time. It is looked at
only when a frame needs it. One that has run out is renewed then, and nothing is lost by skipping those in
between.
"""

import math
from typing import Final

from frostline.formats.board import Board
from frostline.formats.cc2420 import CHANNELS, DRONE_CHANNEL
from frostline.sim.channel import OutLinks
from frostline.sim.random_streams import stream

_DB_PER_LOG_ODDS: Final = 1.3  # the slope of delivery against signal strength


class _Link:
    """The random state that both directions of a link share: its current draw, and its gain on
    each channel.
    """

    def __init__(self) -> None:
        self.draw = 0.0
        self.renewed_at_s = -math.inf
        self.odds_factors: list[float] = []  # by channel, once one is needed
        self.redraws = 0  # of the gains, by the time of those factors


class LinkDraws:
    """Decides which frames get through each link. `links` gives the delivery rates on the drone's channel."""

    def __init__(self, links: list[OutLinks], board: Board, seed: int) -> None:
        self._deliveries = [dict(out) for out in links]
        self._best = max((delivery for out in links for _, delivery in out), default=1.0)
        self._burst_s = board.burst_ms / 1_000
        self._channel_db = board.channel_db
        self._redraw_s = board.redraw_hours * 3_600 or math.inf
        self._seed = seed
        self._random = stream(seed, "link draws").random
        self._links: dict[int, _Link] = {}

    def passes(self, sender: int, receiver: int, delivery: float, channel: int, at_s: float) -> bool:
        """Whether a frame sent at `at_s` on `channel` gets from `sender` to `receiver`.

        `delivery` is the link's rate on the drone's channel, as the faults in force leave it.
        """
        if channel != DRONE_CHANNEL and self._channel_db and delivery:
            delivery *= self.delivery(sender, receiver, channel, at_s) / self._deliveries[sender][receiver]
        if not self._burst_s:
            return bool(self._random() < delivery)
        link = self._link(sender, receiver)
        if at_s >= link.renewed_at_s:
            link.draw = self._random()
            link.renewed_at_s = at_s - self._burst_s * math.log(1 - self._random())
        return link.draw < delivery

    def delivery(self, sender: int, receiver: int, channel: int, at_s: float = 0.0) -> float:
        """The link's delivery rate on `channel` at `at_s`, with no fault in force."""
        link = self._link(sender, receiver)
        redraws = int(at_s / self._redraw_s)
        if not link.odds_factors or redraws != link.redraws:
            link.redraws, name = redraws, f"gains {redraws}" if redraws else "gains"
            rng = stream(self._seed, name, min(sender, receiver), max(sender, receiver))
            gains_db = [rng.gauss(0, self._channel_db) for _ in range(CHANNELS)]
            gains_db[DRONE_CHANNEL] = 0.0
            link.odds_factors = [math.exp(gain_db / _DB_PER_LOG_ODDS) for gain_db in gains_db]
        usual = self._deliveries[sender][receiver]
        weighted = usual * link.odds_factors[channel]
        return min(weighted / (weighted + 1 - usual), self._best)

    def _link(self, one: int, other: int) -> _Link:
        key = min(one, other) * len(self._deliveries) + max(one, other)
        link = self._links.get(key)
        if link is None:
            link = self._links[key] = _Link()
        return link
