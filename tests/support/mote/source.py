"""A flash of which a part cannot be read."""

from collections.abc import Collection

from frostline.sim.flash import MemoryFlash


class PartlyUnreadable(MemoryFlash):
    """Reads that begin at these addresses fail."""

    failing: Collection[int] = ()

    def read(self, offset: int, size: int) -> bytes:
        if offset in self.failing:
            raise OSError("Input/output error")
        return super().read(offset, size)
