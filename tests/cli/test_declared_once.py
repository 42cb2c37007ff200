"""The depths, k and the date of hour 0 are given once, and every later command has them from the survey."""

import re
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from frostline.csv_files import rows_of
from frostline.device.sensor import NoReply, NotAccepted, Sensor
from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.formats.version import FORMAT
from frostline.inputs.layouts import load_layout
from frostline.sim.scenario.resolve import load_scenario
from frostline.testbed import live
from tests.support.bench import SIX, Bench
from tests.support.commands import frostline, told_in_json
from tests.support.stub_motes import traffic, write_toy
from tests.support.watch.watching import DEPTHS, PROBE, Watched

START = datetime(2026, 8, 1, 6, tzinfo=UTC)
OF_RELEASE_0_2_0 = """\
# Keep this secret: every key of the survey derives from master_key. Do not edit it.
name = "bench"
protocol = "guided"
deployed = 6
readings_per_hour = 6
window_hours = 48
quorum = 3
holders = 3
start_unix_s = 1785564000
field_polynomial = 285
payload_bytes = 64
tick_seconds = 20
format = 2
master_key = "0000000000000000000000000000000000000000000000000000000000000000"
mac = "d7a9f4a42fcc1082"
"""


@pytest.mark.slow
def test_a_scenarios_depths_and_start_reach_the_flight_the_export_and_both_pages(tmp_path: Path) -> None:
    offers = traffic(tmp_path, (0.5, 1, PROBE.pack([3, 2, 1])))
    declared = {"depths_m": [0, 0.5, 2], "start": START, "traffic": offers, "flight": [{"at": 0.75}]}
    run = tmp_path / "run"
    frostline("sim", write_toy(tmp_path, hours=1, **declared), "--out", run)
    assert Watched(run).traces("temperatures")["0.5 m, not home yet"]["y"] == [2]

    said = frostline("fly", run).stdout
    assert "flight 0 at 2026-08-01 06:45 UTC (hour 0.75)" in said
    assert "next flight: by 2026-08-03 06:00 UTC (hour 48)" in said
    gap = "2026-08-01 06:00 to 2026-08-01 07:00 UTC (hour 0)"  # four motes are no quorum
    assert f"GAP: {gap}" in said
    archive = (run / "drone" / "archive.sqlite").rename(tmp_path / "alone.sqlite")
    assert f"GAP: {gap}" in frostline("export", archive, "--out", tmp_path / "out").stdout
    assert re.search(
        r"\n2026-08-01T06:[23]\S+Z,3.0,2.0,1.0\n", (tmp_path / "out/boreholes/mote-1.csv").read_text()
    )
    assert Watched(archive).traces("temperatures")["2 m"]["y"] == [1]
    frostline("report", run, "--quick")
    assert f"leave a gap: {gap}" in (run / "report.html").read_text()


def test_declared_depths_keep_no_other_payload_from_an_export(tmp_path: Path) -> None:
    frostline(
        "sim", write_toy(tmp_path, hours=1, depths_m=[1], flight=[{"at": 0.9}]), "--out", tmp_path / "run"
    )
    frostline("fly", tmp_path / "run")
    counts = told_in_json("export", tmp_path / "run", "--out", tmp_path / "out")
    assert counts["other_payloads"] == len(rows_of(tmp_path / "out/readings.csv")) > 0


@pytest.mark.parametrize(
    ("key", "mend"),
    [({"depths_m": [1, 0]}, "each deeper"), ({"depths_m": "0,1"}, "a list of"), ({"start": 3}, "a date and")],
)
def test_a_scenario_that_declares_nonsense_is_refused(tmp_path: Path, key: dict, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        load_scenario(write_toy(tmp_path, **key))


def test_a_survey_is_made_from_a_scenario_with_nothing_said_again(tmp_path: Path) -> None:
    settings = {
        "readings_per_hour": 5,
        "quorum": 2,
        "holders": 2,
        "window_hours": 30,
        "depths_m": (0, 0.5, 2),
    }
    scenario = write_toy(tmp_path, start=START, **settings)
    frostline("survey", "new", tmp_path / "real", "--scenario", scenario)
    survey = read_survey(tmp_path / "real/survey.toml")
    assert {key: getattr(survey, key) for key in settings} == settings
    assert survey.hour_0_unix_s == survey.start_unix_s != START.timestamp()  # it begins when it is made
    assert load_layout(tmp_path / "real/motes.csv").positions_m == load_scenario(scenario).basin.positions_m
    with pytest.raises(UserError, match="--quorum means nothing with --scenario"):
        frostline("survey", "new", tmp_path / "other", "--scenario", scenario, "--quorum", 2)


def test_the_depths_cannot_be_edited_and_an_older_surveys_file_is_as_it_was(tmp_path: Path) -> None:
    frostline("survey", "new", tmp_path, *SIX, *DEPTHS)
    path = tmp_path / "survey.toml"
    new = path.read_text()
    path.write_text(OF_RELEASE_0_2_0)
    old = read_survey(path)
    path.write_bytes(pack_survey(old))
    marked = OF_RELEASE_0_2_0.replace("format = 2", f"format = {FORMAT}").replace(
        "field_", "is_former = true\nfield_"
    )
    assert path.read_text().split("mac =")[0] == marked.split("mac =")[0] and read_survey(path) == old
    for edited in (
        new.replace(" 0.5,", " 0.6,"),
        re.sub(r"(?s)depths_m = .*?\]", "", new),
        f"{OF_RELEASE_0_2_0}depths_m = [1.0]\n",
        f"{OF_RELEASE_0_2_0}testbed_start_unix_s = 1\n",
    ):
        path.write_text(edited)
        with pytest.raises(UserError, match="was edited"):
            read_survey(path)


@pytest.mark.slow
def test_a_real_mote_takes_a_loggers_file_at_the_surveys_depths(tmp_path: Path) -> None:
    path = tmp_path / "logger.csv"
    with Bench(tmp_path, [*SIX, *DEPTHS]) as bench:
        submit = "sensor", "submit", bench.folder(0), "--csv", path
        bench.start(0)  # alone, so nothing seals
        path.write_text("time,0,1\n2026-08-01T06:00Z,1,2\n")
        with pytest.raises(UserError, match=r"a column for 1 m, and the survey's depths are 0,0\.5,2"):
            frostline(*submit)
        path.write_text("time,0,2\n2026-08-01T06:00Z,1.5,-2\n2026-08-01T09:00+02:00,,-2.25\n")
        done = frostline(*submit, "--timeout", 0)
        assert (done.exit_code, done.stdout) == (1, "mote 0 took every row of logger.csv: 2 pending\n")
        assert re.search(r"at 20\S+ \S+ UTC \(hour", frostline("sensor", "status", bench.folder(0)).stdout)
        frostline("fly", bench.survey, "--radio", bench.radio, "--wait", 0.3, "--trust-clock")
    frostline("export", bench.survey, "--out", tmp_path / "out")
    assert (tmp_path / "out/boreholes/mote-0.csv").read_text().splitlines()[-3:] == [
        "timestamp,0.0,0.5,2.0",
        "2026-08-01T06:00:00Z,1.5,,-2.0",
        "2026-08-01T07:00:00Z,,,-2.25",
    ]


@pytest.mark.parametrize(("failure", "status"), [(NotAccepted, 1), (NoReply, 3), (KeyboardInterrupt, 3)])
def test_a_file_that_is_broken_off_says_where_to_go_on(tmp_path: Path, monkeypatch, failure, status) -> None:
    (tmp_path / "logger.csv").write_text("time,0\n2026-08-01T06:00Z,1\n2026-08-01T07:00Z,2\n")

    def take_only_the_first(_: Sensor, payload: bytes, _timeout_s: float, **_options: object) -> str:
        if ProbeLayout([0]).unpack(payload).time != START:
            raise failure("no")
        return "id"

    monkeypatch.setattr(Sensor, "status", lambda *_: {"mote": 0})
    monkeypatch.setattr(Sensor, "submit", take_only_the_first)
    done = frostline("sensor", "submit", tmp_path, "--csv", tmp_path / "logger.csv")
    assert done.exit_code == status
    assert "the first 1 of 2 rows, so offer it the rest later, from 2026-08-01 07:00:00 UTC" in done.stderr


@pytest.mark.parametrize("failure", [live.NotAccepted(0, "no"), KeyboardInterrupt()], ids=["no", "Ctrl-C"])
def test_so_does_one_for_a_live_mesh(tmp_path: Path, monkeypatch, failure) -> None:
    (tmp_path / "logger.csv").write_text("time,0\n2026-08-01T06:00Z,1\n2026-08-01T07:00Z,2\n")

    def take_only_the_first(
        _: live.LiveMesh, _mote: int, payload: bytes, _limit_s: float, **_options: object
    ) -> SimpleNamespace:
        if ProbeLayout([0]).unpack(payload).time != START:
            raise failure
        return SimpleNamespace(id="id")

    monkeypatch.setattr(live.LiveMesh, "survey", lambda _: SimpleNamespace(depths_m=[0]))
    monkeypatch.setattr(live.LiveMesh, "submit", take_only_the_first)
    done = frostline("submit", tmp_path, 0, "--csv", tmp_path / "logger.csv")
    assert done.exit_code == 1
    assert "the first 1 of 2 rows, so offer it the rest later, from 2026-08-01 07:00:00 UTC" in done.stderr
