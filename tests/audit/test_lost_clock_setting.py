"""A mote that may have forgotten the drone's setting of its clock marks its readings."""

from functools import partial
from pathlib import Path

import pytest

from frostline.audit.torture.aimed import draw as aimed_draw
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.play import as_written
from frostline.mote.protocols import DEFAULT_PROTOCOL


@pytest.mark.long
def test_a_mote_that_restarts_on_an_unreadable_flash_gives_no_wrong_time(tmp_path: Path) -> None:
    """The drone sets mote 24's clock while its flash fails every read, and the mote then restarts."""
    play = partial(as_written, protocol=DEFAULT_PROTOCOL)
    outcome = try_seed(Method(play, partial(aimed_draw.draw, wears=True)), tmp_path, False, 33026)
    assert not outcome.failures
