"""A real Prometheus scrapes the real command, and the rules of docs/data.md fire."""

import json
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.error import URLError
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

import pytest

from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from frostline.formats.survey_file import pack_survey
from tests.support.bench import wait_until
from tests.support.ports import free_port
from tests.support.report.runs import SLID
from tests.support.sites.camp import ONE
from tests.support.watch.watching import (
    DEPTHS,
    PROBE,
    Series,
    Watched,
    record_flight,
    report,
    samples_in,
    serving,
)

pytestmark = pytest.mark.slow

GUIDE = (Path(__file__).parents[2] / "docs" / "data.md").read_text()
Query = Callable[[str], dict[Series, float]]

needs_prometheus = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Debian's prometheus")


@contextmanager
def prometheus(folder: Path, address: str) -> Iterator[Query]:
    """With the guide's own files, but for the port and the waits."""
    settings, rules = re.findall(r"```yaml\n(.*?)```", GUIDE, re.DOTALL)
    settings = settings.replace("127.0.0.1:8750", urlsplit(address).netloc).replace(": 1m", ": 2s")
    (folder / "prometheus.yml").write_text(settings)
    (folder / "frostline-rules.yml").write_text(rules)
    listening = f"127.0.0.1:{free_port()}"

    def query(expression: str) -> dict[Series, float]:
        assert server.poll() is None
        try:
            with urlopen(f"http://{listening}/api/v1/query?{urlencode({'query': expression})}") as response:
                results = json.load(response)["data"]["result"]
        except URLError:  # it is still starting
            return {}
        samples = {}
        for result in results:
            name = result["metric"].pop("__name__", "")
            labels = (pair for pair in result["metric"].items() if pair[0] not in ("job", "instance"))
            samples[name, frozenset(labels)] = float(result["value"][1])
        return samples

    with subprocess.Popen(
        [
            "prometheus",
            f"--web.listen-address={listening}",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
        ],
        cwd=folder,
    ) as server:
        try:
            yield query
        finally:
            server.kill()


def token_file(folder: Path) -> tuple[str, Path]:
    """The option that the guide gives `watch`, with the file beside Prometheus's own."""
    return "--token-file", folder / re.findall(r"frostline watch \S+ --token-file (\S+)", GUIDE)[0]


def alerts(query: Query) -> set[str]:
    return {dict(labels)["alertname"] for _, labels in query("ALERTS")}


@pytest.fixture
def overdue(tmp_path: Path) -> Path:
    """A real survey of 2020, with two flights that left a gap, and none since."""
    survey = Survey("basin", 6, 10, "guided", bytes(32), start_unix_s=1_600_000_000)
    (tmp_path / "survey.toml").write_bytes(pack_survey(survey))
    for hour, percent in (60, 90), (70, 50):
        reports, readings = {0: report(0, Battery(3_600, percent))}, [(hour - 1, 0, PROBE.pack([1, 0, -1]))]
        record_flight(
            tmp_path / "drone" / "archive.sqlite", survey, hour, reports, since=12, readings=readings
        )
    (tmp_path / "site.toml").write_text(ONE.replace("mote = 0", "mote = 1"))
    return tmp_path / "survey.toml"


@needs_prometheus
def test_it_stores_every_series_of_a_run_and_sees_the_source_fail(run: Path, tmp_path: Path) -> None:
    with serving(run, *token_file(tmp_path)) as (address, _), prometheus(tmp_path, address) as query:
        wait_until(lambda: query("up == 1"), "it has scraped")
        with urlopen(address.replace("/?", "/metrics?")) as response:
            assert query('{__name__=~"frostline_.*"}') == samples_in(response.read().decode())
        assert list(query('frostline_motes{state="dead"}').values()) == [SLID]
        wait_until(lambda: alerts(query) == {"MotesToReplace"}, "it asks for new motes")

        (run / "drone" / "archive.sqlite").write_bytes(b"not a database" * 100)
        wait_until(lambda: alerts(query) == {"WatchDown"}, "it says that the figures are gone")
        assert query("frostline_motes") == {}


@needs_prometheus
def test_it_raises_the_alarm_for_a_gap_and_a_late_flight(overdue: Path, tmp_path: Path) -> None:
    with (
        serving(overdue, *DEPTHS, *token_file(tmp_path)) as (address, _),
        prometheus(tmp_path, address) as query,
    ):
        wait_until(
            lambda: alerts(query) == {"FlightDue", "Gap", "MotesToReplace", "SealingStopped"},
            "four alerts fire",
        )
        assert list(query('frostline_ground_temperature_celsius{mote="0",depth_m="2"}').values()) == [-1]


@needs_prometheus
def test_with_another_token_it_gets_nothing_and_raises_the_alarm(overdue: Path, tmp_path: Path) -> None:
    token_file(tmp_path)[1].write_text("another-token-than-the-servers")
    with serving(overdue) as (address, _), prometheus(tmp_path, address) as query:
        wait_until(lambda: alerts(query) == {"WatchDown"}, "it says that it gets no figures")
        assert query('{__name__=~"frostline_.*"}') == {}


@needs_prometheus
def test_refusals_raise_the_alarm_for_a_day_even_if_the_first_flight_finds_them(tmp_path: Path) -> None:
    (tmp_path / "rules.yml").write_text(re.findall(r"```yaml\n(.*?)```", GUIDE, re.DOTALL)[1])
    series = {"series": "frostline_refused_readings", "values": "_x60 3x2000 4x100"}
    looks = [
        {"eval_time": f"{minute}m", "alertname": "Refusals", "exp_alerts": [{}] * fires}
        for minute, fires in {30: False, 70: True, 1_600: False, 2_100: True}.items()
    ]
    trial = {"interval": "1m", "input_series": [series], "alert_rule_test": looks}
    (tmp_path / "trial.yml").write_text(json.dumps({"rule_files": ["rules.yml"], "tests": [trial]}))
    subprocess.run(["promtool", "test", "rules", "trial.yml"], cwd=tmp_path, check=True)


@needs_prometheus
def test_promtool_finds_no_fault_with_the_metrics(run: Path, overdue: Path) -> None:
    for source in run, overdue:
        text = Watched(source, PROBE).client.get("/metrics").data
        subprocess.run(["promtool", "check", "metrics"], input=text, check=True)


def test_the_guide_lists_exactly_the_metrics_that_there_are(run: Path, overdue: Path) -> None:
    texts = (Watched(source, PROBE).client.get("/metrics").text for source in (run, overdue))
    served = {name for text in texts for name in re.findall(r"# TYPE frostline_(\w+)", text)}
    table = GUIDE.partition("## Metrics")[2].partition("```")[0]
    listed = (cell for cell in re.findall(r"^\| (`.*?) \|", table, re.MULTILINE))
    assert {name for cell in listed for name in re.findall(r"`(\w+)", cell)} == served
