"""A compiled copy of the mote and of the simulator's loop, with which a simulation takes about half as long.

mypyc makes it from the Python source as it stands, so that source is its plain twin, and the two give the
same bytes. Only a simulation that asks for it uses it: motes on processes and the tests run the
source. The copy is filed under a digest of the source, so after any edit it is simply not found.

    python -m frostline.compiled    # `make setup` does this
"""

import os
import shutil
import subprocess
import sys
import tempfile
from functools import cache
from hashlib import blake2s
from pathlib import Path

import frostline

_SOURCE = Path(__file__).parent
_COPIES = Path(sys.prefix) / "frostline-compiled"
_REPLACED = "frostline.formats", "frostline.mote", "frostline.testbed"
_HOT = (
    "formats/packing.py",
    "mote/**/*.py",
    *(f"testbed/{name}.py" for name in ("event_queue", "flash", "sim/mesh", "meter", "channel")),
)
_LEFT_PLAIN = "__init__.py", "ports.py"  # compiled, a protocol would admit only its own subclasses
_SETUP = """
import sys, mypyc.build, setuptools
modules = mypyc.build.mypycify(["--ignore-missing-imports", *sys.argv[1:]], opt_level="1", debug_level="0")
setuptools.setup(packages=[], ext_modules=modules, script_args=["--quiet", "build_ext", "--inplace"])
"""


@cache
def source_digest() -> str:
    return blake2s(b"".join(path.read_bytes() for path in sorted(_SOURCE.rglob("*.py")))).hexdigest()


def prefer_compiled() -> bool:
    """Have later imports take the compiled copy, if there is one and it is not too late for that."""
    copy = _COPIES / source_digest()
    if _wants_plain() or not copy.is_dir() or any(package in sys.modules for package in _REPLACED):
        return False
    frostline.__path__.insert(0, str(copy / "frostline"))
    sys.path.append(str(copy))  # the library that the compiled modules share
    return True


def _wants_plain() -> bool:
    return os.environ.get("FROSTLINE_PLAIN") == "1"


def _build() -> None:
    """A failure is told and is no error, since the source runs without it."""
    copy = _COPIES / source_digest()
    if _wants_plain() or copy.is_dir():
        return
    print("compiling the simulator, which takes about a minute", file=sys.stderr)
    shutil.rmtree(_COPIES, ignore_errors=True)
    _COPIES.mkdir()
    with tempfile.TemporaryDirectory(dir=_COPIES) as folder:
        draft = Path(folder) / "draft"
        package = shutil.copytree(_SOURCE, draft / "frostline", ignore=shutil.ignore_patterns("__pycache__"))
        hot = [path for pattern in _HOT for path in package.glob(pattern) if path.name not in _LEFT_PLAIN]
        command = [sys.executable, "-c", _SETUP, *sorted(str(path.relative_to(draft)) for path in hot)]
        done = subprocess.run(command, cwd=draft, capture_output=True, text=True, check=False)
        if done.returncode:
            said = [line for line in (done.stdout + done.stderr).splitlines() if ": warning: " not in line]
            print(*said[-10:], "it did not compile, so simulations will be slower", sep="\n", file=sys.stderr)
            return
        for scrap in "build", ".mypy_cache":
            shutil.rmtree(draft / scrap, ignore_errors=True)
        draft.rename(copy)


if __name__ == "__main__":
    _build()
