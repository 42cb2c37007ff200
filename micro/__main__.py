"""python -m micro --help"""

import runpy
import sys
from collections import Counter
from contextlib import redirect_stdout
from importlib import import_module
from io import StringIO
from pathlib import Path

import click

from frostline.errors import UserError
from frostline.sim.bytecodes import Bytecodes
from micro import interpreter, programmer, sources
from micro.bundling import bundled

_AMPLE_KB = 1_024
_script = click.argument("script", type=click.Path(exists=True, dir_okay=False, path_type=Path))


@click.group()
def main() -> None:
    """Hold the mote's source to MicroPython."""


@main.command()
def size() -> None:
    """What keeps any file from a board, or else the bytecode of each folder."""
    if faults := [f"{name}: {fault}" for name in sources.needed() for fault in sources.faults(name)]:
        raise click.ClickException("\n".join(faults))
    sizes: Counter[str] = Counter()
    for name, size in sources.sizes().items():
        sizes[name.rpartition("/")[0]] += size
    for folder, total in [*sizes.most_common(), ("in all", sizes.total())]:
        click.echo(f"{total / 1_000:6.1f} KB {folder}")


@main.command()
@click.argument("file", type=click.Choice(sources.needed()), metavar="FILE")
def show(file: str) -> None:
    """Print a FILE of the mote, such as mote/source.py, as it is linked for the small host."""
    mote = sources.linked_modules()
    click.echo(mote.texts[mote.files[sources.module_of(file)]])


@main.command()
def explain() -> None:
    """Put the source's names into a traceback from the small host, which is read from the input."""
    click.echo(bundled(sources.linked_modules()).explained(sys.stdin.read()), nl=False)


@main.command()
@_script
@click.option("--heap-kb", default=interpreter.HEAP_KB, show_default=True)
@click.option("--least-heap", is_flag=True, help="Also search for the least heap in which it runs.")
def compare(script: Path, heap_kb: int, least_heap: bool) -> None:
    """Run SCRIPT under both Pythons, and fail unless they print the same."""
    try:
        if difference := interpreter.first_difference(script, heap_kb=heap_kb):
            raise click.ClickException(difference)
    except interpreter.Failed as error:
        raise click.ClickException(str(error)) from error
    click.echo(f"The same, in a heap of {heap_kb} KB.")
    if least_heap:
        click.echo(f"It runs in {interpreter.least_heap_kb(script, most_kb=heap_kb)} KB.")


@main.command()
@click.argument("traces", nargs=-1, required=True, type=click.Path(exists=True, dir_okay=False))
def heap(traces: tuple[str, ...]) -> None:
    """The heap of each mote whose trace is given. `python -m benchmarks.bytecodes` makes such TRACES."""
    for trace in traces:
        try:
            weights = interpreter.under_micropython(sources.HERE / "weigh.py", trace, heap_kb=_AMPLE_KB)
        except interpreter.Failed as error:
            raise click.ClickException(str(error)) from error
        least_kb = interpreter.least_heap_kb(interpreter.REPLAY, trace, most_kb=_AMPLE_KB)
        click.echo(f"{trace}: {weights.strip()}. It runs in {least_kb} KB.")


@main.command()
@_script
def count(script: Path) -> None:
    """Count the mote's bytecodes that SCRIPT carries out, by function."""
    for name in sources.needed():
        import_module(sources.module_of(name))  # so that importing is not counted, and the caches are known
    sys.path.insert(0, str(script.parent))
    with redirect_stdout(StringIO()), Bytecodes() as counted:
        runpy.run_path(str(script), run_name="__main__")
    for function, bytecodes in [*counted.by_function().most_common(20), ("in all", counted.total)]:
        click.echo(f"{bytecodes:12,} {function}")


@main.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("socket", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--heap-kb", default=interpreter.WHOLE_HEAP_KB, show_default=True)
def run(folder: Path, socket: Path, heap_kb: int) -> None:
    """Run the mote that was provisioned into FOLDER, on the SOCKET of `frostline radios`.

    Each line of input is a payload in hex. Lines of output begin with accepted, refused, sealed or fetched.
    """
    try:
        programmer.run(folder, socket, heap_kb)
    except UserError as error:
        raise click.ClickException(str(error)) from error


main()
