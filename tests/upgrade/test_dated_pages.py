"""Pages that release 0.6.0 had shown to be old can still be erased, though the upgrade is a restart."""

import lzma
from pathlib import Path

from frostline.formats.limits import HOUR_S
from tests.support.store.desk import Desk


def test_a_full_flash_goes_on_storing_before_any_flight():
    desk = Desk()
    desk.flash.program(
        0, lzma.decompress((Path(__file__).parent / "earlier/0.6.0-dated-pages.xz").read_bytes())
    )
    desk.now_s = 61 * HOUR_S
    for boot in range(2):
        desk.boot().ages.knows_window = False
        assert len(desk.pages()) > 900
        for number in range(100):
            desk.add_page(1 + 100 * boot + number)
    assert desk.pages()[-200:] == list(range(1, 201))
