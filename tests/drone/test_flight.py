"""Flights in frames over real motes, held against the ledger."""

import random
import shutil
from copy import deepcopy
from itertools import count
from pathlib import Path

import pytest

from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.visit import in_pieces
from frostline.mote.batch_shape import BatchShape
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.roster import parts_of
from frostline.sim.replayed_motes import ReplayedMotes
from frostline.sim.simulator import Simulator
from tests.support.drone.flights import Basin, Flown, fly, real
from tests.support.small_mesh import MOTES, SURVEY, small_mesh

pytestmark = pytest.mark.slow

EVERYONE = range(MOTES)


def play(out: Path, hour: float, protocol: str = DEFAULT_PROTOCOL, **scenario: object) -> Simulator:
    simulator = small_mesh(out / "run", protocol, hours=12, **scenario)
    simulator.run_until(hour)
    return simulator


def assert_true_to_ledger(flown: Flown, simulator: Simulator) -> None:
    found = {reading.reading: reading for reading in flown.readings}
    entries = {entry.reading: entry for entry in simulator.ledger}
    sealed = {name for name, entry in entries.items() if entry.sealed_at_s is not None}
    assert flown.verdicts == {"complete"} and len(sealed) > 40 and sealed <= found.keys()
    for name, reading in found.items():
        assert (reading.mote, reading.payload) == (entries[name].offer.mote, entries[name].offer.payload)


@pytest.fixture(scope="module")
def calm(tmp_path_factory: pytest.TempPathFactory) -> Simulator:
    return play(tmp_path_factory.mktemp("calm"), 3.0, flight=[{"at": 3.0}])


@pytest.mark.parametrize("loss", [0, 0.1, 0.35])
def test_a_flight_brings_all_that_is_sealed_and_stops_at_a_quorum(
    calm: Simulator, tmp_path: Path, loss: float
):
    flown = fly(real(calm), tmp_path, EVERYONE, loss)
    assert_true_to_ledger(flown, calm)
    assert len(flown.flight.visits) == SURVEY.quorum
    for entry in calm.ledger:
        states = [reading.state for reading in flown.readings if reading.reading == entry.reading]
        if entry.offer.mote < SURVEY.quorum:  # so even what is in no batch yet
            assert states == ["pending" if entry.sealed_at_s is None else "sealed"]


@pytest.mark.parametrize("shape", [BatchShape(1, 108), BatchShape(2, 108), BatchShape(5, 106, degree=2)])
def test_it_flies_over_narrow_batches_and_the_larger_field(tmp_path: Path, monkeypatch, shape: BatchShape):
    monkeypatch.setattr("frostline.mote.sizes.search_shape", lambda *_: shape)
    simulator = play(tmp_path, 2.5, window_hours=24)
    assert_true_to_ledger(fly(real(simulator), tmp_path, EVERYONE), simulator)


def test_one_short_of_a_quorum_is_not_sure(calm: Simulator, tmp_path: Path) -> None:
    assert fly(real(calm), tmp_path, range(SURVEY.quorum - 1)).verdicts == {"unconfirmed"}


def test_a_flight_that_is_not_sure_takes_the_sources_own_copies(calm: Simulator, tmp_path: Path) -> None:
    sealed = {entry.reading for entry in calm.ledger if entry.sealed_at_s and entry.offer.mote == 5}
    flown = fly(real(calm), tmp_path, [5])
    assert sealed and {reading.reading for reading in flown.readings if reading.state == "sealed"} == sealed


def test_stand_ins_give_what_the_real_motes_give(calm: Simulator, tmp_path: Path) -> None:
    motes = ReplayedMotes(calm.folder.path)
    played = fly(Basin(motes.setup, motes.serve, motes.now_s), tmp_path / "played", EVERYONE)
    actual = fly(real(calm), tmp_path / "actual", EVERYONE)
    assert (played.readings, played.outcome) == (actual.readings, actual.outcome)
    assert played.flight.visits == actual.flight.visits


def test_stand_ins_know_of_a_roll_call_whose_answers_stayed_on_another_host(tmp_path: Path) -> None:
    destroy = {"at": 0.1, "kind": "destroy", "motes": [0]}
    simulator = play(tmp_path, 3.0, fault=[destroy], flight=[{"at": 0.5}, {"at": 3.0}])
    run = tmp_path / "run"
    shutil.rmtree(run / "flights/0")
    (run / "flights/1").rename(run / "flights/0")
    (run / "flights.csv").write_text("flight,at,roll_call\n0,3.0,1\n")
    motes = ReplayedMotes(run)
    assert_true_to_ledger(fly(Basin(motes.setup, motes.serve, motes.now_s), tmp_path, EVERYONE), simulator)


def test_the_next_flight_pulls_only_what_is_new(tmp_path: Path) -> None:
    simulator = play(tmp_path, 4.0)
    first = fly(real(simulator), tmp_path, EVERYONE)
    assert fly(real(simulator), tmp_path, EVERYONE).codewords == 0
    simulator.run_until(5.5)
    second = fly(real(simulator), tmp_path, EVERYONE)
    assert_true_to_ledger(second, simulator)
    afresh = fly(real(simulator), tmp_path / "afresh", EVERYONE)
    assert first.rank + second.rank == afresh.rank > first.rank and second.codewords < afresh.codewords
    assert second.codewords <= 1.1 * second.rank  # rank alone would not show old codewords pulled again
    was_pending = {reading.reading for reading in first.readings if reading.state == "pending"}
    assert {reading.state for reading in second.readings if reading.reading in was_pending} == {"sealed"}


@pytest.mark.parametrize("cut", range(1, 40, 3))
def test_a_flight_cut_off_at_any_request_loses_nothing(calm: Simulator, tmp_path: Path, cut: int) -> None:
    basin, given = real(calm), []

    def serve(mote: int, frame: bytes) -> bytes | None:
        if len(given) == cut:
            raise KeyboardInterrupt
        given.append(basin.serve(mote, frame))
        return given[-1]

    whole = fly(basin, tmp_path / "whole", EVERYONE, loss=0)
    with pytest.raises(KeyboardInterrupt):
        fly(basin._replace(serve=serve), tmp_path, EVERYONE, loss=0)
    resumed = fly(basin, tmp_path, EVERYONE, loss=0)
    assert resumed.readings == whole.readings and resumed.verdicts == {"complete"}
    # Only the hails and catalogues come twice.
    both_bytes = sum(map(len, given)) + resumed.link.total().received_bytes
    assert both_bytes < whole.link.total().received_bytes + 40 * cut + 250


def test_stale_motes_do_not_count_and_do_no_harm(tmp_path: Path) -> None:
    faults = [
        {"at": 2.9, "kind": "wipe", "motes": [0, 1], "until": 2.95},
        {"at": 2.9, "kind": "rollback", "motes": [2, 3], "to": 1.0, "until": 2.95},
        {"at": 2.999, "kind": "corrupt", "motes": [4, 5], "bits": 400},
        {"at": 2.9, "kind": "destroy", "motes": [6]},
    ]
    simulator = play(tmp_path, 3.0, fault=faults)
    flown = fly(real(simulator), tmp_path, EVERYONE)
    assert_true_to_ledger(flown, simulator)
    assert [mote.state for mote in flown.motes[:8]] == 6 * ["behind"] + ["silent", "current"]
    assert len(flown.flight.visits) == SURVEY.quorum + 7


def test_a_wrong_clock_is_reported_and_set(tmp_path: Path) -> None:
    simulator = play(tmp_path, 1.001, fault=[{"at": 1.0, "kind": "skew", "motes": [0], "hours": 5}])
    errors_s = [fly(real(simulator), tmp_path, [0], loss=0).motes[0].health.clock_error_s for _ in range(2)]
    assert errors_s == [pytest.approx(5 * HOUR_S, abs=1), pytest.approx(0, abs=1)]


def test_a_roll_call_writes_off_the_dead_and_sealing_resumes(tmp_path: Path) -> None:
    simulator = play(
        tmp_path, 3.0, fault=[{"at": 0.1, "kind": "destroy", "fraction": 0.4}], motes=120, neighbours=16
    )
    assert not any(entry.sealed_at_s for entry in simulator.ledger)
    fly(real(simulator), tmp_path, range(120), roll_call=True)
    called = Roster.of(1, simulator.mesh.cores, 120)
    assert simulator.drone.rosters.members.standing == called
    assert all(core.roster.parts() == parts_of(called) for core in simulator.mesh.cores.values())
    simulator.run_until(6.0)
    assert_true_to_ledger(fly(real(simulator), tmp_path, range(120)), simulator)
    forgetful = real(simulator)
    forgetful = forgetful._replace(setup=forgetful.setup._replace(rosters=SurveyState.at_deployment(120)))
    assert fly(forgetful, tmp_path / "other", range(120)).verdicts == {"unconfirmed"}
    with pytest.raises(UserError, match="newer roster"):
        fly(forgetful, tmp_path, range(120), roll_call=True)


def test_a_roll_call_killed_at_any_frame_puts_nobody_behind_and_loses_nothing(tmp_path: Path) -> None:
    """Each kill comes one frame later, in a roll call that writes off one more mote."""
    dead = [{"at": 1.5 + number / 4, "kind": "destroy", "motes": [number]} for number in range(12)]
    simulator = play(tmp_path, 1.0, fault=dead)
    kept = SurveyState.at_deployment(MOTES)

    def keep(rosters: SurveyState) -> None:
        nonlocal kept
        kept = deepcopy(rosters)

    def with_kept_rosters() -> Basin:
        basin = real(simulator)
        return basin._replace(setup=basin.setup._replace(rosters=deepcopy(kept), keep=keep))

    for version, cut in enumerate([*range(8), 90, 95, 96, 97]):
        simulator.run_until(1.6 + version / 4)
        basin, frames = with_kept_rosters(), count()

        def serve(mote: int, frame: bytes, basin=basin, frames=frames, version=version, cut=cut):
            burst = basin.serve(mote, frame)
            if kept.members.standing.version > version and next(frames) == cut:
                raise KeyboardInterrupt
            return burst

        with pytest.raises(KeyboardInterrupt):
            fly(basin._replace(serve=serve), tmp_path, EVERYONE, loss=0, roll_call=True)
        assert kept.members.standing.version == version + 1
    flown = fly(with_kept_rosters(), tmp_path, EVERYONE, roll_call=True)
    assert_true_to_ledger(flown, simulator)
    assert [mote.state for mote in flown.motes] == 12 * ["silent"] + 52 * [
        "current"
    ] and not kept.members.open


def test_an_earlier_flights_frames_pass_for_nothing(tmp_path: Path) -> None:
    simulator = play(tmp_path, 2.0)
    basin, trace = real(simulator), []

    def recording(mote: int, frame: bytes) -> bytes | None:
        trace.append((mote, frame, basin.serve(mote, frame)))
        return trace[-1][2]

    def only_replays(mote: int, frame: bytes) -> bytes:
        return next(burst for at, _, burst in trace if at == mote)

    def meddling(mote: int, frame: bytes) -> bytes | None:
        """Old requests reach the mote, new ones come twice, and old or damaged frames reach the drone."""
        _, old_frame, old_burst = rng.choice([entry for entry in trace if entry[0] == mote])
        if rng.random() < 0.05:
            basin.serve(mote, old_frame)
        burst = basin.serve(mote, frame) or b""
        basin.serve(mote, frame)
        frames = in_pieces(burst, FRAME_BYTES)
        noise = [old_burst[:FRAME_BYTES].ljust(FRAME_BYTES), rng.randbytes(FRAME_BYTES)]
        return b"".join(noise + rng.sample(frames[:-1], len(frames[:-1])) + frames[:-1] + frames[-1:])

    rng = random.Random(1)
    fly(basin._replace(serve=recording), tmp_path / "first", EVERYONE, loss=0, roll_call=True)
    simulator.run_until(3.5)
    haunted = fly(basin._replace(serve=only_replays), tmp_path / "second", EVERYONE)
    assert haunted.verdicts == {"unconfirmed"} and {mote.state for mote in haunted.motes} == {"silent"}
    assert_true_to_ledger(fly(basin._replace(serve=meddling), tmp_path / "third", EVERYONE), simulator)
