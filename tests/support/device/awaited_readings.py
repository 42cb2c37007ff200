"""Offer readings to a full mote, and read its refusals from the archive."""

from contextlib import nullcontext

import pytest

from frostline.mote.ports import Refused
from frostline.mote.store.store import NoRoom, Store
from tests.support.statements import Field

MOTE = 2


def offer(field: Field, row: int, has_room: bool, will_retry: bool = True) -> None:
    def no_room(*_):
        raise NoRoom

    host = field.awake()[MOTE]
    with pytest.MonkeyPatch.context() as patch, nullcontext() if has_room else pytest.raises(Refused):
        if not has_room:
            patch.setattr(Store, "add_reading", no_room)
        host.mote.submit_reading(bytes([row] * 64), host.clock_s, will_retry=will_retry)


def refused(field: Field) -> int:
    return sum(one.readings for one in field.accounts()[MOTE].refusals)
