"""Bytes that go to the parent beside a report. They are cut into n symbols and sent as rows of the outer
code, so any n fragments will do.
"""

from typing import NamedTuple
from zlib import crc32

from frostline.coding import outer
from frostline.coding.basis import combine, solve

ROWS = 128  # as many as one byte of a frame can name


class Cut(NamedTuple):
    """How so many bytes are cut for fragments that have `room` for so many."""

    size: int
    room: int

    @property
    def symbols(self) -> int:
        return -(-self.size // self.room)

    @property
    def symbol_bytes(self) -> int:
        return -(-self.size // max(self.symbols, 1))

    def row(self, content: bytes, number: int) -> bytes:
        return combine(
            outer.row(number, self.symbols), content.ljust(self.symbols * self.symbol_bytes, b"\0")
        )

    def join(self, fragments: dict[int, bytes], checksum: int) -> bytes | int:
        """The content, or how many more fragments that needs. Those of no further use are taken out."""
        for number in [number for number, data in fragments.items() if len(data) != self.symbol_bytes]:
            del fragments[number]
        symbols = self.symbols
        if len(fragments) < symbols:
            return symbols - len(fragments)
        rows = b"".join(outer.row(number, symbols) + data for number, data in fragments.items())
        content = ((solve(rows, symbols, symbols + self.symbol_bytes) if symbols else None) or b"")[
            : self.size
        ]
        fragments.clear()
        # It differs after a replayed fragment from before the child rebooted.
        return content if crc32(content) == checksum else symbols
