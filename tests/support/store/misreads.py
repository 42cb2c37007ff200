"""Ways in which a flash can read wrong with no error."""

from frostline.formats.limits import BLOCK_BYTES

SECTOR_BYTES = 512
WRONG = {"noise": lambda byte: byte ^ 0x55, "zeros": lambda _: 0, "ones": lambda _: 0xFF}


def misread(patch, flash, start, wrong):
    read = flash.read

    def wrongly(offset, size):
        data = bytearray(read(offset, size))
        hit = slice(max(start - offset, 0), max(start + SECTOR_BYTES - offset, 0))
        data[hit] = map(wrong, data[hit])
        return bytes(data)

    patch.setattr(flash, "read", wrongly)


def misread_blocks(patch, flash, blocks, wrong):
    for block in blocks:
        for start in range(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES, SECTOR_BYTES):
            misread(patch, flash, start, WRONG[wrong])
