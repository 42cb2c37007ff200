"""The gaps that a report finds in a run's flights are those that an archive of them has."""

from pathlib import Path

import pytest

from frostline.assessment.gaps import gaps_of_flights
from frostline.audit.record import read_record
from frostline.drone.archive import open_archive
from frostline.mote.events import RoundDecided, RoundStarted
from frostline.record.mote_events import read_mote_events
from frostline.sim.replayed_motes import fly_all_again
from tests.support.small_mesh import play_mesh

BENCH = {"motes": 6, "k": 6, "quorum": 3, "holders": 3, "neighbours": 5, "loss": 0.0, "hours": 4}
WIPE = {"at": 0.9, "until": 0.9, "kind": "wipe", "motes": [3, 4, 5]}


@pytest.mark.slow
@pytest.mark.parametrize("then", ["settled", "unsettled", "wiped again"])
@pytest.mark.parametrize("have_reported", [True, False])
def test_a_flight_in_mid_round_leaves_a_gap_only_if_the_next_ones_motes_have_lost_that_round(
    tmp_path: Path, then, have_reported
) -> None:
    """The first flight needs motes 0 to 2, which are in a round. The second has only the wiped ones, which
    vouch for nothing before their wipe. So their covers join only through the pages since."""
    play_mesh(tmp_path / "calm", **BENCH, fault=[WIPE])
    events = list(read_mote_events(tmp_path / "calm"))
    began, name = next((at, one.round) for at, _, one in events if isinstance(one, RoundStarted) and at > 2)
    ended = next(at for at, _, one in events if isinstance(one, RoundDecided) and one.round == name)
    midway = began + (0.9 if have_reported else 0.5) * (ended - began)
    flights = [
        {"at": midway},
        {"at": (midway + ended) / 2 if then == "unsettled" else 3.9, "motes": [3, 4, 5]},
    ]
    run = tmp_path / "run"
    again = [WIPE | {"at": 3.5, "until": 3.5}] * (then == "wiped again")
    play_mesh(run, **BENCH, fault=[WIPE, *again], flight=flights)

    *_, last = fly_all_again(run, tmp_path / "archive.sqlite")
    record = read_record(run)
    assert gaps_of_flights(record) == last.gaps == ([(0, 3)] if again else [])
    sealed = {row.reading for row in record.ledger if row.sealed_at <= flights[1]["at"]}
    with open_archive(tmp_path / "archive.sqlite") as archive:
        assert sealed and (again or sealed <= {one.reading for one in archive.readings()})
