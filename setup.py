"""Builds the optional native code. Switches in the environment choose what is built.

By default only the small kernels in C are, and a failure there is no error.

FROSTLINE_COMPILE=1 also compiles the mote and the simulator's loop with mypyc, which must be installed:

    FROSTLINE_COMPILE=1 pip install --no-build-isolation .

FROSTLINE_PLAIN=1 builds nothing, so that only Python runs.

FROSTLINE_RIVALS=1 takes in the rivals (`frostline.rivals`), which every other build leaves out. It is for
`make compiled`: a rival subclasses the mote's classes, and a compiled class admits only compiled subclasses.

FROSTLINE_PARTS=folder compiles each module by itself, from C that it writes in that folder. With ccache
installed, the next build then compiles only what an edit has changed. It runs an eighth slower.
"""

import os
import re
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from setuptools import Extension, find_namespace_packages, setup
from setuptools.command.build_ext import build_ext

PACKAGE = Path("src/frostline")
HOT_MODULES = (
    "coding/basis.py",
    "coding/gf65536.py",
    "coding/outer.py",
    "coding/share_system.py",
    "coding/shares.py",
    "coding/wide_basis.py",
    "drone/pages.py",
    "formats/batch.py",
    "formats/batch_check.py",
    "formats/cc2420.py",
    "formats/census.py",
    "formats/csl.py",
    "formats/frames.py",
    "formats/hops.py",
    "formats/limits.py",
    "formats/marks.py",
    "formats/ordering.py",
    "formats/packing.py",
    "formats/page_log.py",
    "formats/reading.py",
    "formats/records.py",
    "formats/share.py",
    "formats/syndromes.py",
    "formats/value.py",
    "formats/waves.py",
    "record/mote_events.py",
    "mote/**/*.py",
    "rivals/**/*.py",
    "sim/air.py",
    "sim/board_air.py",
    "sim/board_crystal.py",
    "sim/board_meter.py",
    "sim/channel.py",
    "sim/link_draws.py",
    "sim/timed_air.py",
    "sim/timed_radio.py",
    "sim/crystal.py",
    "sim/on_time_meter.py",
    "sim/sleeping_mesh.py",
    "sim/flash.py",
    "sim/meter.py",
    "sim/event_queue.py",
    "sim/mesh.py",
    "upgrade/codewords.py",
)
LEFT_PLAIN = "__init__.py", "ports.py"  # compiled, a protocol would admit only its own subclasses
LEFT_OUT = [] if os.environ.get("FROSTLINE_RIVALS") == "1" else ["frostline.rivals*"]
PACKAGES = find_namespace_packages("src", exclude=[*LEFT_OUT, "*.__pycache__"])
PARTS = os.environ.get("FROSTLINE_PARTS")
JOBS = int(os.environ.get("JOBS") or os.cpu_count() or 1)


class CompileSideBySide(build_ext):
    """Compiles each file once, on all cores. Setuptools would compile mypyc's runtime for every module."""

    def build_extensions(self) -> None:
        if shutil.which("ccache"):
            self.compiler.compiler_so.insert(0, "ccache")
            os.environ.setdefault("CCACHE_BASEDIR", str(Path.cwd()))  # so that checkouts share its cache
        required = [one for one in self.extensions if not one.optional]
        users = {source: one for one in required for source in one.sources}

        def compile_file(source: str) -> str:
            user = users[source]
            return self.compiler.compile(
                [source], self.build_temp, None, user.include_dirs, extra_postargs=user.extra_compile_args
            )[0]

        sources = sorted(users, key=os.path.getsize, reverse=True)
        with ThreadPoolExecutor(JOBS) as pool:
            objects = dict(zip(sources, pool.map(compile_file, sources), strict=True))
        for one in required:
            one.sources, one.extra_objects = [], [objects[source] for source in one.sources]
        self.parallel = JOBS
        super().build_extensions()


def with_final_constants(name: str, scratch: str) -> str:
    """A copy with the same lines, in which a name in capitals is `Final`, and so needs no look-up."""
    text = re.sub(
        r"(?m)^(_?[A-Z][A-Z0-9_]+) = (?!TypeVar|\w+ = )", r"\1: Final = ", Path(name).read_text("utf-8")
    )
    copy = Path(scratch, name.replace(os.sep, "."))
    copy.write_text(text + "from typing import Final\n", "utf-8")
    return str(copy)


def hot_modules(scratch: str) -> list[Extension]:
    from mypyc.build import mypycify

    paths = [path for pattern in HOT_MODULES for path in PACKAGE.glob(pattern)]
    paths = [path for path in paths if ".".join(path.parent.parts[1:]) in PACKAGES]
    names = sorted(str(path) for path in paths if path.name not in LEFT_PLAIN)
    options = ["--config-file=", "--ignore-missing-imports", f"--cache-dir={scratch}/cache"]
    for name in names:
        options += ["--shadow-file", name, with_final_constants(name, scratch)]
    modules = mypycify(
        [*options, *names],
        opt_level="1" if PARTS else "2",
        debug_level="0",
        separate=bool(PARTS),
        multi_file=not PARTS,
        include_runtime_files=False,
        target_dir=f"{PARTS or scratch}/c",
    )
    for module in [] if PARTS else modules:
        module.extra_compile_args = [*module.extra_compile_args, "-flto=auto"]
        module.extra_link_args = ["-O2", "-flto=auto"]
    return modules


def extensions(scratch: str) -> list[Extension]:
    is_editable = "editable_wheel" in sys.argv
    if is_editable:
        # One left by an earlier editable build would still be imported, whatever became of this one.
        for stale in PACKAGE.glob("*/native*.so"):
            stale.unlink()
    if os.environ.get("FROSTLINE_PLAIN") == "1":
        return []
    kernels = [
        Extension(".".join(path.with_suffix("").parts[1:]), [str(path)], optional=True)
        for path in sorted(PACKAGE.glob("*/native*.c"))
    ]
    if os.environ.get("FROSTLINE_COMPILE") != "1" or "dist_info" in sys.argv:  # pip asks for that first
        return kernels
    if is_editable:
        sys.exit("FROSTLINE_COMPILE=1 is not for an editable install, where it would hide every later edit")
    return [*kernels, *hot_modules(scratch)]


# Each build has a folder of its own, or it would pick up the compiled modules of the one before.
with TemporaryDirectory() as folder:
    setup(
        package_dir={"": "src"},
        packages=PACKAGES,
        ext_modules=extensions(folder),
        cmdclass={"build_ext": CompileSideBySide},
        options={"build": {"build_base": folder}},
    )
