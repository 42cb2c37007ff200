"""How many batches a root takes on for the flash's sake. Its own stands for that of any mote.

A round is protected for a window from its seal, however old its readings are. So a backlog or an upload may
take only the room that the survey's usual rate will not need in any hour to come.
"""

from typing import NamedTuple

from frostline.formats.frames import SubtreeReport
from frostline.formats.survey import HOUR_S
from frostline.mote.batch_shape import BatchShape
from frostline.mote.source import PENDING_MIN, pending_max
from frostline.mote.storage.retention import CAPACITY_BYTES, READING_FOOTPRINT
from frostline.mote.storage.store import Store

_RESERVED_READINGS = 2 * PENDING_MIN  # of each mote, so that on a full flash they wait, and are counted
_UPLOAD_S = 3 * HOUR_S  # of the usual rate, which an upload may take before it has become a backlog
_UPLOAD_SHARE_MAX = 0.25  # of the flash that a window leaves over
_UNEVEN = 2  # times the mean backlog, which many motes may have while the root has none


class FlashRoom(NamedTuple):
    batches: int  # for this round
    spare_batches: int  # beyond what the usual rate will need


def flash_room(store: Store, shape: BatchShape, report: SubtreeReport) -> FlashRoom:
    retention = store.retention
    bytes_per_s = retention.flash_bytes / retention.period_s

    def bytes_of(readings: int) -> float:
        return max(readings - len(store.pending), 0) * READING_FOOTPRINT

    reserved = min(_RESERVED_READINGS, pending_max(retention) // 2)
    pending = max(reserved, _UNEVEN * report.backlog // report.motes)
    # What this root has only as copies, as after a wipe, the others must keep.
    room = least = store.room_for_copies_bytes() - bytes_of(pending)
    for left_s, freed in sorted(store.expiries()):
        least = min(least, room - left_s * bytes_per_s)
        room += freed
    least = min(least, room - retention.flash_bytes)
    if report.backlog <= shape.readings:  # or else an upload has had its share
        least -= min(_UPLOAD_S * bytes_per_s, _UPLOAD_SHARE_MAX * (CAPACITY_BYTES - retention.flash_bytes))
    usual = min(HOUR_S * bytes_per_s, store.room_bytes() - bytes_of(reserved))
    return FlashRoom(int(max(least, usual, 0) // shape.footprint), int(max(least, 0) // shape.footprint))
