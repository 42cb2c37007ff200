"""Hands a simulation over to the compiled build of this package, in which it is several times as fast.

That build is a second, ordinary installation, which `make compiled` puts beside the editable one (see
setup.py). It carries the source that it was made from, and is used only while that equals the source here.
A process runs either the one installation or the other, and never a mixture.

    python -m frostline.compiled    # exits 0 if the compiled build is up to date
"""

import filecmp
import os
import sys
from functools import cache
from hashlib import blake2s
from pathlib import Path

_SOURCE = Path(__file__).parent
_BUILD = Path(sys.prefix) / "compiled" / "frostline"


@cache
def source_digest() -> str:
    return blake2s(b"".join(path.read_bytes() for path in sorted(_SOURCE.rglob("*.py")))).hexdigest()


def is_up_to_date() -> bool:
    files = [path for path in _BUILD.rglob("*.*") if path.suffix not in (".so", ".pyc")]
    names = [path.relative_to(_BUILD) for path in files]
    names = [name for name in names if name.parts[0] != "scenarios"]  # examples, which anybody may edit
    same, _, _ = filecmp.cmpfiles(_BUILD, _SOURCE, names, shallow=False)
    return 0 < len(same) == len(names)


def restart_compiled() -> None:
    """Start this program again on the compiled build. Returns if it is absent, stale, unwanted or in use."""
    search_path = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    is_in_use = str(_BUILD.parent) in search_path or any(_SOURCE.glob("mote/*.so"))
    if os.environ.get("FROSTLINE_PLAIN") == "1" or is_in_use or not is_up_to_date():
        return
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(_BUILD.parent), *search_path]))
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def environment_of_the_source() -> dict[str, str]:
    """The environment in which a child process runs the Python source, even if this one is compiled."""
    folders = [one for one in os.environ.get("PYTHONPATH", "").split(os.pathsep) if one != str(_BUILD.parent)]
    return {**os.environ, "PYTHONPATH": os.pathsep.join(folders), "FROSTLINE_PLAIN": "1"}


if __name__ == "__main__":
    sys.exit(not is_up_to_date())
