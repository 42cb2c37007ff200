"""Leaves out of a batch the readings that the child itself sent up (*lifted*), and so already has.

A relay then pays for each reading once, up or down. Such an *abridged* batch is its head, a bit for each
reading that is left out, each reading or else a short key to it, and its tail. A digest of the whole batches
comes first, so that the child can check what it rebuilds.

A *batch* is a group of a page's readings that are coded together.
"""

from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.batch import Layout, bodies_of
from frostline.formats.cargo import body_in
from frostline.formats.hops import DIGEST_BYTES, digest_of

KEY_BYTES: Final = 4


def kept_max(page_weight: int) -> int:
    """The most bytes of lifted readings that a relay keeps. That leaves room for the batches to arrive."""
    return page_weight * 2 // 3


def key_of(body: bytes) -> bytes:
    return crc32(body).to_bytes(KEY_BYTES, "big")


def abridged(mesh_key: bytes, batches: list[bytes], keys: list[bytes]) -> bytes:
    """The batches, with a key in place of each reading that the child already has.

    `keys` are those of the child's readings. Each key that is used is removed from that list.
    """
    parts = [digest_of(mesh_key, b"".join(batches))]
    for batch in batches:
        layout = Layout(batch)
        starts, bits, readings = layout.starts, bytearray(-(-len(layout.lengths) // 8)), []
        for at, body in enumerate(layout.bodies()):
            if (key := key_of(body)) in keys:
                keys.remove(key)
                bits[at // 8] |= 1 << at % 8
                readings.append(key)
            else:
                readings.append(batch[starts[at] : starts[at + 1]])
        parts += [batch[: starts[0]], bytes(bits)] + readings + [batch[starts[-1] :]]
    return b"".join(parts)


def not_in(batches: list[bytes], lifted: list[bytes]) -> list[bytes]:
    """Those of the `lifted` readings that are in none of these `batches`."""
    keys = {key_of(body) for batch in batches for body in bodies_of(batch)}
    return [one for one in lifted if key_of(body_in(one)) not in keys]


def restored(mesh_key: bytes, data: bytes, sizes: list[int], lifted: list[bytes]) -> bytes:
    """Rebuild whole batches from the abridged `data`, or return b"" if that fails.

    `sizes` are the batches' lengths. The readings that were left out are taken out of `lifted`.
    """
    keys = [key_of(body_in(one)) for one in lifted]
    digest, data, parts = data[:DIGEST_BYTES], data[DIGEST_BYTES:], []
    for size in sizes:
        if not data:
            break
        layout = Layout(data)
        starts = layout.starts
        parts.append(data[: starts[0]])
        end = starts[0] + -(-len(layout.lengths) // 8)
        if end > len(data):
            return b""
        for at, length in enumerate(layout.lengths):
            is_key = data[starts[0] + at // 8] >> at % 8 & 1
            start, end = end, end + (KEY_BYTES if is_key else starts[at + 1] - starts[at])
            part = data[start:end]
            if is_key and part in keys:
                part = layout.own_bytes(body_in(lifted.pop(keys.index(part)))[:length])
                keys.remove(data[start:end])
            parts.append(part)
        start, end = end, end + max(size - starts[-1], 0)
        parts.append(data[start:end])
        data = data[end:]
    whole = b"".join(parts)
    return whole if digest_of(mesh_key, whole) == digest else b""
