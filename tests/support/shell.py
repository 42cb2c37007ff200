"""Runs the commands of a document as one script, which stops at the first that fails."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from tests.support.commands import PROGRAM


def run_script(script: str, folder: Path, patience_s: float) -> str:
    """Returns all that it printed. Nothing that it started is left running."""
    environment = os.environ | {"PATH": f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"}
    output = folder / "output.txt"
    with output.open("w") as file:
        shell = subprocess.Popen(
            ["bash", "-exc", script], cwd=folder, env=environment, stdout=file, stderr=file, process_group=0
        )
    try:
        with suppress(subprocess.TimeoutExpired):
            shell.wait(patience_s)
        assert shell.returncode == 0, output.read_text()
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shell.wait()
    return output.read_text()
