"""The events that the office tells people of."""

from typing import Literal

from msgspec import Struct

Kind = Literal[
    "silent_region",
    "silent_motes",
    "cut_off",
    "region_heard",
    "motes_heard",
    "sealing_stopped",
    "sealing_again",
    "gateway_unheard",
    "gateway_heard",
    "gateway_disk_full",
    "false_readings",
    "office_disk_full",
    "urgent_reading",
]
# A mote with a poor link comes and goes, which should wake nobody.
_NOTICES = "silent_motes", "motes_heard"


class Event(Struct, frozen=True):
    """An alarm, the end of one, or a notice. Times are survey seconds by the office's clock."""

    kind: Kind
    at_s: float
    motes: tuple[int, ...] = ()  # of whom it tells. A gateway is named by its mote's id
    since_s: float | None = None  # when those were last heard, or when the mesh last sealed
    reading: str = ""  # the id of an urgent one

    @property
    def is_alarm(self) -> bool:
        return self.kind not in _NOTICES
