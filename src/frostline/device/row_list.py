"""The daemon's list of the loggers' rows that its users have submitted.

The daemon is the one place that all users of a mote share. Its list tells each of them which rows another has
submitted or replaced (inputs/loggers/shared_rows.py). The daemon only stores the lines, and reads none.
"""

import os
import re
from pathlib import Path
from typing import Any

from frostline.device.files import OWNER_ONLY, sync_folder

_LINE = re.compile(r"[ -~]{1,200}")
_REPLY_BYTES_MAX = 32_000  # so that a reply fits the socket's buffer, even if each byte needs an escape


def add_row(path: Path, line: str) -> dict[str, Any]:
    """Put the line on disk, and return the reply. A newline before it ends any line that was torn."""
    if not _LINE.fullmatch(line):
        return {"error": "a row's line has 1 to 200 printable ASCII characters"}
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, OWNER_ONLY), "wb") as file:
            if not file.tell():
                sync_folder(path.parent)
            file.write(f"\n{line}".encode())
            file.flush()
            os.fdatasync(file)
    except OSError as error:
        return {"error": f"cannot write {path}: {error.strerror}"}
    return {}


def rows_from(path: Path, first_byte: int) -> dict[str, Any]:
    """The reply with some lines, and the byte at which to go on. A shorter list is read from its start."""
    try:
        with path.open("rb") as file:
            first_byte = first_byte if 0 <= first_byte <= file.seek(0, os.SEEK_END) else 0
            file.seek(first_byte)
            data = file.read(_REPLY_BYTES_MAX)
    except FileNotFoundError:
        return {"rows": [], "next": 0}
    except OSError as error:
        return {"error": f"cannot read {path}: {error.strerror}"}
    if len(data) == _REPLY_BYTES_MAX and (end := data.rfind(b"\n")) > 0:
        data = data[:end]
    lines = [line.decode() for line in re.findall(rb"\n([ -~]+)", data)]
    return {"rows": lines, "next": first_byte + len(data)}
