"""How soon one round (a *turn* in the code) may follow another, and how that follows the load of readings.

When the sensors give far more than the survey's usual rate, a round starts whenever a usual page of readings
has gathered. A reading then costs the same frames and flash as at the usual rate, and only waits less. The
*period* between rounds shrinks at once, and grows back by half in each round. The *forecast* is what the last
round found of the mesh's load and weather. journal/rounds-follow-the-load.md has the reasons.
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.limits import HOUR_S

if TYPE_CHECKING:
    from frostline.formats.waves import Forecast
    from frostline.mote.rounds import RoundParts

USUAL_PERCENT: Final = 85  # of a page, so that chance seldom overfills one
_SUSTAINED_CROSSINGS: Final = 2  # between turns on average, so that their calls take a third of a budget
_BURST_TURNS: Final = 3  # that may come sooner than that
_QUIET_CROSSINGS: Final = 3  # that a quiet turn may take,
_QUIET_MIN_S: Final = 10 * 60  # and at least so long, since a busy small site has no frames to spare
_HEAVY_PERCENT: Final = 200  # of k, above which the period shrinks
_STILL_HEAVY_PERCENT: Final = 150  # of k, above which a period that has shrunk stays short
_CHANCE_READINGS: Final = 8  # by which a small survey's turn may exceed that by chance
STRAGGLERS_MAX: Final = 8
_SPREAD_MINUTES: Final = 2  # between the quartiles of the readings' ages. Less is loggers that read at once


class Load:
    """The load of readings that a leader has found in its turn."""

    def __init__(self, readings: int, ages: list[int], urgent: int, is_strained: bool) -> None:
        self.readings = readings  # that the whole mesh has accepted since the last turn
        self.ages = ages  # of the page's fresh readings, in minutes
        self.urgent = urgent  # readings in the page
        self.is_strained = is_strained  # some relay is short of frames


class Pace:
    """Says when the next turn may start, and which period the load calls for.

    Every mote counts the turns that it joins, so all motes agree on the pace without any message. `usual_s`
    is the survey's period, `hurried_s` the period that clears a backlog, and `crossing_s` the time that a
    flood may take. A page has at most `page_readings`.
    """

    def __init__(
        self, parts: "RoundParts", usual_s: int, hurried_s: int, crossing_s: int, page_readings: int
    ) -> None:
        self.joined_s = -1  # when the mote joined the last turn, or -1 if it has joined none in this boot
        self.elapsed_s = 0  # from the turn before that one, or 0 if the mote does not know
        self.stragglers: list[int] = []  # children that have missed the last page (flood.py)
        self._paid_s = 0  # when the turns so far would have ended, at the shortest period
        self._shortest_s = min(_SUSTAINED_CROSSINGS * crossing_s, usual_s)
        self._asked_s = -usual_s  # when the mote last joined a turn that a source had started
        self._usual_s = usual_s
        self._hurried_s = hurried_s
        self._crossing_s = crossing_s
        self._page_readings = page_readings
        self._readings_per_hour = parts.config.readings_per_hour
        self._store = parts.state.store

    def note_turn(self, now_s: int, is_next: bool, is_asked: bool) -> None:
        """Count a round that the mote has joined, towards the limit on how often rounds may come.

        `is_next` is false if the mote has missed rounds before it.
        """
        self.elapsed_s = (now_s - self.joined_s) * (is_next and self.joined_s >= 0)
        self.joined_s, self._asked_s = now_s, now_s if is_asked else self._asked_s
        owed_s = min(max(self._paid_s - now_s, 0), _BURST_TURNS * self._shortest_s)
        self._paid_s = now_s + owed_s + self._shortest_s

    def note_straggler(self, child: int) -> None:
        """Record that the report of `child` missed a page, so that the next flood calls it soon."""
        if child not in self.stragglers:
            self.stragglers = self.stragglers[1 - STRAGGLERS_MAX :] + [child]

    def earliest_s(self, forecast: "Forecast", is_urgent: bool) -> int:
        """The earliest time at which a source may start an unscheduled round."""
        gap_s = self._shortest_s if forecast.period_s else self._crossing_s // 2
        if forecast.is_strained:  # as is common among thousands, so a first alarm still goes at once
            is_first = is_urgent and self.joined_s >= self._asked_s + self._hurried_s
            gap_s = gap_s if is_first else self._hurried_s
        return max(self.joined_s + gap_s, self._paid_s - _BURST_TURNS * self._shortest_s)

    def is_quiet(self, forecast: "Forecast", now_s: int) -> bool:
        """Whether a round that starts now may be *quiet*: slower than usual, to save energy.

        It must start on time, after a round that met no trouble and called for no hurry. It must also be able
        to end before the next leader would take it to have failed.
        """
        has_trouble = forecast.is_fading or forecast.is_foggy or forecast.is_sparse or not forecast.can_seal
        is_hurried = forecast.is_early or forecast.is_asked or forecast.is_overloaded or forecast.period_s
        is_on_time = self.joined_s >= 0 and abs(now_s - self.joined_s - self._usual_s) < self._usual_s // 6
        has_time = self._hurried_s >= max(_QUIET_CROSSINGS * self._crossing_s, _QUIET_MIN_S)
        return is_on_time and has_time and not (has_trouble or is_hurried)

    def has_spare_flash(self) -> bool:
        """Whether the flash has room for the pages of extra rounds.

        They must leave room for a whole window, and half of the rest for larger shares and pending readings.
        """
        room = self._store.room
        return self._store.spare_bytes() > max(room.spare_bytes // 2, room.hour_bytes)

    def longest_s(self, last: "Forecast") -> int:
        """The period that a new flood announces, given the `last` round's forecast.

        The leader may shorten it when it closes the page.
        """
        if not (last.period_s and self.has_spare_flash()):
            return self._usual_s
        return min(max(3 * last.period_s // 2, self._shortest_s), self._usual_s)

    def period_s(self, last: "Forecast", load: Load) -> int:
        """The seconds until the next round that `load` calls for, given the `last` round's forecast."""
        new = self._new_in(load)
        if load.urgent > (not last.period_s) and not load.is_strained:
            wanted_s = self._shortest_s
        elif self._is_heavy(last, load):
            readings = self._readings_per_hour * self._usual_s // HOUR_S
            if load.is_strained:  # full pages take the fewest frames
                readings = max(readings, self._page_readings * USUAL_PERCENT // 100)
            wanted_s = max(readings * self.elapsed_s // new, self._shortest_s)
        else:
            return self._usual_s
        return wanted_s if self.has_spare_flash() else self._usual_s

    def _new_in(self, load: Load) -> int:
        # A reading counts as new in the first wave that it is offered to, which may have been a rival's.
        return max(load.readings, len([age for age in load.ages if 60 * age <= self.elapsed_s]))

    def is_surging(self, last: "Forecast", load: Load) -> bool:
        """Whether enough readings have come since the `last` round to call for a short period."""
        new = self._new_in(load)
        usual = self._readings_per_hour * self.elapsed_s  # times the seconds of an hour
        if last.period_s:
            return bool(usual) and 100 * new * HOUR_S > _STILL_HEAVY_PERCENT * usual
        return bool(usual) and 100 * (new - _CHANCE_READINGS) * HOUR_S > _HEAVY_PERCENT * usual

    def _is_heavy(self, last: "Forecast", load: Load) -> bool:
        ages = sorted(load.ages) or [0]
        is_lasting = ages[3 * len(ages) // 4] - ages[len(ages) // 4] >= _SPREAD_MINUTES
        return self.is_surging(last, load) and (is_lasting or bool(last.period_s))
