"""Lost blocks in a whole season, and in what the tortures draw."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.audit.torture.aimed import draw as aimed
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.draw import DrawnScenario, draw
from frostline.audit.torture.play import as_written
from frostline.csv_files import write_rows
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.small_mesh import contents, play_mesh
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.long

PLAY = partial(as_written, protocol=DEFAULT_PROTOCOL)
TIP = list(range(100))  # of a tongue that is three motes wide; a quorum is 92


def tongue(seed: int, folder: Path) -> DrawnScenario:
    """The tip loses its oldest block while it is down. It is too long for copies to reach its end."""
    write_rows(folder / "tongue.csv", "id,x,y", [(n, n // 3 * 50, n % 3 * 50) for n in range(300)])
    faults = [
        {"at": 6.1, "kind": "crash", "until": 6.15, "motes": TIP},
        {"at": 6.12, "kind": "corrupt", "blocks": 1, "place": 0, "motes": TIP},
    ]
    table = scenario(300, 80, name="tongue", seed=seed, hours=12, neighbours=7, loss=0.1, fault=faults)
    table |= {"basin": {"layout": "tongue.csv"}, "flight": [{"at": 11.9, "motes": TIP}]}
    return DrawnScenario(table, [], 0)


def test_a_quorum_that_lost_its_oldest_block_while_it_was_down_is_behind(tmp_path: Path) -> None:
    outcome = try_seed(Method(PLAY, tongue), tmp_path, True, 1)
    assert outcome.failures == [] and outcome.sealed
    assert read_record(outcome.folder / "run").flights[0].current == dict.fromkeys(TIP, False)


@pytest.mark.parametrize("drawing", [draw, aimed.draw], ids=["plain", "aimed"])
def test_lost_blocks_are_laid_over_a_seed_and_change_nothing_else(
    drawing: Callable[..., DrawnScenario], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(aimed, "hour_of_a_step", lambda table, folder, protocol, after, rng: after)
    places = set()
    for seed in range(2, 14):
        plain = drawing(seed, tmp_path)
        files = contents(tmp_path)
        overlaid = drawing(seed, tmp_path, loses_blocks=True)
        cut = {key: overlaid.table[key][: len(plain.table[key])] for key in ("fault", "flight")}
        assert overlaid._replace(table=overlaid.table | cut) == plain and contents(tmp_path) == files
        assert not any("blocks" in fault for fault in plain.table["fault"])
        places |= {fault.get("place") for fault in overlaid.table["fault"] if "blocks" in fault}
    assert places == {0, 1, None}


@pytest.mark.parametrize("stream", [0, 2], ids=["registers", "readings"])
@pytest.mark.parametrize("place", [0, 1], ids=["oldest", "newest"])
def test_a_quorum_may_lose_an_end_of_another_stream(tmp_path: Path, monkeypatch, stream, place) -> None:
    """A fault's `place` is among the pages, so no torture aims at these."""
    monkeypatch.setattr("frostline.sim.flash.PAGES_STREAM", stream)
    struck = list(range(12))
    faults = [
        {"at": 3.2, "kind": "corrupt", "blocks": 1, "place": place, "motes": struck},
        {"at": 3.2, "kind": "crash", "until": 3.21, "motes": struck[::2]},
    ]
    flights = [{"at": 1.5}, *({"at": at, "motes": struck} for at in (3.22, 4.7)), {"at": 7}]
    play_mesh(tmp_path, motes=32, k=32, quorum=10, holders=5, hours=7, fault=faults, flight=flights)
    assert [breach for finding in check_run(tmp_path).values() for breach in finding.breaches] == []
