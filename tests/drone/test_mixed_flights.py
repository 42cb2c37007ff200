"""Verdicts and standings follow from what befell the motes, and not from how the flights were flown.

Each history mixes whole flights, routine ones over some motes, sorties, killed flights and fresh starts.
"""

from contextlib import nullcontext
from random import Random

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.statements import Field, killed_after_reports

pytestmark = pytest.mark.long

WINDOW_HOURS = 12
KINDS = "whole", "routine", "routine", "short", "sortie", "killed"


def field_of(folder, patch, motes, quorum, window_hours):
    options = "--motes", motes, "-k", 16, "--quorum", quorum, "--holders", 3, "--window-hours", window_hours
    field = Field(folder, patch, options)
    field.fly("--trust-clock")
    return field


def fly(field, kind, among, rng):
    """A flight of that kind over some of these motes. It gives up any flight that is still paused."""
    among = list(among)
    size = {"whole": len(among), "routine": field.settings.quorum}.get(kind, rng.randint(2, 4))
    route = rng.sample(among, min(size, len(among)))
    options = ["--trust-clock", "--start-over", *["--sortie", "1/3"] * (kind == "sortie")]
    if kind == "killed":
        with killed_after_reports(route):
            field.fly(*options, route=route)
    else:
        field.fly(*options, route=route)
    return route


def lasting(field):
    return {hour for hour, as_of_s in field.hold().items() if as_of_s >= (hour + 4) * HOUR_S}


def states(field):
    with open_archive(field.path) as archive:
        return {row.mote: row.state for row in archive.motes()}


@pytest.mark.parametrize("seed", range(8))
def test_no_flight_withdraws_a_verdict_for_a_page_that_a_slow_clock_named(tmp_path, monkeypatch, seed):
    """The last flight has missed some motes, whose logs therefore date nothing."""
    rng, field, slow = Random(seed), field_of(tmp_path, monkeypatch, 16, 11, 48), range(11, 16)
    field.log(1.5, 0)
    field.kill(*slow)
    field.log(9, 0, 1)
    fly(field, "whole", range(11), rng)
    before = lasting(field)
    assert before >= {1, 2, 3, 4, 5, 6}
    field.start(*slow, lead_hours=-rng.uniform(6, 10))
    field.log(5, *range(4))
    for _ in range(4):
        fly(field, rng.choice(KINDS[3:]), slow if seed % 2 else field.all, rng)
        assert lasting(field) >= before
        field.log(0.5, 0)
    fly(field, "whole", field.all, rng)
    assert lasting(field) >= before | {7, 8, 9, 10, 11, 12}


@pytest.mark.parametrize("seed", range(12))
def test_only_a_mote_that_has_lost_pages_is_behind(tmp_path, monkeypatch, seed):
    rng, field = Random(seed), field_of(tmp_path, monkeypatch, 10, 7, WINDOW_HOURS)
    field.log(7, 9)
    fly(field, "whole", field.all, rng)
    old = bytes(field.hosts[0].flash.image)
    field.log(6.5, 9)
    fly(field, "whole", field.all, rng)
    assert set(states(field).values()) == {"current"}
    field.log(1, 9)
    field.hosts[0].flash.image[:] = old
    field.restart(0, wipes=seed % 2 == 0)
    lost_s = field.now_s
    for step in range(9):
        field.log(rng.choice([0.5, 1, 2]), 9)
        kind = "whole" if step % 4 == 3 else rng.choice(KINDS)
        route, found = fly(field, kind, field.all, rng), states(field)
        if kind in ("whole", "routine", "short"):
            assert {found[mote] for mote in route if mote} == {"current"}, (step, kind)
        if 0 in route and field.now_s < lost_s + (WINDOW_HOURS - 2) * HOUR_S:
            assert found[0] == "behind", (step, kind)


@pytest.mark.parametrize("first", ["sortie", "killed", "short"])
@pytest.mark.parametrize("second", ["sortie", "killed", "whole"])
def test_a_loss_is_not_overlooked_because_the_flight_that_saw_it_never_landed(
    tmp_path, monkeypatch, first, second
):
    """Mote 9 goes back to just after a visit, and a routine flight that misses it then moves the frontier."""
    rng, field = Random(1), field_of(tmp_path, monkeypatch, 10, 7, WINDOW_HOURS)
    for hours in 7, 6.5:
        field.log(hours, 0)
        fly(field, "whole", field.all, rng)
    old = bytes(field.hosts[9].flash.image)
    field.log(1.5, 0)
    field.hosts[9].flash.image[:] = old
    field.restart(9)
    field.log(2.5, 0)
    fly(field, "routine", range(9), rng)
    field.log(1, 0)
    fly(field, first, [9], rng)
    assert states(field)[9] != "current"
    field.log(1, 0)
    route = [*range(9)] if second == "whole" else [0, 1, 2]
    with killed_after_reports([9]) if second == "killed" else nullcontext():
        field.fly(
            "--trust-clock", "--start-over", *["--sortie", "1/2"] * (second == "sortie"), route=[*route, 9]
        )
    assert states(field)[9] in (("behind", "silent") if second == "killed" else ("behind",))
