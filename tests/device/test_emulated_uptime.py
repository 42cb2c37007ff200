"""On a bench, a mote's uptime must follow the emulator's time, which lags the system's and catches up."""

from dataclasses import replace

from frostline.device.daemon import Daemon
from frostline.device.radio import RadioDown
from frostline.device.settings_file import MoteSettings
from frostline.formats.health import parse_health
from frostline.formats.survey import HOUR_S
from tests.support.device.board import CONFIG


def no_line():
    raise RadioDown("the test keeps the emulator's time")


def test_an_emulator_that_catches_up_does_not_move_the_boot(board, monkeypatch):
    """Or the archive takes the mote to have restarted, and calls it silent until then."""

    def on_a_coprocessor(settings, flash, _, *more):
        return Daemon(settings, flash, no_line, *more)

    monkeypatch.setattr("tests.support.device.board.Daemon", on_a_coprocessor)
    board.settings = MoteSettings("bench", "guided", 0, 2, replace(CONFIG, link_layer="csl"))
    board.restart()
    began_s = board.mote.clock.hardware_s
    for minute in range(1, 121):  # in no time by the system's clock
        board.mote.handle_timer(began_s + 60 * minute)
    assert board.mote.clock.monotonic_s - board.mote.state.booted_s >= 2 * HOUR_S
    vitals, _ = parse_health(board.mote._view.health())
    assert vitals.up_s >= 2 * HOUR_S
