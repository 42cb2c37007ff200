"""The open bug in which a mote forgets the drone's setting of its clock."""

import re
from functools import partial
from pathlib import Path

import pytest

from frostline.audit.torture.aimed import draw as aimed_draw
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.play import as_written
from frostline.formats.reading import is_marked_in_doubt
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.known import known_bug, promised


@pytest.mark.long
@known_bug("M62")
def test_a_mote_that_restarts_on_an_unreadable_flash_gives_no_wrong_time(tmp_path: Path) -> None:
    """The drone sets mote 24's clock while its flash fails every read, and the mote then restarts."""
    play = partial(as_written, protocol=DEFAULT_PROTOCOL)
    outcome = try_seed(Method(play, partial(aimed_draw.draw, wears=True)), tmp_path, False, 33026)
    assert all("is dated" in failure for failure in outcome.failures)
    misdated = re.findall(r"(\d+-\w+-\w+) is dated", " ".join(outcome.failures))
    assert all(map(is_marked_in_doubt, misdated)), "a wrong time has no mark"
    with promised():
        assert not outcome.failures
