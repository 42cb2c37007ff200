"""Noise on flash may look like an entry with one flipped bit."""

import random

import pytest

from frostline.drone.decode import decode
from frostline.formats.answer import pack_answer
from frostline.formats.limits import HOUR_S
from frostline.mote.store import entry
from frostline.mote.store.stream import Stream
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY
from tests.support.stored import address_of, horizon_among_sound_s, overwrite, pending_on, vote_in


def pass_for_one_bit(host: MoteHost, stream: Stream, position: int) -> None:
    noise = stream.entry_at(position).record[:-20] + random.Random(1).randbytes(20)
    packed = bytearray(entry.pack(noise, stream._seed_of(position)))
    packed[-10] ^= 1
    overwrite(host.flash, address_of(stream, position) + 1, bytes(packed))


@pytest.mark.parametrize("is_running", [False, True])
def test_a_codeword_that_was_corrected_wrongly_is_not_vouched_for(host: MoteHost, is_running: bool) -> None:
    pass_for_one_bit(host, host.mote.state.store.pages, *vote_in(host, 1))
    host = host if is_running else host.reboot()
    vote_in(host, 2)
    assert horizon_among_sound_s(host, 2) >= 60
    assert len(host.pull().shares) == 2, "most such entries are right, so it is still given"


def test_a_correction_is_dated_by_the_visit_after_its_round_however_late_it_is_read(host: MoteHost) -> None:
    address = address_of(host.mote.state.store.pages, *vote_in(host, 1)) + 30
    host.visit()
    vote_in(host, 2)
    overwrite(host.flash, address, bytes([host.flash.read(address, 1)[0] ^ 1]))
    for _ in range(2):
        host.wait(HOUR_S)
        assert 60 <= horizon_among_sound_s(host, 2) <= 62
        host = host.reboot()
        assert not host.mote.roster.is_in_doubt


def test_a_reading_that_was_corrected_wrongly_does_not_come_home(host: MoteHost) -> None:
    host.offer()
    sound = host.offer()
    pass_for_one_bit(host, host.mote.state.store.readings.stream, pending_on(host.mote)[0].address)
    decoded = decode(SURVEY, [pack_answer(SURVEY, host.visit())])
    assert [one.reading for one in decoded.readings] == [sound]
