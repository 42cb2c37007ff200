"""A second board that was bound under one id never acts as the mote once the drone has dismissed it."""

import random
import shutil

import pytest

from frostline.device import binding
from frostline.device.eui64 import pack_eui64
from frostline.formats.visit import WHICH_BOARD
from tests.support.bench import Bench
from tests.support.boards import FIRST, SECOND, bind
from tests.support.commands import frostline
from tests.support.daemon_boots import MISSING, boot, told

DISMISS = told(pack_eui64(FIRST))


class Second:
    """A folder that is bound to the second radio, on a disk that takes a file only if `has_room` says so."""

    def __init__(self, tmp_path, patch):
        def write(path, settings, write_settings=binding.write_settings):
            if not self.has_room():
                raise OSError(28, "No space left on device")
            write_settings(path, settings)

        self.bench = Bench(tmp_path)
        self.folder, self.has_room = self.bench.folder(0), lambda: True
        bind(self.folder, SECOND)
        patch.setattr(binding, "write_settings", write)


@pytest.fixture
def second(tmp_path, monkeypatch):
    return Second(tmp_path, monkeypatch)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_no_failed_write_and_no_restart_undoes_a_dismissal(second, seed):
    rng = random.Random(seed)
    if seed % 2:
        assert boot(second.folder, SECOND, told(b""), told(pack_eui64(SECOND)))
    second.has_room = lambda: rng.random() < seed / 20
    assert not boot(second.folder, SECOND, DISMISS)
    for _ in range(4):
        radio = rng.choice([SECOND, MISSING])
        assert not boot(second.folder, radio, *rng.choice([(), (DISMISS,)]) if radio else ())
    second.has_room = lambda: True
    assert not boot(second.folder, SECOND)


def test_it_reaches_the_disk_once_that_has_room_and_so_outlasts_a_wipe_and_new_settings(second, tmp_path):
    def make_room(made):
        second.has_room = lambda: True
        made._tend()

    second.has_room = lambda: False
    assert not boot(second.folder, SECOND, DISMISS, make_room)
    (second.folder / "flash").unlink()
    frostline("provision", second.bench.survey, "--motes", 0, "--again", "--out", tmp_path / "new")
    bind(tmp_path / "new/0", SECOND)
    shutil.copy(tmp_path / "new/0/mote.toml", second.folder)
    assert not boot(second.folder, SECOND)


def test_a_board_with_no_address_is_dismissed_too(tmp_path):
    folder = Bench(tmp_path).folder(0)
    assert boot(folder, "", told(b""), on="udp") and not boot(folder, "", DISMISS, on="udp")
    assert not boot(folder, "", on="udp")


def test_only_a_board_that_has_run_as_the_mote_names_a_dismissal(second):
    def ask(made):
        replies.append(
            (made._binding.answer_drone(pack_eui64(FIRST)), made._binding.answer_drone(WHICH_BOARD))
        )

    replies = []
    copy = shutil.copytree(second.folder, second.folder.with_name("copy"))
    assert (
        not boot(copy, FIRST, ask)
        and not boot(second.folder, SECOND, ask)
        and not boot(second.folder, SECOND, ask)
    )
    assert replies[0] == (b"\1" + pack_eui64(FIRST), b"")
    assert replies[1] == replies[2] and replies[1][0] == b"\1" + pack_eui64(SECOND) and replies[1][1]
