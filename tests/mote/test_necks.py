"""Lobes with only a poor way between them: after a partition they must meet, and pass their backlog."""

from collections.abc import Container
from itertools import permutations, product
from pathlib import Path

import pytest

from frostline.csv_files import write_rows
from frostline.formats.frames import FULL_SHARE, Decision, Outcome, SubtreeReport
from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import shape_of
from tests.support.known import known_bug, promised
from tests.support.mote_host import blank
from tests.support.roots import decide, root_of
from tests.support.small_mesh import breaches, play_mesh

SIDE = 7  # of the smaller lobe, which alone cannot seal
COLUMNS = 18  # with an empty one between the lobes
HEALS_HOUR = 12  # by when each end of the link has forgotten ever hearing the other


def write_lobes(folder: Path) -> dict[str, dict[str, str]]:
    places = [(x, y) for x, y in product(range(COLUMNS), range(SIDE)) if x != SIDE]
    links = [
        (one, other, 0.9)
        for (one, here), (other, there) in product(enumerate(places), repeat=2)
        if max(abs(here[0] - there[0]), abs(here[1] - there[1])) == 1
    ]
    links += [(SIDE**2 - 1, SIDE**2, 0.5), (SIDE**2, SIDE**2 - 1, 0.5)]
    write_rows(folder / "motes.csv", "id,x,y", [(mote, 50 * x, 50 * y) for mote, (x, y) in enumerate(places)])
    write_rows(folder / "links.csv", "src,dst,delivery", links)
    return {"basin": {"layout": str(folder / "motes.csv")}, "radio": {"links": str(folder / "links.csv")}}


@pytest.mark.parametrize(("seed", "parts_hour"), [(1, 2), (2, 2), (3, 2), (6, 0), (7, 0)])
def test_lobes_meet_again_across_one_poor_link(tmp_path: Path, seed: int, parts_hour: int) -> None:
    """Each of these breaches promise 7 unless a part that cannot seal repeats its beacons."""
    partition = {"at": parts_hour, "until": HEALS_HOUR, "kind": "partition", "motes": list(range(SIDE**2))}
    season = {"seed": seed, "hours": HEALS_HOUR + 4, "readings_per_hour": 90, "fault": [partition]}
    play_mesh(tmp_path / "run", **season, **write_lobes(tmp_path))
    assert not breaches(tmp_path / "run")


@pytest.mark.parametrize(("new_batches", "least", "most"), [(1, 5, 7), (7, 0.8, 1.1)])
def test_a_backlog_gets_the_room_at_a_neck_that_new_readings_leave(
    new_batches: int, least: float, most: float
) -> None:
    config = Survey("neck", 1_200, 800, DEFAULT_PROTOCOL, bytes(32)).config_of(0)
    report = blank(
        SubtreeReport, motes=1_200, members=1_200, batches=new_batches, batch_budget=7, backlog=1_000
    )
    root = root_of(config, 1_200, report, Decision(Outcome.SEALED, passed=2**7 - 1))
    share = decide(root, 1_200).backlog_share / FULL_SHARE
    assert least < share * report.backlog / shape_of(config).readings < most


def test_a_backlog_of_hundreds_of_times_the_spare_room_gets_that_room_on_average() -> None:
    config = Survey("neck", 1_200, 800, DEFAULT_PROTOCOL, bytes(32)).config_of(0)
    room = shape_of(config).readings
    report = blank(SubtreeReport, motes=1_200, members=1_200, batches=7, batch_budget=7, backlog=400 * room)
    root = root_of(config, 1_200, report, Decision(Outcome.SEALED, passed=2**7 - 1))
    shares = [decide(root, 1_200).backlog_share / FULL_SHARE for _ in range(1_000)]
    assert 0.8 < sum(shares) / len(shares) * report.backlog / room < 1.2


def breaches_in_two_groups(folder: Path, east: Container[int], pairs: list, faults: list, hours: int) -> dict:
    """With radios that sleep. Neither group can seal alone."""
    places = [(mote, mote + 200 * (mote in east), 0) for mote in range(max(map(max, pairs)) + 1)]
    write_rows(folder / "motes.csv", "id,x,y", places)
    write_rows(folder / "links.csv", "src,dst,delivery", [(*pair, 0.95) for pair in pairs])
    basin, radio = {"layout": str(folder / "motes.csv")}, {"links": str(folder / "links.csv")}
    season = {"hours": hours, "k": 10, "quorum": 20, "holders": 5, "fault": faults}
    play_mesh(folder / "run", basin=basin, radio=radio | {"model": "board"}, **season)
    return breaches(folder / "run")


@pytest.mark.parametrize("width", [1, 3])
def test_full_tables_keep_the_only_links_between_two_groups_while_they_are_down(tmp_path: Path, width: int):
    """Motes are switched on meanwhile, one for each link in the west, and one in the east."""
    late = list(range(49 - width, 50))
    west, east = [*range(25 - width), *late[:-1]], [*range(25 - width, 49 - width), 49]
    pairs = [*permutations(west, 2), *permutations(east, 2)]
    pairs += [*product([0], east[:width]), *product(east[:width], [0])]
    faults = [
        {"at": 0, "kind": "crash", "motes": late, "until": 3.5},
        {"at": 2, "kind": "partition", "motes": west, "until": 4.5},
    ]
    assert not breaches_in_two_groups(tmp_path, east, pairs, faults, hours=11)


@known_bug("S5")
def test_groups_that_were_parted_when_all_booted_find_each_other(tmp_path: Path) -> None:
    west, east = range(26), range(26, 52)
    neck = list(zip(west[:5], east, strict=False))
    pairs = [*permutations(west, 2), *permutations(east, 2), *neck, *(pair[::-1] for pair in neck)]
    fault = {"at": 0, "kind": "partition", "motes": list(west), "until": 0.5}
    found = breaches_in_two_groups(tmp_path, east, pairs, [fault], hours=7)
    assert set(found) <= {"7"}
    with promised():
        assert not found
