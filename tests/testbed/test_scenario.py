"""Scenarios resolve as docs/simulate.md says, and a bad one is told where and how to mend it."""

import json
import math
from pathlib import Path
from typing import Any

import pytest

from frostline.errors import UserError
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import Links
from frostline.sim.scenario.schema import write_scenario
from tests.support.stub_motes import scenario

SHIPPED = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))
MESH = {"motes": 400, "neighbours": 10, "loss": 0.1}
DESTROY = {"at": 1, "kind": "destroy"}
LAYOUT, OUTLINE = {"basin": {"layout": "side"}}, {"basin": {"motes": 4, "outline": "side"}}
LINKS, READINGS = {"radio": {"links": "side"}}, {"traffic": {"readings": "side"}}


def reached(links: Links) -> int:
    seen, frontier = {0}, {0}
    while frontier := {receiver for sender in frontier for receiver, _ in links[sender]} - seen:
        seen |= frontier
    return len(seen)


@pytest.mark.slow
@pytest.mark.parametrize("path", SHIPPED, ids=lambda path: path.stem)
def test_every_shipped_scenario_loads_joined_up(path: Path) -> None:
    basin = load_scenario(path).basin
    assert reached(basin.links) == len(basin)


def test_a_square_has_its_area_degree_and_loss() -> None:
    basin = resolve_scenario(scenario(**MESH)).basin
    assert 990 < max(map(max, basin.positions_m)) <= 1_000
    assert sum(map(len, basin.links)) == 10 * 400
    assert {delivery for links in basin.links for _, delivery in links} == {0.9}


def test_too_few_neighbours_still_join_up() -> None:
    basin = resolve_scenario(scenario(basin={"motes": 400}, radio={"neighbours": 3, "loss": 0})).basin
    assert reached(basin.links) == 400


def test_an_outline_becomes_metres_and_its_hole_stays_empty(tmp_path: Path) -> None:
    def ring(low: float, high: float) -> list[list[float]]:  # at 60° north a degree east is half as long
        corners = [(low, low), (high, low), (high, high), (low, high), (low, low)]
        return [[10 + 2 * x / 111_195, 60 + y / 111_195] for x, y in corners]

    geometry = {"type": "MultiPolygon", "coordinates": [[ring(0, 1_000), ring(300, 700)]]}
    (tmp_path / "ice.json").write_text(json.dumps({"type": "Feature", "geometry": geometry}))
    table = scenario(**MESH) | {"basin": {"motes": 400, "outline": "ice.json"}}
    positions_m = resolve_scenario(table, tmp_path / "s.toml").basin.positions_m
    assert all(199 < max(abs(x - 500), abs(y - 500)) <= 500 for x, y in positions_m)
    assert min(max(x for x, _ in positions_m), max(y for _, y in positions_m)) > 980


def test_links_from_a_file_may_be_one_way(tmp_path: Path) -> None:
    (tmp_path / "side").write_text("src,dst,delivery\n0,1,0.5\n1,0,1\n\n3,0,0.25\n")
    links = resolve_scenario(scenario(**LINKS), tmp_path / "s.toml").basin.links
    assert links == [[(1, 0.5)], [(0, 1.0)], [], [(0, 0.25)]]


def test_a_disc_takes_the_nearest_and_a_fraction_spares_the_destroyed() -> None:
    faults = [DESTROY | {"disc": {"x": 0, "y": 0, "fraction": 0.25}}, DESTROY | {"fraction": 0.15}]
    season = resolve_scenario(scenario(**MESH, fault=faults, readings_per_hour=100))
    disc, scattered = (set(fault.motes) for fault in season.faults)
    by_distance = sorted(range(400), key=lambda mote: math.hypot(*season.basin.positions_m[mote]))
    assert disc == set(by_distance[:100])
    assert len(scattered - disc) == len(scattered) == 60
    sources = [{offer.mote for offer in season.offers_in(hour)} for hour in range(3)]
    assert [len(motes) for motes in sources] == [100] * 3
    assert [bool(motes & (disc | scattered)) for motes in sources] == [True, False, False]
    assert sources[1] != sources[2]


def test_a_generated_scenario_replays_from_its_file(tmp_path: Path) -> None:
    (tmp_path / "ids.txt").write_text("3\n1\n")
    table = scenario(fault=[DESTROY | {"motes_file": "ids.txt"}], flight=[{"at": 2, "fraction": 0.5}])
    write_scenario(tmp_path / "s.toml", table)
    season = load_scenario(tmp_path / "s.toml")
    assert season == resolve_scenario(table, tmp_path / "s.toml")
    assert season.faults[0].motes == (1, 3)


@pytest.mark.parametrize(
    ("changes", "side_file", "message"),
    [
        ({"hourz": 3}, "", "s.toml: unknown key `hourz`; did you mean `hours`?"),
        ({"hours": math.nan}, "", "s.toml: `hours` is nan; make it a number above 0"),
        ({"seed": True}, "", "`seed` is True; make it a whole number"),
        ({"basin": 3}, "", "s.toml: basin: not a table"),
        ({"basin": {"motes": 4, "layout": "side"}}, "", "basin: give either `layout`, or `motes`"),
        ({"radio": {"neighbours": 3}}, "", "both `neighbours` and `loss`"),
        ({"fault": DESTROY}, "", "head each with [[fault]]"),
        (
            {"fault": [{"at": 1, "kind": "melt"}]},
            "",
            "fault 1: `kind` is 'melt'; make it one of destroy, crash",
        ),
        ({"fault": [{"at": 1, "kind": "crash"}]}, "", "fault 1: kind crash needs `until`"),
        ({"fault": [DESTROY, DESTROY | {"bits": 2}]}, "", "fault 2: kind destroy takes no `bits`"),
        ({"fault": [{"at": 1, "kind": "corrupt"}]}, "", "kind corrupt needs `bits` or `blocks`"),
        ({"fault": [{"at": 1, "kind": "corrupt", "bits": 1, "blocks": 1}]}, "", "give one of the two"),
        ({"fault": [{"at": 1, "kind": "corrupt", "bits": 1, "place": 0}]}, "", "`place` only with `blocks`"),
        ({"fault": [{"at": 2, "kind": "wipe", "until": 1}]}, "", "`until` is before `at`"),
        ({"fault": [{"at": 1, "kind": "rollback", "until": 3, "to": 2}]}, "", "`to` is after `at`"),
        ({"fault": [DESTROY | {"motes": [4]}]}, "", "`motes`: unknown mote 4; use an id from 0 to 3"),
        ({"fault": [DESTROY | {"motes": [1], "fraction": 1}]}, "", "each select motes; keep one"),
        ({"flight": [{"at": 1, "disc": {"x": 0, "y": 0}}]}, "", "flight 1: disc: `fraction` is missing"),
        ({"flight": [{"at": 4}]}, "", "flight 1: `at` is 4, after the end"),
        ({"flight": [{"at": 1, "motes_file": "side"}]}, "1\nx\n", "side: line 2: unknown mote 'x'"),
        ({"basin": {"layout": "absent"}}, "", "s.toml: basin: `layout`: "),
        (LAYOUT, "id,x\n0,1\n", "side: the header is 'id,x'; make it id,x,y"),
        (LAYOUT, "id,x,y\n0,1,1\n0,2,2\n", "side: line 3: `id` 0 is given twice"),
        (LAYOUT, "id,x,y\n0,inf,1\n", "side: line 2: `x` is 'inf'"),
        (LINKS, "src,dst,delivery\n0,1,0\n", "side: line 2: `delivery` is '0'; make it above 0"),
        (LINKS, "src,dst,delivery\n0,1\n", "side: line 2: 2 values"),
        (READINGS, "at,mote,payload\n1,0,abcd\n", "side: line 2: `payload` has 2 bytes; make it 64 bytes"),
        (OUTLINE, "[]", "side: not an outline"),
        (OUTLINE, '{"type": "Point", "coordinates": [1, 2]}', "side: holds no polygon"),
    ],
)
def test_a_bad_scenario_gets_one_line_that_says_where_and_how(
    tmp_path: Path, changes: dict[str, Any], side_file: str, message: str
) -> None:
    (tmp_path / "side").write_text(side_file)
    with pytest.raises(UserError) as raised:
        resolve_scenario(scenario(**changes), tmp_path / "s.toml")
    assert message in str(raised.value)
    assert "\n" not in str(raised.value)


@pytest.mark.parametrize(
    ("text", "message"), [(b"hours = = 3", "not valid TOML"), (b"\xff\xfe", "not UTF-8")]
)
def test_a_file_that_is_not_toml_is_explained(tmp_path: Path, text: bytes, message: str) -> None:
    (tmp_path / "s.toml").write_bytes(text)
    with pytest.raises(UserError, match=f"s.toml: {message}"):
        load_scenario(tmp_path / "s.toml")
