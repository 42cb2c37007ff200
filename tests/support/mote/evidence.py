"""Fill a mote's flash with pages, and ask whether another fits."""

from contextlib import suppress

import pytest

from frostline.formats.frames import RoundName
from frostline.mote.store.store import NoRoom
from tests.support.stored import MANY_BATCHES, store_page


def fill_with_pages(host):
    with pytest.raises(NoRoom):
        for tick in range(1, 100):
            store_page(host.mote, RoundName(tick, 0), MANY_BATCHES)


def has_room_for_a_page(host):
    with suppress(NoRoom):
        return bool(store_page(host.mote, RoundName(1_000, 0), MANY_BATCHES))
    return False
