"""How old a segment is *shown* to be (journal/what-may-free-room.md). Every doubt makes it younger.

A stream's time runs only while the mote does, and no faster than the host's second clock, if it has one.
An outage counts once two visits and the hardware clock agree on it.
One clock never ages a page. Without a second, the visits and the count of readings around them must agree.
So must they once visits have shown both clocks to be fast. A visit to another mote counts, less exactly.
"""

from collections.abc import Callable
from contextlib import suppress

from frostline.formats.limits import HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.records import to_signed, to_unsigned
from frostline.mote.store.room import Room
from frostline.mote.store.stream import Segment, Stream
from frostline.mote.time.clock import LAST_S

_SLACK_S = 300  # of one clock on the other, since they are not read at one instant
_AGREED_SHARE = 16  # of the time between two visits, by which the hardware clock may differ
_VISITS_MAX = 4  # a third of a window apart, so that one is from before it
_HEARSAY_S = 2 * HOUR_S  # within which the round tells of a visit, if at all (mote/pages/hearsay.py)
_LAST_FIELDS = 3
_VISIT_FIELDS = 5
_EARNED_WRAPS = 1 << 29  # the count runs on for ever, and only differences of it matter
_IS_EARNED = 1 << 30  # in a note. Without it, it is of format 8: the bytes so far less their earnings


def _earned_in(note: int, position: int) -> int:
    return (note if note & _IS_EARNED else position - note) % _EARNED_WRAPS


class _Visit:
    """Its latest true time, the mote's two times, and the segments of pages and readings so far."""

    def __init__(self, true_s: int, hardware_s: int, stream_s: int, pages: int, readings: int) -> None:
        self.true_s = true_s
        self.hardware_s = hardware_s
        self.stream_s = stream_s  # it is put back by the outages since
        self.pages = pages
        self.readings = readings


def _segments_so_far(stream: Stream) -> int:
    return stream.segments[-1].number + 1 if stream.segments else 0


class Ages:
    """All is as of the last `advance`. `note` and `saved` are what `pages.note` and `pack` last were."""

    def __init__(
        self, room: Room, pages: Stream, readings: Stream, copies: Stream, note: int, saved: bytes
    ) -> None:
        self._room = room
        self._pages = pages
        self._readings = readings
        self._timed = pages, readings, copies
        self._now_s = 0
        self._second_clock: Callable[[], float] | None = None
        self._held_s = 0.0  # by that clock
        self._lead_max_s = 0  # of monotonic time on that
        self._visited_s = 0  # the earliest true time of the last visit
        self._visited_earned = 0  # by then
        self._was_fast = 0  # the mote's time, up to then
        self._visits: list[_Visit] = []
        pages.note = _earned_in(note, pages.end) | _IS_EARNED
        with suppress(Malformed):
            self._recall([to_signed(field) for field in unpack_integers(saved)])

    def _recall(self, fields: list[int]) -> None:
        """Lost blocks may have taken a stream back to before a visit."""
        for at in range(_LAST_FIELDS, len(fields) - _VISIT_FIELDS + 1, _VISIT_FIELDS):
            one = _Visit(fields[at], fields[at + 1], fields[at + 2], fields[at + 3], fields[at + 4])
            if one.pages <= _segments_so_far(self._pages) and one.readings <= _segments_so_far(
                self._readings
            ):
                self._visited_s, self._visited_earned, self._was_fast = fields[:_LAST_FIELDS]
                self._visits = self._visits[1 - _VISITS_MAX :] + [one]

    def pack(self) -> bytes:
        fields = [self._visited_s, self._visited_earned, self._was_fast] if self._visits else []
        for one in self._visits:
            fields += [one.true_s, one.hardware_s, one.stream_s, one.pages, one.readings]
        return pack_integers([to_unsigned(field) for field in fields])

    # The clocks

    @property
    def stream_s(self) -> int:
        """The time of the readings' stream."""
        return self._now_s - self._readings.lag_s

    def resume(self, stamp_s: int, stream_s: int, now_s: int) -> None:
        """At a boot. A time that was saved beside another newest stamp is older, or of another history."""
        if stamp_s != self._readings.newest_stamp_s:
            stream_s = self._readings.newest_stamp_s
        for stream in self._timed:
            stream.lag_s = max(now_s - max(stream_s, stream.newest_stamp_s), 0)
        self._now_s = now_s

    def hold_to(self, second_clock: Callable[[], float], now_s: int) -> None:
        """It counts the survey's seconds, and no fault of the mote's clock moves it."""
        self._second_clock = second_clock
        self._lead_max_s = now_s - int(second_clock())
        self._held_s = second_clock()

    def held_for_s(self) -> int:
        """Since `hold_to`, with any time for which the mote stood still."""
        return 0 if self._second_clock is None else int(self._second_clock() - self._held_s)

    def advance(self, now_s: int) -> None:
        self._now_s = now_s
        if self._second_clock is not None:
            lead_s = now_s - int(self._second_clock())
            for stream in self._timed:
                stream.lag_s += max(lead_s - self._lead_max_s, 0)
            self._lead_max_s = min(max(self._lead_max_s, lead_s), lead_s + _SLACK_S)

    # The other witnesses

    def note_visit(self, earliest_s: int, latest_s: int, hardware_s: int) -> None:
        kept_s, now_s = self._room.kept_s, self.stream_s
        visits = [one for one in self._visits if one.true_s <= latest_s]  # or one of two drones was wrong
        self._was_fast = int(
            any(now_s - one.stream_s > latest_s - one.true_s + 2 * _HEARSAY_S for one in visits)
        )
        for one in visits:
            passed_s, shown_s = earliest_s - one.true_s, hardware_s - one.hardware_s
            if abs(shown_s - passed_s) <= _SLACK_S + passed_s // _AGREED_SHARE:
                one.stream_s = min(one.stream_s, now_s - min(passed_s, shown_s))
        while len(visits) > 1 and min(earliest_s - visits[1].true_s, now_s - visits[1].stream_s) > kept_s:
            del visits[0]
        if not visits or (len(visits) < _VISITS_MAX and 3 * (latest_s - visits[-1].true_s) > kept_s):
            pages, readings = _segments_so_far(self._pages), _segments_so_far(self._readings)
            visits.append(_Visit(latest_s, hardware_s, now_s, pages, readings))
        self._visits, self._visited_s = visits, earliest_s
        self._visited_earned = self._pages.note % _EARNED_WRAPS

    def hear_of_visit(self, true_s: int, hardware_s: int) -> None:
        if true_s <= LAST_S and not 0 <= self._visited_s - true_s < _HEARSAY_S:
            self.note_visit(true_s, true_s + _HEARSAY_S, hardware_s)

    def note_fresh(self, readings: int) -> None:
        self._pages.note = (self._pages.note + self._room.earned_bytes(readings)) % _EARNED_WRAPS | _IS_EARNED

    # Ages

    def opened_s(self, stream: Stream, segment: Segment) -> int:
        """How long ago that segment was opened."""
        is_pages = stream is self._pages
        by_clock_s, later = self._now_s - stream.lag_s - segment.stamp_s, []
        for one in self._visits if is_pages or stream is self._readings else []:
            if segment.number < (one.pages if is_pages else one.readings):
                by_clock_s = max(by_clock_s, self.stream_s - one.stream_s)
                later.append(one)
        if not is_pages:
            return by_clock_s
        earned = _earned_in(segment.note, stream.start_of(segment))
        return self.of_a_page(by_clock_s, earned, later[0] if later else None)

    def of_a_page(self, by_clock_s: int, earned: int, next_visit: _Visit | None = None) -> int:
        """So much had been `earned` when it came."""
        if self._second_clock is None or self._was_fast:
            shown_s = self._counted_s(earned, self._pages.note)
            if next_visit and shown_s < by_clock_s:
                shown_s = max(shown_s, self._by_visits_s(earned, next_visit))
            by_clock_s = min(by_clock_s, shown_s)
        return max(by_clock_s, 0)

    def _by_visits_s(self, earned: int, first: _Visit) -> int:
        """The count up to that visit, the drone's time from there to the last, and the count since."""
        pages, before_s = self._pages, 0
        at = min(first.pages - pages.segments[0].number, len(pages.segments)) - 1
        if (newest := pages.segments[at]).number < first.pages:  # unless segments have been lost
            before_s = self._counted_s(earned, _earned_in(newest.note, pages.start_of(newest)))
        return before_s + self._visited_s - first.true_s + self._counted_s(self._visited_earned, pages.note)

    def _counted_s(self, earned: int, later: int) -> int:
        between = (later - earned + _EARNED_WRAPS // 2) % _EARNED_WRAPS - _EARNED_WRAPS // 2
        return max(between, 0) * HOUR_S // self._room.hour_bytes

    def old(self, stream: Stream) -> list[Segment]:
        """Its first segments, which are from before the window. The newest never is."""
        for at in range(1, len(stream.segments)):
            if self.opened_s(stream, stream.segments[at]) <= self._room.kept_s:
                return stream.segments[: at - 1]
        return stream.segments[:-1]
