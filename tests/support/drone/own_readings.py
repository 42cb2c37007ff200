"""Make a mote misread its own readings during a visit."""

from frostline.formats.survey import BLOCK_BYTES
from tests.support.stored import blocks_of


def misread(patch, host, how, offset, size, block=-1):
    """For a while, in one block of its readings. The flash itself stays as it is."""
    start, read = (
        blocks_of(host.mote.state.store.readings.stream)[block] * BLOCK_BYTES + offset,
        host.flash.read,
    )

    def read_wrongly(address, length):
        hit = range(max(start - address, 0), min(start + size - address, length))
        if hit and how == "error":
            raise OSError("it cannot be read")
        wrong = {"ones": 0xFF, "zeros": 0}
        true = read(address, length)
        return bytes(wrong.get(how, one ^ 0x10) if at in hit else one for at, one in enumerate(true))

    patch.setattr(host.flash, "read", read_wrongly)
