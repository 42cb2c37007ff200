"""Make a flash misread during an upgrade."""

import os
from contextlib import contextmanager

import pytest

from tests.support.store.misreads import WRONG


@contextmanager
def misreading(starts, size, wrong):
    def read(file, length, offset, real=os.pread):
        data = bytearray(real(file, length, offset))
        for start in starts:
            hit = slice(max(start - offset, 0), max(start + size - offset, 0))
            data[hit] = map(WRONG[wrong], data[hit])
        return bytes(data)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", read)
        yield
