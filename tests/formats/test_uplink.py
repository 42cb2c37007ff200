"""The bytes of a gateway's upload."""

import random
import zlib

import pytest

from frostline.formats import uplink
from frostline.formats.malformed import Malformed
from frostline.formats.uplink import Heartbeat, RoundNews, TakenBatch, Upload, pack_upload, parse_upload

_UPLOAD = Upload(
    Heartbeat(17, 2**48 - 1, 5, 900, 3_600),
    (
        RoundNews(40, 7, 2**31, uplink.SEALED, 1, 2, 0, 1, uplink.bitmap_of([0, 9, 2_999])),
        TakenBatch(30, 7, 2**31, 1, 3, bytes(range(256))),
    ),
)


def test_an_upload_reads_back():
    upload = parse_upload(pack_upload(_UPLOAD))
    assert upload == _UPLOAD
    assert upload.news[0].motes() == [0, 9, 2_999]
    assert upload.batches[0].name == (7, 2**31, 1, 3)


def test_an_upload_that_is_cut_or_prolonged_is_refused():
    raw = pack_upload(_UPLOAD)
    for bad in [raw[:length] for length in range(len(raw))] + [raw + b"\0"]:
        with pytest.raises(Malformed):
            parse_upload(bad)


def test_an_upload_that_inflates_beyond_the_limit_is_refused():
    huge = Upload(_UPLOAD.heartbeat, (TakenBatch(0, 1, 1, 0, 0, bytes(uplink.UPLOAD_BYTES_MAX)),))
    with pytest.raises(Malformed, match="too long"):
        parse_upload(pack_upload(huge))


def test_altered_records_are_refused_or_give_items_that_can_be_used():
    rng, data, refused = random.Random(1), zlib.decompress(pack_upload(_UPLOAD)[1:]), 0
    for _ in range(2_000):
        altered = bytearray(data)
        altered[rng.choice([rng.randrange(40), rng.randrange(len(data))])] = rng.randrange(256)
        try:
            upload = parse_upload(b"\1" + zlib.compress(altered))
        except Malformed:
            refused += 1
        else:
            assert all(len(batch.name.pack()) == 9 for batch in upload.batches)
    assert 0 < refused < 2_000
