"""Commands work on the paths that were named, whatever a library would make of their letters."""

import shutil
from pathlib import Path

import pytest

from frostline.analysis import load
from frostline.audit.torture import campaign
from frostline.audit.torture.draw import DrawnScenario
from frostline.mote.mote import Mote
from tests.support.cluster.local_cluster import OBSERVER, LocalCluster
from tests.support.commands import frostline
from tests.support.plan.made_up_terrain import ridge, write_model
from tests.support.plan.terrain import HERE, QUICKLY, two_rows
from tests.support.sites.camp import ONE, Camp, table
from tests.support.sleeping_bench import SleepingBench
from tests.support.watch.watching import Watched

ODD = ["a:b !c#d?e=f%20;é", "!b", "file:b"]


@pytest.fixture(params=ODD)
def odd(request, tmp_path, monkeypatch):
    (tmp_path / "work").mkdir()
    monkeypatch.chdir(tmp_path / "work")
    Path(request.param).mkdir()
    yield Path(request.param)
    assert [one.name for one in Path().iterdir()] == [request.param]


def works(*words) -> None:
    done = frostline(*words)
    assert done.exit_code == 0, done.output


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
def test_a_survey_teams_commands(odd, monkeypatch) -> None:
    camp = Camp(odd, monkeypatch, (0, 0.5, 2))
    camp.site.write_text(ONE)
    camp.submit(0, table("0", {0: 1}))
    camp.submit(1, table("0", {0: 2}), site=False)
    camp.fly()
    camp.out = odd / odd
    camp.export("--netcdf", "--parquet", "--gtnp")
    assert {".nc", ".parquet", ".csv"} <= {one.suffix for one in (camp.out / "site").rglob("*")}
    assert load(odd).site.series("Ridge")[0].tolist() == [1] and "Ridge" in Watched(odd).words("site")
    shutil.copy(odd / "drone/archive.sqlite", other := odd / f"{odd}.sqlite")
    for words in (
        ("site", camp.site),
        ("health", odd),
        ("report", odd),
        ("report", other),
        ("archive", "merge", odd, other),
        ("archive", "check", odd),
        ("key", odd / f"{odd}.key"),
    ):
        works(*words)
    assert "2 readings" in frostline("status", odd).stdout


@pytest.mark.long
def test_a_plan_its_survey_and_its_rehearsal(odd) -> None:
    model = write_model(odd.absolute() / "dem.tif", HERE, ridge(250, 20, 45), 900).rename(odd / f"{odd}.tif")
    site = two_rows(odd), "--origin", "10.75,46.8", "-k", 6, "--range-m", 150, "--terrain", model
    frostline("plan", *site, *QUICKLY, "--out", odd / odd)
    layout = next((odd / odd).glob("*.gpkg")).rename(odd / f"{odd}.gpkg")
    works("survey", "new", odd / "survey", "--layout", layout, "-k", 6)
    works("provision", odd / "survey/survey.toml", "--out", odd / "motes")
    works("sim", odd / odd / "scenario.toml", "--out", odd / "run", "--pcap", odd / f"{odd}.pcap")
    flown = frostline("fly", odd / "run")  # the ridge splits this mesh, so nothing seals
    assert flown.exit_code == 1 and "49 complete" in flown.stdout and "has sealed" in flown.stdout
    for words in ("check", "--jobs", 1), ("report", "--jobs", 1), ("export", "--out", odd / "out"):
        works(words[0], odd / "run", *words[1:])
    answers = "--survey", odd / "run/survey.toml", *(odd / "run/flights/0").glob("*.bin")
    works("inspect", *answers)
    frostline("decode", "--out", odd / "decoded", *answers)
    assert (odd / "decoded/readings.csv").read_text().count("\n") > 1


@pytest.mark.long
def test_real_processes(odd) -> None:
    (scenario := odd / f"{odd}.toml").write_text(
        'name = "t"\nseed = 1\nhours = 1\nreadings_per_hour = 8\nquorum = 3\nholders = 3\n'
        "[basin]\nmotes = 8\n[radio]\nneighbours = 6\nloss = 0.0\n"
    )
    (file := odd / f"{odd}.csv").write_text(table("0", {0: 1}))
    works("run", scenario, "--out", odd / "run")
    try:
        works("up", mesh := odd / odd, "--scenario", scenario)
        for words in ("submit", 0, "--csv", file), ("snapshot",), ("fly", "--roll-call"):
            works(words[0], mesh, *words[1:])
    finally:
        works("down", mesh)
    works("export", mesh, "--out", odd / "out")
    assert (odd / "out/readings.csv").read_text().count("\n") == 2


@pytest.mark.slow
def test_a_daemon_and_its_emulated_radios(odd) -> None:
    with SleepingBench(odd) as bench:
        bench.start(0)
        reading = bench.sensor(0).submit(b"1")
        bench.kill(0)
        bench.start(0)
        assert "pending" in frostline("sensor", "fate", bench.folder(0), reading).stdout


@pytest.mark.long
def test_hosts_their_observer_and_the_merge(odd) -> None:
    with LocalCluster(odd, 2, 2, Mote) as cluster:
        cluster.start(0, 1, OBSERVER)
        cluster.wait_for_hours(0.5, 0, 1)
    words = "--key", odd / "toy.key", "--out", odd / odd, "--stopped-early"
    works("merge", odd / "toy.toml", odd / "observer", *words)
    assert (odd / odd / "ledger.csv").exists()


@pytest.mark.slow
def test_a_torture_that_is_kept(odd, monkeypatch) -> None:
    """A drawn scenario takes minutes, so a small one is played in its place."""
    small = {"name": "t", "seed": 1, "hours": 4, "readings_per_hour": 8, "quorum": 3, "holders": 3}
    small |= {"basin": {"motes": 8}, "radio": {"neighbours": 6, "loss": 0.0}, "flight": [{"at": 3.5}]}
    whole = campaign._play_and_check
    monkeypatch.setattr(
        campaign, "_play_and_check", lambda play, _, at: whole(play, DrawnScenario(small, [], 0), at)
    )
    works("torture", "--seeds", 1, "--jobs", 1, "--keep", odd / odd)
    assert (odd / odd / "seed-1/run/ledger.csv").read_text().count("\n") > 1
