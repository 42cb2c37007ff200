"""Which branches of the mote no seed took, by coverage.py. It sees only the source, not the compiled copy."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from frostline import mote
from frostline.errors import UserError

if TYPE_CHECKING:
    from coverage import Coverage

Arcs = set[tuple[str, int, int]]  # a file, and the lines from which and to which it went

_MOTE = Path(mote.__file__).parent


def _coverage() -> "Coverage":
    try:
        import coverage
    except ImportError:
        raise UserError("--branches needs coverage.py; run `pip install coverage`") from None
    return coverage.Coverage(data_file=None, branch=True, include=f"{_MOTE}/*", config_file=False)


@contextmanager
def tracing(taken: Arcs) -> Iterator[None]:
    measure = _coverage()
    with measure.collect():
        yield
    data = measure.get_data()
    for file in data.measured_files():
        taken.update((str(Path(file).relative_to(_MOTE)), *arc) for arc in data.arcs(file) or ())


def never_taken(taken: Arcs) -> Iterator[str]:
    """A line for each way out of a test that none took, if some seed came to that test."""
    measure = _coverage()
    by_file = defaultdict(set)
    for file, start, end in taken:
        by_file[str(_MOTE / file)].add((start, end))
    measure.get_data().add_arcs(by_file)
    for file in sorted(by_file):
        source = Path(file).read_text().splitlines()
        for line, (ways, took) in sorted(measure.branch_stats(file).items()):
            if 0 < took < ways:
                yield f"mote/{Path(file).relative_to(_MOTE)}:{line}: {source[line - 1].strip()}"
