"""Writing files so that a failure loses nothing."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def atomic_writes() -> Iterator[Callable[[Path], Path]]:
    """Yields a function that says where to write a file aside. They take their places once all are written.

    So a full disk, or any other failure, leaves what was there as it was.
    """
    drafts: dict[Path, Path] = {}

    def draft(path: Path) -> Path:
        path.parent.mkdir(parents=True, exist_ok=True)
        return drafts.setdefault(path, path.with_name(f"{path.name}.part"))

    try:
        yield draft
        for path, aside in drafts.items():
            aside.replace(path)
    finally:
        for aside in drafts.values():
            aside.unlink(missing_ok=True)
