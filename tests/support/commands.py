"""The `frostline` command, run in this process or as a whole process."""

import json
import os
import pty
import subprocess
import sys
from pathlib import Path
from typing import Any

from click.testing import CliRunner, Result

from frostline.cli import main

PROGRAM = Path(sys.executable).with_name("frostline")


def frostline(*arguments: object) -> Result:
    """In this process, which is quicker. A `UserError` is raised, not printed."""
    return CliRunner().invoke(main.frostline, list(map(str, arguments)), catch_exceptions=False)


def told_in_json(*arguments: object) -> Any:
    return json.loads(frostline(*arguments, "--json").stdout)


def program(*arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, **options)


def shown_on_a_terminal(*arguments: str | Path) -> str:
    screen, terminal = pty.openpty()
    with os.fdopen(screen, "rb", buffering=0) as shown, os.fdopen(terminal, "wb") as stderr:
        subprocess.run([PROGRAM, *arguments], stderr=stderr, env=os.environ | {"TERM": "xterm"}, check=True)
        return shown.read(1 << 16).decode(errors="replace")


def assert_one_line(done: subprocess.CompletedProcess[str], mend: str) -> None:
    """Misuse exits 2, with one line that says how to mend it."""
    [line] = done.stderr.splitlines()
    assert done.returncode == 2
    assert mend in line
