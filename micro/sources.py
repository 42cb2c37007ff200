"""Which files a mote needs, and what keeps one from a board. None of this needs MicroPython itself."""

import ast
import subprocess
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import mpy_cross

from micro.bundling import bundled
from micro.joining import Joined, joined
from micro.linking import linked

HERE = Path(__file__).parent
LIBRARY = HERE / "lib"
PACKAGE = HERE.parent / "src" / "frostline"
# By their twins in the library.
REPLACED = {"coding/primitives.py", "designs.py", "formats/ordering.py", "mote/shape_search.py"}
# Beside the mote's own: a plain twin, and what the replayer and the small host use.
_OTHERS = (
    "__init__.py", "coding/integers.py", "device/coprocessor/credit.py", "testbed/traces/records.py",
    "testbed/traces/replayer.py",
)  # fmt: skip
_MPY_CROSS = mpy_cross.mpy_cross  # the program itself
_BUILT_IN = {"array", "heapq", "math", "struct"}
# Methods of built-in types, and keywords of built-in functions.
_LACKING = {
    "bit_count", "bit_length", "is_integer", "ljust", "maxlen", "removeprefix", "removesuffix", "rjust",
    "strict", "translate", "zfill",
}  # fmt: skip


def listed(name: str) -> list[str]:
    return [line for line in (HERE / name).read_text().splitlines() if line and not line.startswith("#")]


def needed() -> list[str]:
    """As paths within the package."""
    paths = [path for part in ("coding", "formats", "mote") for path in (PACKAGE / part).rglob("*.py")]
    names = {str(path.relative_to(PACKAGE)) for path in paths}
    host_only = tuple(listed("host_only.txt"))
    return sorted(name for name in names - REPLACED if not name.startswith(host_only))


def module_of(name: str) -> str:
    return "frostline." + name.removesuffix(".py").removesuffix("/__init__").replace("/", ".")


@cache
def bytecode(name: str, source: str) -> bytes:
    """The source as `mpy-cross` compiles it for a board. Raises `SyntaxError` if it will not.

    `-O3` leaves out the tables of line numbers, which take 6% of the room.
    """
    with TemporaryDirectory() as folder:
        path, output = Path(folder) / "in.py", Path(folder) / "out.mpy"
        path.write_text(source)
        done = subprocess.run(
            [_MPY_CROSS, "-O3", "-s", Path(name).name, "-o", output, path], capture_output=True, text=True
        )
        if done.returncode:
            raise SyntaxError(" ".join(line.strip() for line in done.stderr.splitlines()[1:]))
        return output.read_bytes()


def _unlinked() -> dict[Path, Path]:
    """The small host and the library, which are compiled as they stand."""
    whole = {path.relative_to(HERE.parent): path for path in HERE.glob("host/*.py")}
    return whole | {path.relative_to(LIBRARY): path for path in LIBRARY.rglob("*.py")}


def _own() -> dict[str, str]:
    """The files that are linked, by module."""
    whole = _unlinked()
    return {module_of(name): name for name in (*needed(), *_OTHERS) if Path("frostline", name) not in whole}


@cache
def linked_modules(*programs: Path) -> Joined:
    """The mote's files, with all that the small host and these programs can reach."""
    users = [path.read_text() for path in (*_unlinked().values(), *programs)]
    sources = {module: (PACKAGE / name).read_text() for module, name in _own().items()}
    return joined(linked(sources, constants_of=sources, users=users), users)


def image(*programs: Path) -> dict[Path, bytes]:
    """The files of a board, compiled."""
    mote = bundled(linked_modules(*programs))
    files = {name: path.read_text() for name, path in _unlinked().items()}
    files |= {Path(file): text for file, text in mote.texts.items()}
    compiled = {name: bytecode(str(name), source) for name, source in files.items()}
    # These only import. MicroPython keeps each file's name for good, so they all get the same one.
    compiled |= {Path("frostline", name): bytecode("front", mote.fronts[one]) for one, name in _own().items()}
    return {name.with_suffix(".mpy"): code for name, code in compiled.items()}


def sizes() -> dict[str, int]:
    """The bytes of each file of `needed()` on a board, before it is bundled."""
    mote = linked_modules()
    files = {name: mote.files[module_of(name)] for name in needed()}
    return {name: len(bytecode(file, mote.texts[file])) for name, file in files.items()}


def faults(name: str) -> list[str]:
    """What is wrong with this file itself, whatever the mote's files that it imports."""
    found = [
        f"a board has no {module}.{member}".removesuffix(".")
        for module, member in _imports(PACKAGE / name)
        if not _is_on_a_board(module, member)
    ]
    found += filter(None, map(_fault_in, ast.walk(ast.parse((PACKAGE / name).read_text()))))
    try:
        bytecode(name, (PACKAGE / name).read_text())
    except SyntaxError as error:
        found.append(f"mpy-cross refuses it: {error}")
    return found


def _fault_in(node: ast.AST) -> str | None:
    """What would compile, and fail only when it is run."""
    match node:
        case ast.ClassDef(name, bases):
            head = " ".join(map(ast.unparse, bases + node.decorator_list))
            if ("NamedTuple" in head or "dataclass" in head) and "named(" not in head:
                return f"{name} lacks @named"
        case ast.Attribute(attr=word) | ast.keyword(str(word)) if word in _LACKING:
            return f"a board has no {word}, in line {node.lineno}"
        case ast.Attribute(owner, method) if ast.unparse(owner).endswith("rng"):
            if f"def {method}(" not in (LIBRARY / "mersenne_twister.py").read_text():
                return f"a board has no Random.{method}"
        case ast.Slice(step=ast.expr()):
            return f"a board has no slice of bytes with a step, in line {node.lineno}"
    return None


def _file_of(module: str, member: str) -> str:
    stem = module.removeprefix("frostline.").replace(".", "/")
    names = f"{stem}/{member}.py", f"{stem}/__init__.py"
    return next((name for name in names if (PACKAGE / name).exists()), f"{stem}.py")


def _is_on_a_board(module: str, member: str) -> bool:
    if module.startswith("frostline."):
        return _file_of(module, member) in {*REPLACED, *_needed_once()}
    if module in _BUILT_IN:
        return (module, member) != ("struct", "Struct")
    stem = LIBRARY / module.replace(".", "/")
    path = stem / "__init__.py" if stem.is_dir() else stem.with_suffix(".py")
    return path.exists() and member in _names_in(path)


_needed_once = cache(needed)


def _names_in(path: Path) -> set[str]:
    code = compile(path.read_text(), path, "exec")
    return {*code.co_names}


@cache
def _imports(path: Path) -> list[tuple[str, str]]:
    return list(_imports_under(ast.parse(path.read_text())))


def _imports_under(node: ast.AST) -> Iterator[tuple[str, str]]:
    if isinstance(node, ast.Import):
        yield from ((alias.name, "") for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        yield from ((node.module or "", alias.name) for alias in node.names)
    elif not (isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"):
        for child in ast.iter_child_nodes(node):
            yield from _imports_under(child)
