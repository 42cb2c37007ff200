"""A reading's flag of urgency is signed, and outlasts its id, the flash and a batch."""

import random

import pytest

from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.batch_check import unpack_batch
from frostline.formats.limits import FLASH_BYTES, SOURCES_MAX
from frostline.formats.reading import (
    IN_DOUBT,
    SALTS,
    URGENT,
    URGENT_BIT,
    describe_reading,
    is_authentic,
    is_marked_in_doubt,
    is_marked_urgent,
    is_urgent,
    raw_of,
    reading_id,
    salt_of,
    sign_reading,
    source_of,
)
from frostline.mote.notices import id_in
from frostline.sim.flash import blank
from tests.support.drone.synthetic import SURVEY
from tests.support.store.chips import Logger
from tests.support.stored import address_of

FLAGS = [0, URGENT, IN_DOUBT, URGENT | IN_DOUBT]


def signed(source, salt):
    return sign_reading(SURVEY.key_of(source), source, salt, 3600, b"frost".ljust(64, b"\0"))


@pytest.mark.parametrize("flags", FLAGS)
def test_the_flags_come_back_from_the_bytes_and_from_the_id(flags):
    for source, salt in (0, 0), (SOURCES_MAX - 1, SALTS - 1), (7, 512):
        raw = signed(source, salt | flags)
        name, its_source, at_s, payload = describe_reading(raw)
        assert (its_source, source_of(raw), at_s, salt_of(name)) == (source, source, 3600, salt | flags)
        assert is_urgent(raw) == is_marked_urgent(name) == bool(flags & URGENT)
        assert is_marked_in_doubt(name) == bool(flags & IN_DOUBT)
        assert raw_of(name, payload) == raw


def test_no_relay_can_change_the_flag():
    readings = [signed(7, flags) for flags in FLAGS]
    name = BatchName(1, 2, 0, 0)
    assert unpack_batch(SURVEY, name, pack_batch(SURVEY.mesh_key, name, readings, 8)) == readings
    for raw in readings:
        assert is_authentic(SURVEY, raw)
        assert not is_authentic(SURVEY, bytes([raw[0] ^ URGENT_BIT]) + raw[1:])


@pytest.mark.parametrize("first_flags", [0, URGENT])
def test_urgent_and_other_readings_share_a_segment_and_outlast_a_flipped_bit(first_flags):
    rng, logger = random.Random(first_flags), Logger(blank(FLASH_BYTES))
    readings = [signed(7, 2 * n | (rng.choice(FLAGS) if n else first_flags)) for n in range(40)]
    positions = [logger.store.add_reading(raw, 0) for raw in readings]
    for position in positions[::3]:
        logger.store.readings.seal(position)
    for position in positions[::2]:
        address = address_of(logger.store.readings.stream, position) + rng.randrange(20)
        logger.flash.overwrite(address, bytes([logger.flash.read(address, 1)[0] ^ 1 << rng.randrange(8)]))
    stream = logger.boot().readings.stream
    found = [(id_in(one.record), one.is_flagged) for one in map(stream.entry_at, positions)]
    assert found == [(reading_id(raw), n % 3 == 0) for n, raw in enumerate(readings)]
    assert not stream.flagged_elsewhere
