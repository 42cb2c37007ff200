"""Only the operator's word makes a dismissed board the mote again, whatever its disk took."""

import random

import pytest

from frostline.device import binding, daemon
from frostline.device.eui64 import pack_eui64
from frostline.device.radio import RadioDown
from frostline.errors import UserError
from frostline.formats.visit import EMPTIED
from tests.support.bench import Bench, free_radio

TRUE, COPY = "00:12:4b:00:00:00:00:01", "00:12:4b:00:00:00:00:02"


class Killed(Exception):
    pass


class Copy:
    """A board whose disk takes a file only if `has_room` says so."""

    def __init__(self, tmp_path, patch):
        def write(path, settings):
            if not self.has_room():
                raise OSError(28, "No space left on device")
            write_settings(path, settings)

        self.folder, self.has_room, self._patch = Bench(tmp_path).folder(0), lambda: True, patch
        write_settings = binding.write_settings
        patch.setattr(binding, "write_settings", write)
        patch.setattr("signal.signal", lambda *_: None)

    def runs_as_the_mote(self, *told, moved_to=None):
        """Start it, tell it those things as the drone, and kill it."""

        def run(made):
            for word in told:
                word(made) if callable(word) else made._binding.answer_drone(word)
            takes = "reading" in made._answer_sensor({"do": "submit", "payload": "01"})
            assert takes != made._mote.state.is_disowned
            raise Killed(takes)

        self._patch.setattr(daemon.Daemon, "run", run)
        self._patch.setattr(daemon.SensorServer, "waited_real_s", lambda *_: 0.0)
        with pytest.raises((Killed, UserError)) as end:
            daemon.run_daemon(self.folder, f"{free_radio()}@{COPY}", None, None, None, moved_to)
        return end.type is Killed and end.value.args[0]


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("moved_to", [None, COPY])
def test_no_failed_write_and_no_restart_undoes_a_dismissal(tmp_path, monkeypatch, seed, moved_to):
    copy, rng = Copy(tmp_path, monkeypatch), random.Random(seed)
    if moved_to or seed % 2:  # otherwise it may never have been bound
        assert copy.runs_as_the_mote(b"", moved_to=moved_to)
    copy.has_room = lambda: rng.random() < seed / 20
    assert not copy.runs_as_the_mote(pack_eui64(TRUE), moved_to=moved_to)
    for _ in range(4):
        assert not copy.runs_as_the_mote(*rng.choice([(), (pack_eui64(TRUE), EMPTIED)]), moved_to=moved_to)
    copy.has_room = lambda: True
    assert not copy.runs_as_the_mote()
    assert copy.runs_as_the_mote(moved_to=COPY)
    assert copy.runs_as_the_mote(pack_eui64(TRUE)) and copy.runs_as_the_mote()


def test_it_reaches_the_disk_once_that_has_room_and_so_outlasts_a_wipe(tmp_path, monkeypatch):
    def make_room(made):
        assert not made._binding.may_leave
        copy.has_room = lambda: True
        made._tend()

    copy = Copy(tmp_path, monkeypatch)
    copy.has_room = lambda: False
    assert not copy.runs_as_the_mote(pack_eui64(TRUE), EMPTIED, make_room)
    daemon.MoteFolder(copy.folder).flash.unlink()
    assert not copy.runs_as_the_mote()


@pytest.mark.parametrize("full_for", [1, 2, 3], ids="{} starts".format)
def test_readings_taken_with_no_radio_are_not_stranded_by_a_full_disk(tmp_path, monkeypatch, full_for):
    def radio_is(eui64):
        def eui64_of(_):
            if not eui64:
                raise RadioDown("it is dead")
            return eui64

        monkeypatch.setattr(daemon, "eui64_of", eui64_of)

    copy, pending = Copy(tmp_path, monkeypatch), []
    radio_is(TRUE)
    assert copy.runs_as_the_mote()
    radio_is(None)
    copy.has_room = lambda: False
    assert copy.runs_as_the_mote()
    radio_is(COPY)
    for start in 1, 2, 3:
        copy.has_room = lambda has_room=start >= full_for: has_room
        assert not copy.runs_as_the_mote(lambda made: pending.append(made._mote.source.pending_count))
    assert pending == [2, 2, 2], "it must go on waiting for the drone"
    copy.runs_as_the_mote(EMPTIED)
    copy.runs_as_the_mote(pending.append)
    assert len(pending) == 3
