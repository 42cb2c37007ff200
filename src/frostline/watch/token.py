"""The secret that a client must give to read the page or the metrics.

Loopback is open to every user of the machine. No cookie holds the token, since a browser would send that to
every other port of loopback too.
"""

import os
import re
import secrets
from pathlib import Path

from frostline.errors import UserError

_FORM = re.compile(rb"[A-Za-z0-9_-]{16,256}")  # which needs no quoting in an address or a header
_READ_MAX = 1_024


def new_token() -> str:
    return secrets.token_hex(24)


def token_in(path: Path) -> str:
    """Read the token from the file `path`. If there is no such file, make one that only its owner
    can read.
    """
    try:
        if not path.exists():
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as made:
                made.write(f"{new_token()}\n")
        with path.open("rb") as file:
            token = file.read(_READ_MAX).strip()
    except OSError as error:
        raise UserError(
            f"cannot use {path} for the token ({error.strerror}); give another --token-file"
        ) from error
    if not _FORM.fullmatch(token):
        raise UserError(f"{path} holds no token of 16 or more letters and digits; name a new file")
    return token.decode()
