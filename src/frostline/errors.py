"""The two kinds of bad input: a person's, which is explained, and a peer's, which is ignored."""

import shlex
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from frostline.formats.malformed import Malformed as Malformed


class UserError(Exception):
    """Something that a person can mend. The message is one line and says how."""


def how_to_install(extra: str) -> str:
    """pip reads the extras from the installed package, so this suits a wheel and a checkout alike."""
    return f"run: {shlex.quote(sys.executable)} -m pip install 'frostline[{extra}]'"


@contextmanager
def writing(path: Path) -> Iterator[None]:
    """A failed write, as on a full disk, does not name its file by itself."""
    try:
        yield
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}; make room, or use another folder") from error
