"""Uploads as a gateway would make them, with no mesh behind them."""

from collections.abc import Iterable, Sequence
from itertools import count

from frostline.formats import uplink
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.reading import sign_reading, tick_of
from frostline.formats.survey import PAYLOAD_BYTES, Survey

_names = count(1)


def signed(survey: Survey, mote: int, at_s: float, payload: bytes = b"", salt: int | None = None) -> bytes:
    salt = next(_names) << 12 if salt is None else salt
    return sign_reading(survey.key_of(mote), mote, salt, at_s, payload.ljust(PAYLOAD_BYTES, b"\0"))


def batch(survey: Survey, readings: Sequence[bytes], age_s: int = 0) -> uplink.TakenBatch:
    name = BatchName(1, next(_names), 0, 0)
    return uplink.TakenBatch(age_s, *name, pack_batch(survey.mesh_key, name, readings, 1))


def news(
    at_s: float,
    heard: Iterable[int],
    age_s: int = 0,
    state: int = uplink.SEALED,
    stripe: int = 0,
    is_stormy: int = 0,
) -> uplink.RoundNews:
    """Of the round that began at this time. All gateways give that round one name."""
    can_seal = state != uplink.NOT_SEALED
    return uplink.RoundNews(
        age_s, tick_of(at_s), 7, state, can_seal, 1, stripe, is_stormy, uplink.bitmap_of(heard)
    )


def upload(gateway: int, *items: uplink.Item, **heartbeat: int) -> bytes:
    fields = {"disk": 1, "number": next(_names)} | heartbeat
    return uplink.pack_upload(uplink.Upload(uplink.Heartbeat(gateway, **fields), items))
