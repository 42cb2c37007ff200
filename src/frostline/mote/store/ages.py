"""Proving how old a mote's stored pages are, so that none is erased while it is still in the window.

Pages are erased a *segment* of flash at a time. Every doubt makes a page younger: it is only as old as two
independent measures both show (journal/what-may-free-room.md).

- One is the mote's clock.
- The other is the time between the drone's visits, plus the count of new (*fresh*) readings before and after
  them, of which an hour has k at most. That count is kept as the bytes that those readings usually take,
  which are called *earned* bytes (room.py).

A visit to another mote counts too, less exactly. Time in which the mote was off counts once two visits and
the clock agree on it.

Two more faults can make a page seem old, and the mote can see neither. So if the drone is late, the page
stays, and new pages wait once the flash is full (journal/unfetched-pages.md):

- A restart may have been a rollback to before a longer window. Pages that were stored since then are kept for
  the longest possible window, until the drone or the round has told the mote that its own is right.
- Under a load over k the count is too high, and the clock may be fast. Such a load pushes out no page that
  came after the last visit. A clock that two visits have found fast counts only at their rate.
"""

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
_OVER_K_SHARE = 32  # of a page's age, by which the count may be ahead of the clock under a load of k
_OVER_K_S = 2 * HOUR_S  # likewise, since readings come in bursts and are counted a round at a time
_VISITS_MAX = 4  # a third of a window apart, so that one is from before it
_HEARSAY_S = 2 * HOUR_S  # within which the round tells of a visit, if at all (mote/pages/hearsay.py)
_LAST_FIELDS = 3
_VISIT_FIELDS = 5
_EARNED_WRAPS = 1 << 29  # the count runs on for ever, and only differences of it matter
_IS_EARNED = 1 << 30  # in a note. Without it, it is of format 8: the bytes so far less their earnings


def _earned_in(note: int, position: int) -> int:
    return (note if note & _IS_EARNED else position - note) % _EARNED_WRAPS


class _Visit:
    """One visit of the drone: its latest possible true time, the mote's two clocks then, and its count of
    segments.
    """

    def __init__(self, true_s: int, hardware_s: int, stream_s: int, pages: int) -> None:
        self.true_s = true_s
        self.hardware_s = hardware_s
        self.stream_s = stream_s  # it is put back by the outages since
        self.pages = pages


def _segments_so_far(stream: Stream) -> int:
    return stream.segments[-1].number + 1 if stream.segments else 0


def _newest(stream: Stream) -> int:
    return max(_segments_so_far(stream) - 1, 0)


class Ages:
    """Works out how old the mote's pages are proved to be, as of the last call to `advance`.

    `note` is the last saved value of `pages.note`, and `saved` is the last result of `pack`.
    """

    def __init__(self, room: Room, pages: Stream, note: int, saved: bytes) -> None:
        self.now_s = 0
        self.lead_s = 0  # by which a host with a second clock has lately seen the mote's clock gain
        self.knows_window = True  # the mote clears this if it has restarted
        self._room = room
        self._pages = pages
        self._visited_s = 0  # the earliest true time of the last visit
        self._visited_earned = 0  # by then
        self._visits: list[_Visit] = []
        # The first segment that may have pages which were stored while the mote doubted its window.
        self._sure_until = 0
        pages.note = _earned_in(note, pages.end) | _IS_EARNED
        with suppress(Malformed):
            self._recall([to_signed(field) for field in unpack_integers(saved)])

    def _recall(self, fields: list[int]) -> None:
        """Restore the saved visits from these `fields`.

        A visit is dropped if it counts more segments than the log of pages now has, as after a loss of
        blocks.
        """
        if len(fields) >= _LAST_FIELDS:  # an earlier release was always sure
            newest = _newest(self._pages)
            self._sure_until = min(-1 - fields[2], newest) if fields[2] < 0 else newest
        for at in range(_LAST_FIELDS, len(fields) - _VISIT_FIELDS + 1, _VISIT_FIELDS):
            one = _Visit(fields[at], fields[at + 1], fields[at + 2], fields[at + 3])
            if one.pages <= _segments_so_far(self._pages):
                self._visited_s, self._visited_earned = fields[:2]
                self._visits = self._visits[1 - _VISITS_MAX :] + [one]

    def pack(self) -> bytes:
        """Pack the visits as bytes, to be saved on flash. Zeros fill the fields that only format 9 used.

        The third field is negative, since format 9 had a count there.
        """
        if self.knows_window:
            self._sure_until = _newest(self._pages)
        fields = [self._visited_s, self._visited_earned, -1 - self._sure_until]
        fields = fields if self._visits or self._sure_until else []
        for one in self._visits:
            fields += [one.true_s, one.hardware_s, one.stream_s, one.pages, 0]
        return pack_integers([to_unsigned(field) for field in fields])

    def advance(self, now_s: int) -> None:
        self.now_s = now_s

    def note_visit(self, earliest_s: int, latest_s: int, hardware_s: int) -> None:
        kept_s, now_s = self._room.kept_s, self.now_s
        visits = [one for one in self._visits if one.true_s <= latest_s]  # or one of two drones was wrong
        for one in visits:
            passed_s, shown_s = earliest_s - one.true_s, hardware_s - one.hardware_s
            if abs(shown_s - passed_s) <= _SLACK_S + passed_s // _AGREED_SHARE:
                one.stream_s = min(one.stream_s, now_s - min(passed_s, shown_s))
        while len(visits) > 1 and min(earliest_s - visits[1].true_s, now_s - visits[1].stream_s) > kept_s:
            del visits[0]
        if not visits or (len(visits) < _VISITS_MAX and 3 * (latest_s - visits[-1].true_s) > kept_s):
            visits.append(_Visit(latest_s, hardware_s, now_s, _segments_so_far(self._pages)))
        self._visits, self._visited_s = visits, earliest_s
        self._visited_earned = self._pages.note % _EARNED_WRAPS

    def hear_of_visit(self, true_s: int, hardware_s: int) -> None:
        if true_s <= LAST_S and not 0 <= self._visited_s - true_s < _HEARSAY_S:
            self.note_visit(true_s, true_s + _HEARSAY_S, hardware_s)

    def resize(self, room: Room) -> None:
        self._room = room

    def keep_old(self, kept_s: int) -> None:
        """Before the window grows to `kept_s`, make sure that the pages which had already left it can still
        be erased.

        The mote has not kept proof of any greater age, so they might otherwise fill the flash for all of the
        new window. It records a made-up visit from before that window in place of such proof.
        """
        if kept_s > self._room.kept_s and (old := len(self.old())):
            ago_s, pages = kept_s + HOUR_S, self._pages.segments[old].number + 1
            first = _Visit(self._visited_s - ago_s, 0, self.now_s - ago_s, pages)
            self._visits = [first] + [one for one in self._visits if one.pages > pages][1 - _VISITS_MAX :]

    def note_fresh(self, readings: int) -> None:
        earned = readings * self._room.hour_count // self._room.readings_per_hour
        self._pages.note = (self._pages.note + earned) % _EARNED_WRAPS | _IS_EARNED

    # Ages

    def opened_s(self, segment: Segment) -> int:
        """The least number of seconds that must have passed since this segment got its first page."""
        later = [one for one in self._visits if segment.number < one.pages]
        by_clock_s = self.now_s - min([segment.stamp_s] + [one.stream_s for one in later])
        return self.of_a_page(by_clock_s, self._earned_by(segment), later[0] if later else None)

    def _earned_by(self, segment: Segment) -> int:
        return _earned_in(segment.note, self._pages.start_of(segment))

    def _have_left(self, following: Segment) -> bool:
        """Whether the pages before the segment `following` have surely left the window.

        If a rollback has undone a longer window, the flight that brought that window has fetched all that the
        mote had stored while it was sure of the shorter one.
        """
        room = self._room
        is_sure = self.knows_window or following.number <= self._sure_until
        if self.opened_s(following) <= (room.kept_s if is_sure else max(room.kept_s, room.longest_kept_s)):
            return False
        is_late = self._visits and not self._counted_s(self._earned_by(following), self._visited_earned)
        return not (is_late and self._is_over_k_since(following))

    def of_a_page(self, by_clock_s: int, earned: int, next_visit: _Visit | None = None) -> int:
        """A page's proved age in seconds: the lower of `by_clock_s`, its age by the mote's clock, and the
        other measure.

        `earned` is the count of earned bytes when the page came, and `next_visit` is the first visit after
        it.
        """
        by_clock_s = self._less_gain_s(by_clock_s)
        shown_s = self._counted_s(earned, self._pages.note)
        if next_visit and shown_s < by_clock_s:
            shown_s = max(shown_s, self._by_visits_s(earned, next_visit))
        return max(min(by_clock_s, shown_s), 0)

    def _less_gain_s(self, by_clock_s: int) -> int:
        """A time by the mote's clock, less what the host or the drone has seen that clock gain."""
        least_s = by_clock_s - self.lead_s
        if len(self._visits) > 1:
            earlier, last = self._visits[-2:]
            passed_s, shown_s = last.true_s - earlier.true_s, last.stream_s - earlier.stream_s
            if shown_s > passed_s + passed_s // _AGREED_SHARE + _HEARSAY_S:
                least_s = min(least_s, by_clock_s * passed_s // shown_s)
        return least_s

    def _by_visits_s(self, earned: int, first: _Visit) -> int:
        """A lower bound on a page's age in seconds, from the drone's visits. It is the sum of three times:

        - from the page to the visit `first`, going by the count of fresh readings;
        - from that visit to the last, by the drone's clock;
        - from the last visit to now, going by the count of fresh readings.
        """
        pages, before_s = self._pages, 0
        at = min(first.pages - pages.segments[0].number, len(pages.segments)) - 1
        if (newest := pages.segments[at]).number < first.pages:  # unless segments have been lost
            before_s = self._counted_s(earned, self._earned_by(newest))
        return before_s + self._visited_s - first.true_s + self._counted_s(self._visited_earned, pages.note)

    def _counted_s(self, earned: int, later: int) -> int:
        between = (later - earned + _EARNED_WRAPS // 2) % _EARNED_WRAPS - _EARNED_WRAPS // 2
        return max(between, 0) * HOUR_S // self._room.hour_count

    def is_over_k(self) -> bool:
        """Whether the load has been over k, from some time in the window until now."""
        recent = [one for one in self._pages.segments if self._by_clock_s(one) <= self._room.kept_s]
        return any(self._is_over_k_since(one) for one in recent)

    def _by_clock_s(self, segment: Segment) -> int:
        return self._less_gain_s(self.now_s - segment.stamp_s)

    def _is_over_k_since(self, segment: Segment) -> bool:
        by_clock_s = self._by_clock_s(segment)
        within_k_s = by_clock_s + by_clock_s // _OVER_K_SHARE + _OVER_K_S
        return self._counted_s(self._earned_by(segment), self._pages.note) > within_k_s

    def old(self) -> list[Segment]:
        """The segments of pages that are from before the window, oldest first.

        The newest is never among them.
        """
        segments = self._pages.segments
        for at in range(1, len(segments)):
            if not self._have_left(segments[at]):
                return segments[: at - 1]
        return segments[:-1]
