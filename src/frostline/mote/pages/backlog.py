"""Which fresh readings a turn lifts, in a survey so busy that more may wait than a page takes.

A reading that is lifted and then left out of the page has spent the frames of the busiest relays for nothing.
So sources count what they hold back, by its age, and the leader admits just one page of it to the next turn,
the oldest first. Readings that nobody has counted yet may fill the rest. journal/filling-the-round.md has the
measurements.
"""

from typing import Final

from frostline.formats.waves import AGES, ARRIVED, CERTAIN, FRESH, WAITING, Forecast

_AGE_S: Final = 17 * 60  # the width of each class of age but the oldest
_PEAK_TURNS: Final = 64  # in which the memory of a burst falls to a third


class Backlog:
    """The readings that one source held back from the last turn, as it counted them then."""

    def __init__(self) -> None:
        self._counts = [0] * AGES  # in the order in which the classes are admitted

    def quota(self, free: int, forecast: Forecast, luck: int) -> int:
        """How many of its `free` readings may go. `luck` is drawn from below `CERTAIN`."""
        chances = 0
        for at, count in enumerate(self._counts):
            counted = min(count, free)
            chances += counted * min(max(forecast.level - at * CERTAIN, 0), CERTAIN)
            free -= counted
        return (chances + free * forecast.fresh + luck) // CERTAIN

    def forget(self) -> None:
        """A turn has come that counts nothing."""
        self._counts = [0] * AGES

    def count(self, free: int, ages_s: list[int], forecast: Forecast, sums: list[int]) -> None:
        """Of its `free` readings, it holds back some with these ages. Under overload the newest are next."""
        sums[ARRIVED] = max(free - sum(self._counts), 0)
        self.forget()
        for age_s in ages_s:
            age = min(max(age_s, 0) // _AGE_S, AGES - 1)
            self._counts[age if forecast.is_overloaded else AGES - 1 - age] += 1
        sums[WAITING : WAITING + AGES] = self._counts


def admit(forecast: Forecast, last: Forecast, sums: list[int], room: int, usual: int) -> None:
    """Set the chances in the next turn's `forecast`, so that about `room` readings go.

    `usual` readings arrive in a period. Loggers that have read at once are expected to do so again.
    """
    has_counted = last.can_seal and last.room and last.peak  # which a first turn's rivals may have upset
    arrived = sums[ARRIVED] if has_counted else sums[FRESH]
    forecast.peak = max(arrived, last.peak * (_PEAK_TURNS - 1) // _PEAK_TURNS, 1)
    forecast.level = 0
    for count in sums[WAITING : WAITING + AGES]:
        forecast.level += CERTAIN if count <= room else (CERTAIN * room + count // 2) // count
        room -= count
        if room < 0:
            break
    forecast.fresh = min(CERTAIN * max(room, 0) // max(forecast.peak, usual, 1), CERTAIN)
