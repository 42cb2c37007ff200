"""A board that took readings under release 0.5.0 goes on taking them, and a dismissed one does not (M73)."""

import tarfile
from pathlib import Path

import pytest

from frostline.device import binding, stamp, upgrade
from frostline.device.eui64 import pack_eui64
from tests.support.boards import FIRST, SECOND, THIRD
from tests.support.daemon_boots import MISSING, boot, told
from tests.support.small_mesh import fail

pytestmark = pytest.mark.slow


@pytest.fixture
def site(tmp_path_factory):
    with tarfile.open(Path(__file__).with_name("earlier") / "0.5.0-boards.tar.xz") as kept:
        kept.extractall(folder := tmp_path_factory.mktemp("up"), filter="tar")
    return folder


@pytest.mark.parametrize("restarts_first", [False, True])
def test_a_move_stands_against_the_radio_that_the_drone_knew_and_no_other(site, restarts_first):
    if restarts_first:
        assert boot(site / "moved", SECOND)
    assert boot(site / "moved", SECOND, told(pack_eui64(FIRST)))
    assert boot(site / "moved", SECOND, told(pack_eui64(FIRST))), "as from an archive's backup"
    assert not boot(site / "moved", SECOND, told(pack_eui64(THIRD)))


def test_a_board_that_was_not_moved_still_gives_way(site):
    assert not boot(site / "bound", FIRST, told(pack_eui64(SECOND)))


@pytest.mark.parametrize("name", ["bound", "moved"])
@pytest.mark.parametrize("takes_writes", [True, False])
def test_a_mote_whose_radio_is_down_logs_through_restarts(site, monkeypatch, name, takes_writes):
    if not takes_writes:
        monkeypatch.setattr(stamp, "jot", fail)
        monkeypatch.setattr(upgrade, "write_settings", fail)
        monkeypatch.setattr(binding, "write_settings", fail)
    assert boot(site / name, MISSING) and boot(site / name, MISSING)
    assert not boot(site / name, THIRD)


@pytest.mark.parametrize("eui64", [MISSING, SECOND])
def test_a_dismissed_board_stays_dismissed(site, eui64):
    assert not boot(site / "dismissed", eui64) and not boot(site / "dismissed", eui64)
