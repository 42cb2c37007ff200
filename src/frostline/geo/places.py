"""The names and places of a survey's motes, and how a layout adds to those that an archive knows.

A name and a place belong to a mote's id. A layout may leave motes out, and may count its metres from another
origin, but it changes nothing that is known unless the operator vouches for it.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.geography import UNKNOWN, Geography, Point

SAME_PLACE_M = 1.0  # five decimals of a degree, as people are shown them

_DIFFERENCES_NAMED_MAX = 8


class Places(NamedTuple):
    """All that one source knows of where the motes are and what they are called."""

    positions_m: Sequence[Point | None] = ()  # by mote. One past the end has no place either
    geography: Geography = UNKNOWN

    def counted_from(self, origin: Origin | None) -> "Places":
        """The same places on another map. Metres that had no origin are taken to have this one."""
        own, positions_m = self.geography.origin, self.positions_m
        if own and origin and own != origin:
            moved = (place_m and origin.metres(*own.locate(*place_m)) for place_m in positions_m)
            positions_m = [place_m and (round(place_m[0], 2), round(place_m[1], 2)) for place_m in moved]
        return Places(positions_m, self.geography._replace(origin=origin or own))


def add_layout(known: Places, layout: Places, path: Path, is_trusted: bool = False) -> Places:
    """Raises `UserError` where the two differ, unless the layout `is_trusted` to correct what is known."""
    if layout.geography.origin and not known.geography.origin:
        _require_every_placed_mote(known, layout, path)
    first, second = (layout, known) if is_trusted else (known, layout)
    origin = first.geography.origin or second.geography.origin
    if not is_trusted and (found := name_differences(known, layout)):
        raise UserError(
            f"{path} disagrees with the archive: {found}. Mend the file, or give"
            " --trust-layout if it is the archive that is wrong, also for the readings that it has"
        )
    positions_m = zip_longest(first.counted_from(origin).positions_m, second.counted_from(origin).positions_m)
    pairs = zip_longest(first.geography.names, second.geography.names, fillvalue="")
    where = f"{path}, with the archive's names for motes that it lacks"
    names = checked_names([one or other for one, other in pairs], where, ", and a row")
    return Places([one or other for one, other in positions_m], Geography(origin, names))


def checked_names(names: Sequence[str], where: object, more: str = "") -> tuple[str, ...]:
    """By mote."""
    require_distinct(names, where, more)
    return tuple(names) if any(names) else ()


def require_distinct(names: Sequence[str], where: object, more: str = "") -> None:
    for name, count in Counter(filter(None, names)).items():
        if count > 1:
            raise UserError(f"{where}: {count} motes are called {name!r:.40}; give each its own name{more}")


def _require_every_placed_mote(known: Places, layout: Places, path: Path) -> None:
    """Nothing says that the known metres are counted from the layout's origin."""
    for mote, (before_m, now_m) in enumerate(zip_longest(known.positions_m, layout.positions_m)):
        if before_m and not now_m:
            raise UserError(
                f"{path} is in degrees and lacks mote {mote}, which the archive has only in metres;"
                " give it a row too"
            )


def name_differences(known: Places, layout: Places) -> str:
    """The first few motes that the layout renames or moves, if there are any."""
    found = list(_differences(known, layout.counted_from(known.geography.origin or layout.geography.origin)))
    others = len(found) - _DIFFERENCES_NAMED_MAX
    return "; ".join(found[:_DIFFERENCES_NAMED_MAX]) + (f"; and {others:,} more" if others > 0 else "")


def _differences(known: Places, layout: Places) -> Iterator[str]:
    for mote, (before_m, now_m) in enumerate(zip_longest(known.positions_m, layout.positions_m)):
        before, now = known.geography.name_of(mote), layout.geography.name_of(mote)
        if before and now and before != now:
            yield f"it calls mote {known.geography.label(mote)} {now!r:.40}"
        if before_m and now_m and (apart_m := math.dist(before_m, now_m)) > SAME_PLACE_M:
            there = known.geography.place_text(*before_m)
            yield f"it puts mote {known.geography.label(mote)} {apart_m:,.0f} m from {there}"
