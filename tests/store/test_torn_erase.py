"""A power cut may leave the header of the registers' oldest segment, and half of its entries."""

import pytest

from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.store.chip import ROOM_START, SEGMENTS, Chip
from frostline.mote.store.registers import KEYS, STATE, Registers
from frostline.mote.store.stream import Stream


class Flash:
    """Its power goes as it begins to erase."""

    def __init__(self):
        self.image = bytearray(b"\xff" * SEGMENTS * BLOCK_BYTES)

    def read(self, offset, size):
        return bytes(self.image[offset : offset + size])

    def program(self, offset, data):
        self.image[offset : offset + len(data)] = data

    def erase(self, block):
        raise EOFError

    def sync(self):
        pass


def boot(flash):
    chip = Chip(flash, len(flash.image), print)
    stream = Stream(chip, 0)
    for place in range(SEGMENTS):
        if header := chip.header_in(place):
            stream.claim(place, header)
        else:
            chip.free.append(place)
    stream.find_head()
    return chip, Registers(chip, stream)


@pytest.mark.parametrize(("block", "is_damage"), [(0, False), (1, True), (2, True)])
def test_lost_entries_are_damage_only_in_a_segment_that_is_kept(block, is_damage):
    _, registers = boot(flash := Flash())
    registers.put(KEYS, b"keys")
    with pytest.raises(EOFError):
        for count in range(256):
            registers.put(STATE, bytes([count]) * 100)
    start = block * BLOCK_BYTES + ROOM_START + 10
    flash.image[start : start + 20] = b"\xff" * 20
    chip, registers = boot(flash)
    assert registers.is_damaged == chip.is_damaged == is_damage
    assert registers.get(KEYS) == b"keys"
    assert registers.may_be_stale(STATE) == (registers.get(STATE)[0] != count) == (block == 2)


def test_nor_if_the_erase_has_taken_their_flags_too():
    _, registers = boot(flash := Flash())
    with pytest.raises(EOFError):
        for count in range(256):
            registers.put(STATE, bytes([count]) * 100)
    flash.image[ROOM_START : ROOM_START + 20] = b"\xff" * 20
    assert not boot(flash)[0].is_damaged
