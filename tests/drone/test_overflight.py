"""Flights that meet each mote once, while the mesh seals beneath them."""

import random
from collections import Counter
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.frames import RosterPart
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import TimeSync
from tests.support.drone.flights import kind_of_request
from tests.support.drone.overflight import (
    Killed,
    Overflight,
    assert_true_to_ledger,
    fly_through_torture,
    judge,
)
from tests.support.small_mesh import MOTES, small_mesh

pytestmark = pytest.mark.slow

LOST = [{"at": 0.1, "kind": "destroy", "motes": [1, 2, 3]}]


@pytest.fixture(scope="module")
def seal_s(tmp_path_factory: pytest.TempPathFactory) -> float:
    """When the last round of the first two hours seals, if no drone comes."""
    simulator = small_mesh(tmp_path_factory.mktemp("calm") / "run", hours=4)
    simulator.run_until(2)
    return simulator.ledger.last_seal_s


def test_a_seal_at_any_point_of_a_flight_leaves_every_hour_complete(tmp_path: Path, seal_s: float) -> None:
    """A batch that seals near the end is in too few visits to decode, and the next flight finishes it."""
    met = Counter[str]()
    for before_s in 10, 150, 300, 450, 500, 550, 585:
        folder = tmp_path / str(before_s)
        simulator = small_mesh(folder, hours=4)
        simulator.run_until((seal_s - before_s) / HOUR_S)
        for _ in range(2):
            met += judge(simulator, Overflight(simulator, 600).fly(folder), folder)
    assert met["with_a_quorum"] == met["flights"]
    assert met["with_a_seal_beneath"] == 7 and met["with_a_sealed_batch_left_short"]


def test_a_roll_call_takes_time_and_the_next_flight_finds_its_roster_in_the_archive(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path, hours=4, fault=LOST)
    simulator.run_until(1)
    durable = []

    def note_record(frame: bytes) -> None:
        if kind_of_request(frame) is RosterPart:
            with open_archive(tmp_path / "archive.sqlite") as archive:
                durable.append(archive.rosters().members.standing.version)

    flight = Overflight(simulator, 3_000, note_record).fly(tmp_path, roll_call=True)
    assert judge(simulator, flight, tmp_path)["with_a_seal_beneath"]
    assert set(durable) == {1}, "a mote was told of a roster that the archive did not have"
    flight = Overflight(simulator, 600).fly(tmp_path)
    judge(simulator, flight, tmp_path)
    assert Counter(visit.state for visit in flight.visits.values()) == {"current": MOTES - 3}
    assert flight.rosters.members.standing.size == MOTES - 3 and not flight.rosters.members.open


def test_news_that_reached_nobody_is_told_by_the_next_flight_and_another_archive_is_found_out(
    tmp_path: Path,
) -> None:
    simulator = small_mesh(tmp_path / "run", hours=4, fault=LOST)
    simulator.run_until(1)
    assert Overflight(simulator, 600).fly(tmp_path, roll_call=True, comes_back=False).briefed == set()
    flight = Overflight(simulator, 600).fly(tmp_path)
    assert judge(simulator, flight, tmp_path)["with_a_quorum"] and not flight.has_met_a_newer_roster
    assert simulator.mesh.cores[0].roster.version == 1
    stranger = Overflight(simulator, 600).fly(tmp_path / "run")
    assert (
        stranger.has_met_a_newer_roster and not judge(simulator, stranger, tmp_path / "run")["with_a_quorum"]
    )


@pytest.mark.long
@pytest.mark.parametrize("roster_parts", [0, 1, 5])
def test_a_flight_that_is_killed_at_any_request_breaks_no_promise(tmp_path: Path, roster_parts: int) -> None:
    """One season and one archive take all the kills. The last comes while a new roster is handed out."""
    simulator = small_mesh(tmp_path, hours=9, fault=LOST)
    simulator.run_until(1)
    kills = [(object, at) for at in random.Random(roster_parts).sample(range(400), 8)]
    for kind, at in [*kills, (RosterPart, roster_parts)]:
        asked: list[type] = []

        def kill(frame: bytes, kind: type = kind, at: int = at, asked: list[type] = asked) -> None:
            """Motes pass a roster on, so there may be few parts to send. It then dies so many visits on."""
            asked.append(kind_of_request(frame))
            briefed = asked[asked.index(RosterPart) :].count(TimeSync) if RosterPart in asked else 0
            if sum(issubclass(one, kind) for one in asked) > at or (kind is RosterPart and briefed > at):
                raise Killed

        with pytest.raises(Killed):
            Overflight(simulator, 600, kill).fly(tmp_path, roll_call=True)
        with open_archive(tmp_path / "archive.sqlite") as archive:
            assert_true_to_ledger(simulator, archive)
            known = archive.rosters().members.standing.version if archive.rosters() else 0
        cores = [simulator.mesh.cores[mote] for mote in range(4, MOTES)]
        assert max(core.roster.version for core in cores) <= known
    assert judge(simulator, Overflight(simulator, 600).fly(tmp_path), tmp_path)["with_a_quorum"]


@pytest.mark.long
def test_promise_4_holds_through_a_season_of_faults(tmp_path: Path) -> None:
    met = fly_through_torture(1, tmp_path)
    assert met["with_a_quorum"] and met["with_a_seal_beneath"] and met["roll_calls_that_stood"]
