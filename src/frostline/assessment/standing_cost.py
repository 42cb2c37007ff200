"""What a battery pays all the time, besides the metered energy of its radio."""

from typing import NamedTuple

from frostline.audit.record import Record
from frostline.formats.survey import HOUR_S
from frostline.sim.meter import IDLE_MJ_PER_S

# A Telos mote, which has this radio, asleep with its timer running (Polastre, Szewczyk and Culler, IPSN 2005)
SLEEP_UA = 5.1
_SUPPLY_V = 3.0  # at which the radio's powers hold too


class StandingCost(NamedTuple):
    """The energy that a mote uses in an hour besides its radio's. `name` is a phrase that a page can use."""

    name: str
    mj_per_hour: float

    @classmethod
    def of(cls, record: Record, sleep_ua: float = SLEEP_UA) -> "StandingCost":
        if record.sleeps:
            return cls(f"a sleep current of {sleep_ua:g} µA", sleep_ua * _SUPPLY_V * HOUR_S / 1_000)
        return cls("idle listening", IDLE_MJ_PER_S * HOUR_S)
