"""docs/deploy.md, from `survey new` to `export`, by the commands on that page.

Its `sh` and `python` blocks make one script. Only the UDP port is changed, so that two runs can share a
machine. The script itself waits for each daemon and each seal, and stops at the first command that fails.
"""

import re
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.bench import PATIENCE_S
from tests.support.device.guide import script_of
from tests.support.shell import run_script

GUIDE = Path(__file__).parents[2] / "docs" / "deploy.md"
LEFT = {0, 1, 2, 3, 6}


@pytest.mark.longest
def test_the_guide_works_as_it_is_written(tmp_path: Path) -> None:
    follow(script_of(GUIDE.read_text()), tmp_path)


@pytest.mark.longest
def test_the_guide_holds_on_emulated_coprocessors(tmp_path: Path) -> None:
    script = re.sub(r"udp:\d+", "socket:radios.sock", script_of(GUIDE.read_text()))
    radios = "frostline radios bench/survey.toml --socket radios.sock &"
    follow(re.sub("frostline survey new .*", rf"\g<0> --radio coprocessor\n{radios}", script), tmp_path)


def follow(script: str, tmp_path: Path) -> None:
    said = run_script(script, tmp_path, 3 * PATIENCE_S)
    exports = tmp_path / "exports"

    readings = list(rows_of(exports / "readings.csv"))
    texts = [(row["mote"], bytes.fromhex(row["payload"]).rstrip(b"\0").decode()) for row in readings]
    assert texts == [("2", "frost at 0.4 m"), ("2", "frost at 0.4 m"), ("6", "thaw at 0.1 m")]
    assert all(row["state"] == "sealed" and row["batch"] and row["time"] for row in readings)
    assert set(re.findall(r"^(\S+) sealed$", said, re.MULTILINE)) < {row["reading"] for row in readings}

    with open_archive(tmp_path / "bench" / "drone" / "archive.sqlite") as archive:
        rosters = archive.rosters()
        last_flight = archive.flights()[-1].flight
        unwatched = archive.chain().unwatched_s // HOUR_S
        assert unwatched * HOUR_S <= archive.flights()[0].at_s + 2 * HOUR_S
    verdicts = [row["verdict"] for row in rows_of(exports / "hours.csv")]
    assert verdicts[:unwatched] == ["unconfirmed"] * unwatched and set(verdicts[unwatched:]) == {"complete"}
    assert {mote for mote in range(7) if mote in rosters.members.standing} == LEFT
    assert (rosters.members.retired, rosters.keys.key_epochs.index(rosters.keys.key_epoch)) == ({4, 5}, 1)
    changed = {mote for mote in range(7) if "KeyChanged" in (tmp_path / f"motes/{mote}.log").read_text()}
    assert changed == LEFT
    reports = rows_of(exports / "health.csv")
    assert {int(row["mote"]) for row in reports if int(row["flight"]) == last_flight} == LEFT
