"""Lobes with only a poor way between them: after a partition they must meet, and pass their backlog."""

import json
from collections.abc import Container
from itertools import permutations, product
from pathlib import Path

import pytest

from frostline.csv_files import write_rows
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HERE
from frostline.formats.waves import CERTAIN, FRESH, OLD, Offer
from frostline.mote.pages.context import page_readings
from tests.support.commands import program
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import CHILD, changed, report_for, tell, told, wait_for
from tests.support.small_mesh import FULL_SIZE, breaches, play_mesh, small_mesh
from tests.support.stages import branch_of

pytestmark = pytest.mark.slow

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


@pytest.mark.long
@pytest.mark.parametrize(("seed", "parts_hour"), [(1, 2), (2, 2), (3, 2), (6, 0), (7, 0)])
def test_lobes_meet_again_across_one_poor_link(tmp_path: Path, seed: int, parts_hour: int) -> None:
    """Each of these breaches promise 7 unless a part that cannot seal repeats its beacons."""
    partition = {"at": parts_hour, "until": HEALS_HOUR, "kind": "partition", "motes": list(range(SIDE**2))}
    season = {"seed": seed, "hours": HEALS_HOUR + 4, "readings_per_hour": 90, "fault": [partition]}
    play_mesh(tmp_path / "run", **season, **write_lobes(tmp_path))
    assert not breaches(tmp_path / "run")


def breaches_in_two_groups(folder: Path, east: Container[int], pairs: list, faults: list, hours: int) -> dict:
    """With radios that sleep. Neither group can seal alone."""
    places = [(mote, mote + 200 * (mote in east), 0) for mote in range(max(map(max, pairs)) + 1)]
    write_rows(folder / "motes.csv", "id,x,y", places)
    write_rows(folder / "links.csv", "src,dst,delivery", [(*pair, 0.95) for pair in pairs])
    basin, radio = {"layout": str(folder / "motes.csv")}, {"links": str(folder / "links.csv")}
    season = {"hours": hours, "k": 10, "quorum": 20, "holders": 5, "fault": faults}
    play_mesh(folder / "run", basin=basin, radio=radio | {"model": "board"}, **season)
    return breaches(folder / "run")


@pytest.mark.long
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


@pytest.mark.long
def test_groups_that_were_parted_when_all_booted_find_each_other(tmp_path: Path) -> None:
    west, east = range(26), range(26, 52)
    neck = list(zip(west[:5], east, strict=False))
    pairs = [*permutations(west, 2), *permutations(east, 2), *neck, *(pair[::-1] for pair in neck)]
    fault = {"at": 0, "kind": "partition", "motes": list(west), "until": 0.5}
    assert not breaches_in_two_groups(tmp_path, east, pairs, [fault], hours=7)


@pytest.mark.long
@pytest.mark.parametrize("reboot_hour", [1.2, 3])
def test_the_only_link_is_kept_by_ends_that_have_rebooted(tmp_path: Path, reboot_hour: float) -> None:
    """Neither then knows which neighbours the other has."""
    west, east = [*range(24), 48], [*range(24, 48), 49]
    pairs = [*permutations(west, 2), *permutations(east, 2), (0, 24), (24, 0)]
    faults = [
        {"at": 0, "kind": "crash", "motes": [48, 49], "until": 3.5},
        {"at": reboot_hour, "kind": "crash", "motes": [0, 24], "until": reboot_hour + 0.01},
        {"at": 2, "kind": "partition", "motes": west, "until": 4.5},
    ]
    assert not breaches_in_two_groups(tmp_path, east, pairs, faults, hours=8)


def test_a_bridge_that_was_misjudged_is_measured_again_when_a_turn_lacks_motes(tmp_path: Path) -> None:
    radio, death = (
        {"neighbours": 8, "loss": 0.1, "model": "cc2420"},
        {"at": 0.5, "kind": "destroy", "motes": [63]},
    )
    simulator = small_mesh(tmp_path, radio=radio, fault=[death])
    simulator.run_until(0.5)
    neighbours = simulator.mesh.cores[5].radio.neighbours
    [other] = neighbours.best(1)
    neighbours[other].recall(0.7, 17, 0.3)
    neighbours[other].shared, neighbours[other].best = 0, 0.0
    assert not neighbours.is_sound(other)
    while simulator.ledger.last_seal_s < 0.5 * HOUR_S and simulator.hour < 1.5:
        simulator.run_until(simulator.hour + 0.01)
    simulator.run_until(simulator.hour + 0.03)
    assert neighbours.is_good(other)


@pytest.mark.parametrize("fresh_pages", [0.1, 1])
@pytest.mark.parametrize("old_pages", [2, 400])
def test_a_backlog_of_any_size_gets_the_room_that_fresh_readings_leave(fresh_pages, old_pages) -> None:
    host = MoteHost(config=FULL_SIZE)
    wait_for(host, lambda: branch_of(host.mote))
    room = page_readings(FULL_SIZE, host.mote.shape) // 2  # which a neck allows
    report = report_for(branch_of(host.mote).wave, 2, range(1, 3_000), HERE)
    report.sums[FRESH], report.sums[OLD] = int(fresh_pages * room), old_pages * room
    tell(host, CHILD, changed(report, affords=room))
    wait_for(host, lambda: told(host, Offer))
    forecast = told(host, Offer)[0].terms.forecast
    assert forecast.fresh >= (CERTAIN if fresh_pages < 1 else 0.85 * CERTAIN)  # as many again will come
    assert (1 - fresh_pages) / 2 < old_pages * forecast.old / CERTAIN < 2 + old_pages / CERTAIN


@pytest.mark.longest
def test_a_shadowed_strip_with_a_neck_seals_in_time_while_clocks_jump(tmp_path: Path) -> None:
    options = "--aimed", "--settings", "--ground", "shadowed", "--radio", "cc2420", "--no-shrink"
    done = program("torture", *options, "--seeds", 903011, "--jobs", 1, "--json", cwd=tmp_path)
    failures = json.loads(done.stdout.splitlines()[0])["failures"]
    assert not failures
