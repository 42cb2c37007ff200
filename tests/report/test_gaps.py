"""The gaps that a report finds in a run's flights are those that an archive of them has."""

from pathlib import Path

import pytest

from frostline.audit.record import read_record
from frostline.csv_files import rows_of
from frostline.mote.events import RoundDecided, RoundStarted
from frostline.record.mote_events import read_mote_events
from frostline.report.gaps import gaps_of_flights
from frostline.testbed.replayed_motes import fly_all_again
from tests.support.small_mesh import play_mesh

BENCH = {"motes": 6, "k": 6, "quorum": 3, "holders": 3, "neighbours": 5, "loss": 0.0, "hours": 4}
WIPE = {"at": 0.9, "until": 0.9, "kind": "wipe", "motes": [3, 4, 5]}


@pytest.mark.parametrize("is_settled", [True, False])
@pytest.mark.parametrize("have_reported", [True, False])
def test_a_flight_in_mid_round_leaves_a_gap_only_until_that_round_is_settled(
    tmp_path: Path, is_settled, have_reported
) -> None:
    """The first flight needs motes 0 to 2, which are in a round. The second has only the wiped ones, which
    vouch for nothing before the first. So their covers join only through that round."""
    play_mesh(tmp_path / "calm", **BENCH, fault=[WIPE])
    events = list(read_mote_events(tmp_path / "calm"))
    began, name = next((at, one.round) for at, _, one in events if isinstance(one, RoundStarted) and at > 2)
    ended = next(at for at, _, one in events if isinstance(one, RoundDecided) and one.round == name)
    midway = began + (0.9 if have_reported else 0.5) * (ended - began)
    flights = [{"at": midway}, {"at": 3.9 if is_settled else (midway + ended) / 2, "motes": [3, 4, 5]}]
    run = tmp_path / "run"
    play_mesh(run, **BENCH, fault=[WIPE], flight=flights)
    assert any(int(row["in_round_s"]) for row in rows_of(run / "flights/0/answers.csv")[:3]) == have_reported

    *_, last = fly_all_again(run, tmp_path / "archive.sqlite")
    assert (
        gaps_of_flights(read_record(run))
        == last.gaps
        == ([(0, 2)] if have_reported and not is_settled else [])
    )
