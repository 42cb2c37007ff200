"""docs/deploy.md, from `survey new` to `export`, by the commands on that page.

Its `sh` and `python` blocks make one script. Only the UDP port is changed, so that two runs can share a
machine. The script itself waits for each daemon and each seal, and stops at the first command that fails.
"""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from tests.support.bench import PATIENCE_S, free_radio
from tests.support.commands import PROGRAM

GUIDE = Path(__file__).parents[2] / "docs" / "deploy.md"
LEFT = {0, 1, 2, 3, 6}


def script_of(page: str) -> str:
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)
    script = "".join(
        code if language == "sh" else f"'{sys.executable}' - <<'END'\n{code}END\n"
        for language, code in blocks
    )
    return re.sub(r"udp:\d+\b", free_radio(), script)


def run(script: str, folder: Path) -> str:
    """Returns all that it printed. Nothing that it started is left running."""
    environment = os.environ | {"PATH": f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"}
    output = folder / "output.txt"
    with output.open("w") as file:
        shell = subprocess.Popen(
            ["bash", "-exc", script], cwd=folder, env=environment, stdout=file, stderr=file, process_group=0
        )
    try:
        with suppress(subprocess.TimeoutExpired):
            shell.wait(3 * PATIENCE_S)
        assert shell.returncode == 0, output.read_text()
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shell.wait()
    return output.read_text()


def test_the_guide_works_as_it_is_written(tmp_path: Path) -> None:
    said = run(script_of(GUIDE.read_text()), tmp_path)
    exports = tmp_path / "exports"

    readings = list(rows_of(exports / "readings.csv"))
    texts = [(row["mote"], bytes.fromhex(row["payload"]).rstrip(b"\0").decode()) for row in readings]
    assert texts == [("2", "frost at 0.4 m"), ("2", "frost at 0.4 m"), ("6", "thaw at 0.1 m")]
    assert all(row["state"] == "sealed" and row["batch"] and row["time"] for row in readings)
    assert set(re.findall(r"^(\S+) sealed$", said, re.MULTILINE)) < {row["reading"] for row in readings}
    assert {row["verdict"] for row in rows_of(exports / "hours.csv")} == {"complete"}

    with open_archive(tmp_path / "drone" / "archive.sqlite") as archive:
        rosters = archive.rosters()
        last_flight = archive.flights()[-1].flight
    assert {mote for mote in range(7) if mote in rosters.standing} == LEFT
    assert (rosters.retired, rosters.key_epoch) == ({4, 5}, 1)
    changed = {mote for mote in range(7) if "KeyChanged" in (tmp_path / f"motes/{mote}.log").read_text()}
    assert changed == LEFT
    reports = rows_of(exports / "health.csv")
    assert {int(row["mote"]) for row in reports if int(row["flight"]) == last_flight} == LEFT
