"""The monitor changes nothing, and sees holes that open and close between two flights."""

from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.audit.monitor.checker import Monitor
from frostline.audit.monitor.foresight import Foresight
from frostline.audit.monitor.holdings import Holdings
from frostline.audit.record import read_record
from frostline.drone.runs import Coverage
from frostline.formats.survey import HOUR_S
from frostline.formats.waves import Wave
from frostline.mote.pages.stakes import Stakes
from tests.support.audit.monitor import letting_go
from tests.support.audit.planted_bugs import BUGS
from tests.support.commands import frostline
from tests.support.small_mesh import contents, hasty, play_mesh, small_mesh
from tests.support.stub_motes import scenario, write_toy

pytestmark = pytest.mark.slow

SEASON = scenario(name="monitored", hours=3, window_hours=4, motes=90, k=32, neighbours=9, loss=0.1)
HALF = {"disc": {"x": 0, "y": 0, "fraction": 0.5}}
WIPE = {"fault": [{"at": 2, "kind": "wipe", "until": 2.01, **HALF}]}
ONE_ROUND_HOURS = 0.5
NEWEST_BLOCK = {"kind": "corrupt", "blocks": 1, "place": 1}
LOSSES = [NEWEST_BLOCK, {"kind": "wipe", "until": ONE_ROUND_HOURS}, {"kind": "destroy"}]


def monitored(out: Path, mote: Any = None, **changes: Any) -> str:
    simulator = small_mesh(out, factory=mote, **SEASON | changes)
    monitor = Monitor.attached_to(simulator)
    simulator.run()
    assert monitor.finding().figures["seals"]
    return "\n".join(monitor.finding().breaches)


@pytest.mark.long
def test_a_sound_run_passes_and_has_the_bytes_that_it_has_unwatched(tmp_path: Path) -> None:
    faults = [
        {"at": 0.9, "kind": "corrupt", "bits": 200, "fraction": 0.3},
        {"at": 1.1, "kind": "skew", "hours": -7, **HALF},
        {"at": 1.2, "kind": "crash", "until": 1.3},
        {"at": 2, "kind": "rollback", "to": 1, "until": 2.01, **HALF},
    ]
    changes = {"fault": faults, "flight": [{"at": 1.5}, {"at": 2.9}]}
    assert not monitored(tmp_path / "watched", **changes)
    play_mesh(tmp_path / "plain", **SEASON | changes)
    assert contents(tmp_path / "plain").items() <= contents(tmp_path / "watched").items()


@pytest.mark.long
def test_it_foretells_the_drones_judgement(tmp_path: Path) -> None:
    faults = [
        {"at": 0.9, "kind": "freeze", "until": 1.1, "motes": [0, 1, 2]},
        {"at": 1.2, "kind": "skew", "hours": -7, "fraction": 0.3},
        {"at": 1.3, "kind": "wipe", "until": 1.4, "fraction": 0.2},
        {"at": 3.5, "kind": "crash", "until": 3.6, "fraction": 0.3},
    ]
    hours = 1, 2, 3.61, 4.9, 6.1
    changes = {"hours": 7, "window_hours": 2, "fault": faults, "flight": [{"at": at} for at in hours]}
    simulator, foretold = small_mesh(tmp_path, **SEASON | changes), []
    foresight = Foresight(simulator)
    for at in hours:
        simulator.run_until(at - 1e-7)
        foretold.append(foresight.current())
    simulator.run()
    judged = [{mote for mote in one.current if one.current[mote]} for one in read_record(tmp_path).flights]
    assert foretold == judged
    assert len(set(map(len, judged))) > 2


def test_a_seal_before_its_time_that_the_next_round_makes_good(tmp_path: Path) -> None:
    found = monitored(tmp_path, hasty(HOUR_S), flight=[{"at": 2.9}])
    assert "fewer than 40" in found
    assert "concentrated" in found
    assert "could not decode" in found
    assert not check_run(tmp_path)["2"].breaches


@pytest.mark.tour
def test_a_pledge_before_the_sync(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert not monitored(tmp_path / "sound", hours=1)  # which also makes the first image, while syncs work
    monkeypatch.setattr(*BUGS["skip_the_sync"])
    assert "fewer than 40" in monitored(tmp_path / "buggy", hours=1)


def last_seal(out: Path) -> tuple[float, list[int]]:
    """The hour of the first round's last seal, and the motes that its source does not hear."""
    seals, near = [], defaultdict(set)

    def tap(_at_s: float, sender: int, _frame: bytes, heard: list[int]) -> None:
        for mote in heard:
            near[mote] |= {mote, sender}

    simulator = small_mesh(out, tap=tap, **SEASON | {"hours": ONE_ROUND_HOURS})
    simulator.ledger.on_seal = lambda entry: seals.append((simulator.hour, entry.offer.mote))
    simulator.run()
    hour, source = seals[-1]
    return hour, [mote for mote in range(90) if mote not in near[source]]


def struck_as_it_seals(out: Path, loss: dict[str, Any]) -> str:
    """The breaches at the last seal, if most motes are struck while the decision is on the air to it."""
    hour, far = last_seal(out / "trial")
    faults = [{"at": hour - 1e-7, "motes": far, **loss}]
    assert len(far) > 90 - 40
    simulator = small_mesh(out / "watched", **SEASON | {"hours": ONE_ROUND_HOURS, "fault": faults})
    monitor = Monitor.attached_to(simulator)
    see_seal = simulator.ledger.on_seal
    simulator.ledger.on_seal = lambda entry: see_seal(entry) if simulator.hour >= hour else None
    simulator.run()
    assert monitor.finding().figures["seals"]
    return "\n".join(monitor.finding().breaches)


@pytest.mark.parametrize("loss", LOSSES, ids=itemgetter("kind"))
def test_a_loss_between_the_votes_and_the_seal_is_no_breach(tmp_path: Path, loss: dict[str, Any]) -> None:
    assert not struck_as_it_seals(tmp_path, loss)


@pytest.mark.long
@pytest.mark.parametrize("loss", LOSSES, ids=itemgetter("kind"))
@pytest.mark.parametrize(("rounds", "hours"), [(1, 0), (0, 0.26)], ids=["another round", "long ago"])
def test_unless_the_votes_were_in_another_round_or_the_loss_is_old(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, loss: dict[str, Any], rounds: int, hours: float
) -> None:
    real = Holdings.note_struck
    monkeypatch.setattr(
        Holdings, "note_struck", lambda self, mote, nonce, at: real(self, mote, nonce + rounds, at - hours)
    )
    assert "fewer than 40" in struck_as_it_seals(tmp_path, loss)


def test_a_vote_for_a_codeword_already_lost(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each mote loses its newest block just before it votes. A second loss, after the votes, is no excuse."""
    vote = Stakes.vote

    def late(stakes: Stakes, wave: Wave) -> int:
        marks, mote = vote(stakes, wave), stakes._mote
        if marks and mote.config.mote % 3:
            mote.state.store.chip._blank(mote.state.store.pages.segments[-1].place)
        return marks

    monkeypatch.setattr(Stakes, "vote", late)
    assert "fewer than 40" in monitored(tmp_path / "once", hours=ONE_ROUND_HOURS)
    assert "fewer than 40" in struck_as_it_seals(tmp_path, NEWEST_BLOCK)


@pytest.mark.long
def test_wiped_motes_that_would_pass_for_current(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert not monitored(tmp_path / "sound", **WIPE)
    monkeypatch.setattr(*BUGS["call_a_wiped_mote_current"])
    found = monitored(tmp_path / "buggy", **WIPE)
    assert "could not decode: at hour 2.0100" in found
    assert "current motes lacks" in found


def test_wiped_motes_that_are_behind_and_yet_would_vouch(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Coverage, "horizon_s", 0)
    found = monitored(tmp_path, **WIPE)
    assert "would vouch for a sealed reading that it lacks: at hour 2.0100" in found
    assert "current motes lacks" not in found


@pytest.mark.long
def test_codewords_let_go_early_in_the_hours_between_two_flights(tmp_path: Path) -> None:
    """By the second flight, the hours that went early have left the window."""
    found = monitored(tmp_path, letting_go(3.5), hours=5.9, flight=[{"at": 3}, {"at": 5.8}])
    assert "could not decode" in found
    assert "which had room" in found


def test_codewords_let_go_after_the_window_with_room_to_spare(tmp_path: Path) -> None:
    found = monitored(tmp_path, letting_go(2.1), window_hours=1, hours=4)
    assert "which had room" in found
    assert "could not decode" not in found


@pytest.mark.long
def test_a_full_mote_that_does_not_erase_the_oldest(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("frostline.audit.monitor.checker.is_full", lambda *arguments: True)
    assert not monitored(tmp_path / "oldest", letting_go(2.1), window_hours=1, hours=6)
    assert "which kept" in monitored(tmp_path / "newer", letting_go(2.1, max), window_hours=1, hours=6)


def test_the_command_exits_1_on_a_breach(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    command = ["sim", write_toy(tmp_path, **SEASON | {"hours": 1}), "--monitor", "--out"]
    assert frostline(*command, tmp_path / "sound").exit_code == 0
    monkeypatch.setattr(*BUGS["pledge_without_storing"])
    result = frostline(*command, tmp_path / "buggy")
    assert result.exit_code == 1
    assert "breach of M: promise 1" in result.output
