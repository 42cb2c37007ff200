"""Which of an archive's motes and times an export is of."""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from frostline.formats.survey import HOUR_S


class Selection(NamedTuple):
    """The motes and times to export: from `from_s` to just before `until_s`, in survey seconds."""

    from_s: float = -inf
    until_s: float = inf
    motes: tuple[int, ...] | None = None  # all

    def among(self, motes: Iterable[int]) -> list[int]:
        return sorted(motes if self.motes is None else set(motes).intersection(self.motes))

    def touches(self, from_s: float, until_s: float) -> bool:
        return from_s < self.until_s and self.from_s < until_s

    def has_hour(self, hour: int) -> bool:
        return self.touches(hour * HOUR_S, (hour + 1) * HOUR_S)


EVERYTHING = Selection()
