"""Runs the program with a system clock that a test can step: `python shifted_clock.py FILE PROGRAM ...`.

The file's size is the clock's lead in milliseconds, plus `NO_LEAD`, so that a step is never half written.
"""

import os
import sys
import time
from pathlib import Path

NO_LEAD = 1 << 30


def shift(path: Path, lead_s: float) -> None:
    path.touch()
    os.truncate(path, NO_LEAD + round(1000 * lead_s))


def launcher(path: Path, lead_s: float = 0) -> list[str]:
    shift(path, lead_s)
    return [sys.executable, __file__, str(path)]


if __name__ == "__main__":
    file, true_time = Path(sys.argv[1]), time.time
    time.time = lambda: true_time() + (file.stat().st_size - NO_LEAD) / 1000
    sys.argv = sys.argv[2:]
    del sys.path[0]
    from frostline.cli.main import main

    main()
