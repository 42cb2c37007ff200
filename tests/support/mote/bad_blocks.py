"""A flash with blocks that are worn out."""

from frostline.formats.limits import BLOCK_BYTES
from frostline.sim.flash import MemoryFlash
from tests.support.small_mesh import fail


class Worn(MemoryFlash):
    worn = ()

    def program(self, offset, data):
        (fail if offset // BLOCK_BYTES in self.worn else super().program)(offset, data)

    def erase(self, block):
        (fail if block in self.worn else super().erase)(block)
