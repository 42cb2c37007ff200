"""The host pays for the time that its radio spends on what may be the drone (docs/porting.md).

Anybody can send the drone's wake-up frames, so only a request that proves itself makes that time free.
"""

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.budget import TxBudget
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.link_layers.csl.on_time import frames_for

CREDIT_LOW_S = 1.0  # a radio has so much after a reset, and asks for more when it has less
_AT_ONCE = 20  # enough to stay alert while the drone visits a crowd of neighbours
_EVERY_S = 240
_FRAMES = frames_for(CREDIT_LOW_S * TICKS_PER_S)


class Credit:
    """Call `grant_s` at the end of each turn."""

    def __init__(self, budget: TxBudget) -> None:
        self._budget = budget
        self._proofs = budget.proofs
        self._grants = TokenBucket(_AT_ONCE, 1 / _EVERY_S)

    def grant_s(self, is_wanted: bool, monotonic_s: float) -> float:
        budget, now_s = self._budget, int(monotonic_s)
        is_proven, self._proofs = budget.proofs > self._proofs, budget.proofs
        if not is_wanted:
            return 0.0
        if is_proven:
            return CREDIT_LOW_S
        if budget.bulk_left() < _FRAMES or self._grants.tokens(now_s) < 1:
            return 0.0
        self._grants.spend(now_s, 1)
        for _ in range(_FRAMES):
            budget.charge()
        return CREDIT_LOW_S if budget.reserve() else 0.0
