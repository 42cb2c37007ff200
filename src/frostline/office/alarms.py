"""The events that the office tells people of."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S
from frostline.geo.geography import Geography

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
ENDINGS = "region_heard", "sealing_again", "gateway_heard"  # which go wherever their alarms went
_NAMED_MAX = 12


class Event(Struct, frozen=True):
    """An alarm, the end of one, or a notice. Times are survey seconds by the office's clock."""

    kind: Kind
    at_s: float
    motes: tuple[int, ...] = ()  # of whom it tells. A gateway is named by its mote's id
    since_s: float | None = None  # when those were last heard, the mesh last sealed, or the reading was taken
    reading: str = ""  # the id of an urgent one

    @property
    def is_alarm(self) -> bool:
        return self.kind not in _NOTICES


def describe(event: Event, geography: Geography, calendar: Calendar) -> str:
    """The event as a sentence, without a full stop at its end."""
    count, since = len(event.motes), "" if event.since_s is None else calendar.when(event.since_s / HOUR_S)
    names = name_motes(event.motes, geography)
    motes = f"{count:,} motes have" if count > 1 else "1 mote has"
    last_heard = f", last heard at {since}" if since else ""
    sentences: dict[Kind, str] = {
        "silent_region": f"{motes} fallen silent{last_heard}: {names}",
        "cut_off": f"{motes} gone out of reach{last_heard}, and may be dead or cut off: {names}",
        "region_heard": f"{motes} been heard again: {names}",
        "sealing_stopped": "Sealing has stopped" + (f" since the round of {since}" if since else ""),
        "sealing_again": "The mesh is sealing again",
        "gateway_unheard": f"Gateway {names} has not been heard since {since}",
        "gateway_heard": f"Gateway {names} is heard again",
        "gateway_disk_full": f"The disk of gateway {names} is full, so new readings must wait for a flight",
        "false_readings": f"Gateway {names} has sent false readings, so a mote may be captured",
        "office_disk_full": "The office's disk is full or has failed, so the gateways keep their readings",
        "urgent_reading": f"Mote {names} has taken an urgent reading at {since}",
    }
    sentences["silent_motes"], sentences["motes_heard"] = (
        sentences["silent_region"],
        sentences["region_heard"],
    )
    return sentences[event.kind]


def name_motes(motes: Sequence[int], geography: Geography) -> str:
    more = f" and {len(motes) - _NAMED_MAX:,} more" if len(motes) > _NAMED_MAX else ""
    return ", ".join(map(geography.label, motes[:_NAMED_MAX])) + more
