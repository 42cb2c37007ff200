"""A flash in memory, from which an image is made or read."""

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES

ERASED = b"\xff"


class ImageFlash:
    def __init__(self, image: bytes = ERASED * FLASH_BYTES) -> None:
        self.image = bytearray(image)

    def read(self, offset: int, size: int) -> bytes:
        return bytes(self.image[offset : offset + size])

    def program(self, offset: int, data: bytes) -> None:
        self.image[offset : offset + len(data)] = programmed(self.read(offset, len(data)), data)

    def erase(self, block: int) -> None:
        self.image[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES] = ERASED * BLOCK_BYTES

    def sync(self) -> None:
        pass


def programmed(held: bytes, data: bytes) -> bytes:
    """Programming only clears bits."""
    return (int.from_bytes(held) & int.from_bytes(data)).to_bytes(len(data))
