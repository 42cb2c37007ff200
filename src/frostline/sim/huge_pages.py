"""Ask Linux to back this process's memory with huge pages.

Every reception visits a few dozen small objects of a mote that has not run for a while, and with ordinary
pages most of those visits also miss the processor's table of addresses (journal/simulator-speed.md). The
contents of memory do not change, and where the system cannot or will not do it, nothing does.
"""

import ctypes
from pathlib import Path

_MAPS = Path("/proc/self/maps")
_MADV_COLLAPSE = 25  # since Linux 6.1
_HUGE_PAGE_BYTES = 2 << 20


def gather_into_huge_pages() -> None:
    """Only what is in use by now, so call again as memory grows."""
    if not _MAPS.exists():
        return
    advise = ctypes.CDLL(None).madvise
    for line in _MAPS.read_bytes().splitlines():
        span, access, _offset, _device, _inode, *name = line.split()
        start, end = (int(address, 16) for address in span.split(b"-"))
        if access == b"rw-p" and name in ([], [b"[heap]"]) and end - start >= _HUGE_PAGE_BYTES:
            advise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE)
