"""The number of the formats that this program writes (docs/formats.md, "Versions").

One number covers the survey's file, a mote's settings and flash, and frames. The archive has its own. Each
carries it in a place that no later format may move, so that an older program refuses what it would misread.
"""

from frostline.errors import UserError
from frostline.formats import limits

FORMAT = limits.FORMAT
FORMER_FORMATS = range(2, 8)  # those of whole codewords in a ring log, which frostline.upgrade takes over


class NewerFormat(UserError):
    """Something was made by a later release. Nothing of it has been used or changed."""

    def __init__(self, what: str, found: int, known: int = FORMAT) -> None:
        super().__init__(
            f"{what} has format {found}, and this program knows only up to {known}; upgrade Frostline here"
        )
        self.found = found


def refuse_newer(what: str, found: object) -> None:
    """Call this before reading anything else of it, since all else may have changed."""
    if isinstance(found, int) and found > FORMAT:
        raise NewerFormat(what, found)
