"""A survey team's commands work where the testbed cannot be imported."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.desk import Desk

WITHOUT_THE_TESTBED = """
import sys
from pathlib import Path

sys.modules["frostline.testbed"] = None

from frostline import analysis
from frostline.cli import flying_by_radio
from frostline.cli.main import frostline
from frostline.cli.watch import SurveyMetadata, Thresholds, Watcher, sources_at
from frostline.watch.server import application

for command in sys.argv[1:]:
    assert not frostline(command.split(), standalone_mode=False)
watcher = Watcher(sources_at(Path("survey"), None), SurveyMetadata(), Thresholds(180, None))
client = application(watcher, None).test_client()
for page in "/", "/state", "/metrics":
    assert client.get(page).status_code == 200
assert watcher.view().archived == 1
"""


@pytest.mark.slow
def test_a_real_survey_is_made_exported_and_watched_without_it(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    desk.seal(0)
    desk.fly("--trust-clock")
    (tmp_path / "layout.csv").write_text(
        "id,x,y\n" + "".join(f"{n},{n % 4 * 20},{n // 4 * 20}\n" for n in range(12))
    )
    commands = [
        "survey new other --motes 6 --readings-per-hour 6",
        "provision other --out other-motes",
        "export survey/survey.toml --out exported",
        "health survey/survey.toml",
        "status survey",
        "report survey",
        "archive check survey",
        "plan layout.csv -k 2 --range-m 300 --hours 3 --jobs 1",
        *(f"{name} --help" for name in ("site", "fly", "mote", "sensor", "decode")),
    ]
    done = subprocess.run(
        [sys.executable, "-c", WITHOUT_THE_TESTBED, *commands], cwd=tmp_path, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
