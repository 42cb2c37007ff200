"""The `frostline` command, run in this process or as a whole process."""

import subprocess
import sys
from pathlib import Path

from click.testing import CliRunner, Result

from frostline.cli import main

PROGRAM = Path(sys.executable).with_name("frostline")


def frostline(*arguments: object) -> Result:
    """In this process, which is quicker. A `UserError` is raised, not printed."""
    return CliRunner().invoke(main.frostline, list(map(str, arguments)), catch_exceptions=False)


def program(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, check=False)
