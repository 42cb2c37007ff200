"""Make a flash fail at a given place."""

import errno
import os

from frostline.formats.limits import BLOCK_BYTES


def fail_at(patch, call, address):
    real = getattr(os, call)

    def failing(descriptor, what, offset):
        start, size = (offset, what) if call == "pread" else (offset - offset % BLOCK_BYTES, BLOCK_BYTES)
        if 0 <= address - start < size:  # a disk writes whole pages
            raise OSError(errno.EIO, "Input/output error")
        return real(descriptor, what, offset)

    patch.setattr(os, call, failing)
