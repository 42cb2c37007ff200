"""Chooses which fresh readings go to the leader, in a survey so busy that more wait than fit a page.

A reading that travels to the leader and is then left out of the page has wasted the frames of the busiest
relays. So each source holds readings back and counts them by age, and the leader admits just one page of them
to the next round, the oldest first. Readings that nobody has counted yet may fill the rest of the page.
journal/filling-the-round.md has the measurements.

The *forecast* is what the last round found of the mesh's load and weather.
"""

from typing import Final

from frostline.formats.waves import AGES, ARRIVED, CERTAIN, FRESH, WAITING, Forecast

_AGE_S: Final = 17 * 60  # the width of each class of age but the oldest
_PEAK_TURNS: Final = 64  # in which the memory of a burst falls to a third


class Backlog:
    """One source's count of the readings that it held back from the last round."""

    def __init__(self) -> None:
        self._counts = [0] * AGES  # in the order in which the classes are admitted

    def quota(self, free: int, forecast: Forecast, luck: int) -> int:
        """How many of the source's `free` readings, which are ready to go, it may send in this round.

        The leader's `forecast` gives each age of reading a chance of being sent. `luck` is a random number
        below `CERTAIN`, which rounds the total up or down.
        """
        chances = 0
        for at, count in enumerate(self._counts):
            counted = min(count, free)
            chances += counted * min(max(forecast.level - at * CERTAIN, 0), CERTAIN)
            free -= counted
        return (chances + free * forecast.fresh + luck) // CERTAIN

    def forget(self) -> None:
        """Clear the count, because this round does not count held-back readings."""
        self._counts = [0] * AGES

    def count(self, free: int, ages_s: list[int], forecast: Forecast, sums: list[int]) -> None:
        """Record which of the source's `free` readings it holds back, and add them to the round's totals,
        `sums`.

        `ages_s` are their ages. Usually the oldest will be sent next, but under overload the newest.
        """
        sums[ARRIVED] = max(free - sum(self._counts), 0)
        self.forget()
        for age_s in ages_s:
            age = min(max(age_s, 0) // _AGE_S, AGES - 1)
            self._counts[age if forecast.is_overloaded else AGES - 1 - age] += 1
        sums[WAITING : WAITING + AGES] = self._counts


def admit(forecast: Forecast, last: Forecast, sums: list[int], room: int, usual: int) -> None:
    """Set each waiting reading's chance of being sent in the next round, so that about `room` readings are.

    The chances are written into `forecast`. `usual` is the number of readings that arrive between two rounds.
    If many loggers have lately read at the same moment, room is left for them to do so again.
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
