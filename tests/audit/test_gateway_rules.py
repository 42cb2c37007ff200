"""Each rule of promise 8 catches a breach, in a sound run whose files are then falsified."""

import shutil

import pytest

from frostline.audit.check import check_run
from frostline.audit.torture.draw import draw
from frostline.audit.torture.gateways import with_gateways
from frostline.csv_files import rows_of, write_rows
from frostline.sim.scenario.resolve import resolve_scenario
from tests.support.small_mesh import play_mesh, uncount_lines

pytestmark = pytest.mark.long

DEAD = list(range(14, 24))
FAULTS = [
    {"at": 2.2, "kind": "destroy", "motes": DEAD},
    {"at": 3.5, "kind": "uplink", "until": 6, "motes": [0]},
]


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    run = tmp_path_factory.mktemp("gateway")
    mesh = {"motes": 24, "k": 6, "quorum": 12, "holders": 4, "neighbours": 14}
    play_mesh(run, hours=18.2, fault=FAULTS, gateway=[{"mote": 0}], **mesh)
    return run


def at(row):
    return float(row.get("at") or row["home_at"])


def said(hour, motes, state):
    return [{"at": hour, "mote": mote, "state": state} for mote in motes]


FALSIFIED = {
    "archived twice": ("home.csv", lambda rows: rows + rows[:1]),
    "nobody offered": ("home.csv", lambda rows: [*rows, rows[0] | {"reading": "3-000001-123456789"}]),
    "before it was offered": (
        "home.csv",
        lambda rows: [*rows[:-1], rows[-1] | {"home_at": rows[0]["home_at"]}],
    ),
    "in no upload": ("home.csv", lambda rows: [rows[0] | {"gateway": 1}, *rows[1:]]),
    "home within an hour": ("home.csv", lambda rows: [row for row in rows if not 8 < at(row) < 9]),
    "after an outage": ("home.csv", lambda rows: [row for row in rows if not 6 <= at(row) < 6.1]),
    "limit was passed": ("gateways.csv", lambda rows: [rows[0] | {"uplink_bytes_per_hour": 3_000}]),
    "not named within an hour": (
        "silences.csv",
        lambda rows: [
            row | {"at": 3.21} if row["state"] == "silent" and at(row) < 3.5 else row for row in rows
        ],
    ),
    "alarms were false": ("silences.csv", lambda rows: rows + said(17, range(10), "silent")),
    "not called unknown": ("silences.csv", lambda rows: [row for row in rows if row["state"] != "unknown"]),
    "long been down": ("silences.csv", lambda rows: rows + said(17, DEAD[:1], "heard")),
}


def test_a_sound_run_keeps_promise_8_and_each_rule_catches_its_breach(sound, tmp_path):
    finding = check_run(sound)["8"]
    assert finding.verdict == "kept"
    assert all(finding.figures[one] for one in ("owed_in_an_hour", "owed_after_an_outage", "silent_regions"))
    for words, (name, falsify) in FALSIFIED.items():
        run = shutil.copytree(sound, tmp_path / words)
        uncount_lines(run)
        rows = falsify(list(rows_of(run / name)))
        write_rows(run / name, ",".join(rows[0]), [list(row.values()) for row in rows])
        assert words in "\n".join(check_run(run)["8"].breaches)


@pytest.mark.parametrize("seed", range(1, 5))
def test_the_torture_adds_gateways_and_their_faults_to_a_seeds_own(seed, tmp_path):
    plain, drawn = draw(seed, tmp_path).table, with_gateways(draw, seed, tmp_path)
    added = drawn.table["fault"][len(plain["fault"]) :]
    assert drawn.table["fault"] == plain["fault"] + added
    assert {one["motes"][0] for one in added if one["kind"] == "uplink"} == {
        one.mote for one in resolve_scenario(drawn.table, tmp_path / "scenario.toml").gateways
    }
    assert all(one["until"] < drawn.healed_at for one in added)
