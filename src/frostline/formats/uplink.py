"""What a gateway keeps on its disk and uploads to the office (docs/gateway.md).

An upload is one byte of version and then a zlib stream. The stream is a series of records, each after its
length: first a `Heartbeat`, and then any number of `RoundNews` and `TakenBatch`. Integers are LEB128.

Any item may arrive twice, in any order, and from several gateways. Times are ages in seconds at the moment
of sending, so the office needs no gateway's clock to be right.

The *office* is the server that receives them. A *batch* is a group of a page's readings, and *news* of a
round is which motes it heard and whether it sealed.
"""

import zlib
from collections.abc import Iterable
from typing import NamedTuple

from frostline.formats.batch import BatchName
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.packing import Codec, pack_integers, split_integers

VERSION = 1
UPLOAD_BYTES_MAX = 1 << 20  # of an upload, both as it is sent and when it is decompressed
HEARTBEAT_S = 30 * 60  # a gateway that has nothing to send calls this often

# The states of a round.
UNDECIDED = 0  # the gateway has not heard the decision. Later news of the same round may have it
SEALED = 1
NOT_SEALED = 2
EMPTY = 3  # nobody had a reading to store


@named("gateway disk number waiting_bytes oldest_age_s lost_batches is_disk_full")
class Heartbeat(NamedTuple):
    """The first record of each upload: which gateway sends it, and the state of its disk and backlog."""

    gateway: int  # its mote's id
    disk: int  # 48 bits, drawn at random when the gateway's disk was first used
    number: int  # rises with each attempt from that disk, so a number that does not rise is a replay
    waiting_bytes: int = 0  # that are on the disk, and are not in this upload
    oldest_age_s: int = 0  # of the oldest of those items
    lost_batches: int = 0  # that the gateway took and had no room for, since the disk was first used
    is_disk_full: int = 0


@named("age_s tick nonce state can_seal batches stripe is_stormy heard", bytes)
class RoundNews(NamedTuple):
    """Which motes one round heard, and whether it sealed. Later news of a round adds to earlier news."""

    age_s: int  # since the round reached the gateway. The motes in `heard` were alive at about that time
    tick: int  # with `nonce`, the round's name, as in a `BatchName`
    nonce: int
    state: int
    can_seal: int  # enough motes were present for a seal
    batches: int  # in the round's page
    stripe: int  # a mote of another stripe is in `heard` only if it had readings in the round
    is_stormy: int  # links were fading or losing most frames, so living motes may be missing from `heard`
    heard: bytes  # a bit for each id, lowest first. It is empty if the list did not reach the gateway

    def motes(self) -> list[int]:
        return [8 * at + bit for at, byte in enumerate(self.heard) for bit in range(8) if byte >> bit & 1]


@named("age_s tick nonce number max_age_hours content", bytes)
class TakenBatch(NamedTuple):
    """One batch of a page, sealed or not. `batch_check.unpack_batch(survey, name, content)` checks it."""

    age_s: int  # since the gateway took it
    tick: int
    nonce: int
    number: int
    max_age_hours: int
    content: bytes

    @property
    def name(self) -> BatchName:
        return BatchName(self.tick, self.nonce, self.number, self.max_age_hours)


Item = RoundNews | TakenBatch


class Upload(NamedTuple):
    """The body of one request to the office. With no items it is only a heartbeat."""

    heartbeat: Heartbeat
    items: tuple[Item, ...] = ()

    @property
    def news(self) -> list[RoundNews]:
        return [item for item in self.items if isinstance(item, RoundNews)]

    @property
    def batches(self) -> list[TakenBatch]:
        return [item for item in self.items if isinstance(item, TakenBatch)]


_CODEC: Codec[Heartbeat | Item] = Codec([Heartbeat, RoundNews, TakenBatch])


def bitmap_of(motes: Iterable[int]) -> bytes:
    """Pack mote ids as a bitmap, as `RoundNews.heard` has them."""
    bits = sum(1 << mote for mote in sorted(set(motes)))
    return bits.to_bytes(-(-bits.bit_length() // 8), "little")


def pack_item(item: Item) -> bytes:
    return _CODEC.pack(item)


def parse_item(raw: bytes) -> Item:
    item = _CODEC.unpack(raw)
    if isinstance(item, Heartbeat):
        raise Malformed("an upload has a second heartbeat")
    is_named = item.tick < 1 << 24 and item.nonce < 1 << 32
    if isinstance(item, TakenBatch):
        is_possible = max(item.number, item.max_age_hours) < 256
    else:
        is_possible = item.state <= EMPTY
    if not (is_named and is_possible):
        raise Malformed("an item of an upload has an impossible field")
    return item


def pack_upload(upload: Upload) -> bytes:
    records = [_CODEC.pack(upload.heartbeat), *map(pack_item, upload.items)]
    return bytes((VERSION,)) + zlib.compress(b"".join(pack_integers([len(one)]) + one for one in records))


def parse_upload(raw: bytes) -> Upload:
    """Unpack an upload. Raises `Malformed` if it is too long, or is not what `pack_upload` makes."""
    if raw[:1] != bytes((VERSION,)):
        raise Malformed(f"this is no upload of version {VERSION}")
    inflater = zlib.decompressobj()
    try:
        data = inflater.decompress(raw[1:], UPLOAD_BYTES_MAX)
    except zlib.error:
        raise Malformed("an upload is damaged") from None
    if not inflater.eof or inflater.unused_data:
        raise Malformed("an upload is cut short, or too long")
    records = _records_in(data)
    heartbeat = _CODEC.unpack(records[0] if records else b"")
    if not isinstance(heartbeat, Heartbeat):
        raise Malformed("an upload begins with no heartbeat")
    return Upload(heartbeat, tuple(map(parse_item, records[1:])))


def _records_in(data: bytes) -> list[bytes]:
    records, at = [], 0
    while at < len(data):
        head = data[at : at + 3]  # the most that a length takes
        (length,), rest = split_integers(head, 1)
        at += len(head) - len(rest) + length
        if at > len(data):
            raise Malformed("a record of an upload ends early")
        records.append(data[at - length : at])
    return records
