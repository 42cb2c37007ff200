"""Another round can be played beside the default by its name, with the same mote, drone and checker."""

from statistics import mean

import pytest

from frostline.audit.check import check_run
from frostline.csv_files import rows_of
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.round_table import ROUNDS
from frostline.mote.rounds import Round
from tests.support.commands import frostline

SCENARIO = """
name = "camp"
seed = 1
hours = 4
readings_per_hour = 12
quorum = 6
holders = 3

[basin]
motes = 12

[radio]
neighbours = 8
loss = 0

[[flight]]
at = 4
"""


class Eager(PageRounds):
    """The default round, three times as often."""

    @staticmethod
    def period_s(config, shape):
        return PageRounds.period_s(config, shape) // 3


class Roll(Round):
    """A round with none of the default one's code. Each mote only calls out its id, in a frame."""

    KIND = 0xFE
    heard = None

    def __init__(self, parts):
        self._parts = parts

    def start(self, has_resumed):
        self._parts.timers.after(600, self._call)

    def _call(self):
        self._parts.radio.layer.send(bytes((self.KIND, self._parts.config.mote)), Roll, ())

    def take_frame(self, sender, frame):
        if frame[0] != self.KIND:
            return None
        self.heard.add((sender, frame[1]))
        return False


@pytest.fixture
def play(tmp_path, monkeypatch):
    def play(protocol):
        frostline("sim", tmp_path / "camp.toml", "--protocol", protocol, "--out", tmp_path / protocol)
        return list(rows_of(tmp_path / protocol / "ledger.csv"))

    monkeypatch.setitem(ROUNDS, "eager", Eager)
    monkeypatch.setitem(ROUNDS, "roll", Roll)
    monkeypatch.setattr(Roll, "heard", set())
    (tmp_path / "camp.toml").write_text(SCENARIO)
    return play


@pytest.mark.slow
def test_two_rounds_seal_the_same_readings_and_keep_every_promise(tmp_path, play):
    ledgers = {protocol: play(protocol) for protocol in ("guided", "eager")}
    offers = [[(row["at"], row["mote"]) for row in ledger] for ledger in ledgers.values()]
    assert offers[0] == offers[1]
    usual, eager = (
        mean(float(row["sealed_at"]) - float(row["at"]) for row in ledger if float(row["at"]) < 2)
        for ledger in ledgers.values()
    )
    assert eager < 0.7 * usual
    for protocol in ledgers:
        assert not any(finding.breaches for finding in check_run(tmp_path / protocol).values())


@pytest.mark.slow
def test_a_round_needs_none_of_the_default_ones_code(tmp_path, play):
    """This one seals nothing. The checker says so, and finds that the drone still gets every reading."""
    ledger, findings = play("roll"), check_run(tmp_path / "roll")
    assert Roll.heard == {(mote, mote) for mote in range(12)}
    assert ledger and not any(row["sealed_at"] for row in ledger)
    assert findings["7"].breaches and not findings["3"].breaches
    assert findings["3"].figures["pending_at_flights"] > 20
