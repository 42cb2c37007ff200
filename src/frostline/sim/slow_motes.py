"""Motes whose calls take the time that their bytecodes would on the board (benchmarks/radio.md)."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from frostline.formats.survey import MoteConfig
from frostline.mote.ports import Flash, MoteFactory, MoteProtocol
from frostline.mote.protocols import is_a_round, with_shape
from frostline.sim.bytecodes import Bytecodes

_CALLS = "handle_radio", "handle_timer", "submit_reading", "submit_urgent_reading"


def provisioned(factory: MoteFactory) -> MoteFactory:
    """A factory whose motes are told the shape of their batches, as deployed motes are.

    They then spend no bytecodes on searching for it.
    """

    def boot(config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str) -> MoteProtocol:
        config = with_shape(config) if is_a_round(protocol) else config
        return factory(config, flash, rng, clock_s, protocol)

    return boot


class SlowMotes:
    """Wraps a `MoteFactory` so that each call into a mote takes the time of its bytecodes.

    A drone's visit takes no survey time, so its bytecodes take none either.
    """

    def __init__(self, factory: MoteFactory, bytecode_us: float) -> None:
        self._factory = factory
        self._bytecode_s = bytecode_us / 1e6
        self._bytecodes = Bytecodes()
        self._owed: Counter[int] = Counter()

    def __call__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str
    ) -> MoteProtocol:
        counted = partial(self._counted, config.mote)
        mote = provisioned(partial(counted, self._factory))(config, flash, rng, clock_s, protocol)
        for name in _CALLS:
            setattr(mote, name, partial(counted, getattr(mote, name)))
        return mote

    def take_busy_s(self, mote: int) -> float:
        """The processor time of the mote's calls since this was last asked."""
        return self._bytecode_s * self._owed.pop(mote, 0)

    def _counted(self, mote: int, call: Callable[..., Any], *arguments: object) -> Any:
        before = self._bytecodes.total
        try:
            with self._bytecodes:
                return call(*arguments)
        finally:
            self._owed[mote] += self._bytecodes.total - before
