"""Write `earlier/0.6.0-dated-pages.xz`. Run it in a checkout of release 0.6.0, and give it that path.

The flash is full of pages with one reading each. Two visits have shown all but the newest to be old.
"""

import lzma
import sys
from contextlib import suppress
from pathlib import Path

from frostline.formats.limits import HOUR_S
from frostline.mote.store.store import NoRoom
from tests.support.store.desk import PAGE_BYTES, Desk

if __name__ == "__main__":
    desk = Desk()
    with suppress(NoRoom):
        while True:
            desk.store.add_to_pages(bytes(PAGE_BYTES), 0)
            desk.store.note_fresh(1, 0)
    for desk.now_s in 60, 60 * HOUR_S:
        desk.visit()
    Path(sys.argv[1]).write_bytes(lzma.compress(b"".join(desk.flash.snapshot())))
