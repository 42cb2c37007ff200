"""Dating a source's receipts, so that it knows when the shares of its held readings leave the window.

Other motes may erase those shares from then on, and a source that is cut off would not notice. So its
receipts *lapse* with the window. Their readings are then no longer held, and may not be erased.

A *date* is a record in the log of pages. It says when the last receipt before it was written, by both the
mote's monotonic time and its wall time, since only the second counts an outage. Either is enough to
stop an erasure. But a lapse cannot be undone, and the wall time may have jumped, so that time makes a receipt
lapse only while it is trusted. Until then the receipt is *in doubt*, and proves nothing. So is one from
before an outage whose time the board may have lost, until the drone has come.
"""

from frostline.formats.limits import HOUR_S
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.page_log import DATE_MARK, KIND_BITS, RECEIPT
from frostline.formats.records import to_signed, to_unsigned
from frostline.mote.store.pages import Pages
from frostline.mote.store.store import Store
from frostline.mote.time.clock import Clock

_SPAN_S = 3 * HOUR_S // 2  # of the receipts that one date is for. Shares are kept two hours beyond the window
_SETTLES_S = HOUR_S  # after a gap in the clock, by when a host has doubted it or a jump may have been undone
_SET_BACK_S = HOUR_S // 4  # of the wall time, which the margin of the window allows for


class ReceiptDates:
    """Writes the dates of a source's receipts, and finds those that have lapsed.

    `down_s` is the length of the outage before this boot. `doubts` is what the method of that name last gave,
    or 0 if that is not known. Any call may raise `OSError`.
    """

    def __init__(self, store: Store, pages: Pages, clock: Clock, down_s: float, doubts: int) -> None:
        self._store = store
        self._pages = pages
        self._clock = clock
        self._undated_since_s = -1.0  # the time of the first receipt after the last date, if there is one
        self._newest_s, self._newest_wall_s = clock.monotonic_s, clock.wall_s - max(down_s, 0)
        self._since_wall_s = self._newest_wall_s
        self._is_read = False  # the log, up to the first date that has not lapsed
        self._due_s = self._due_wall_s = -1.0  # that date, if there is one
        # Receipts from before a step back seem too young by the wall time, which alone counts a long outage.
        self._was_set_back = clock.is_in_doubt and doubts % 2 == 1
        is_known = doubts and not (self._was_set_back and down_s > _SET_BACK_S)
        position = min(doubts // 2 - 1, store.pages.end) if is_known else store.pages.end
        self._doubted_until = position * clock.is_in_doubt
        self._breaks, self._trusts_from_s = clock.breaks, 0.0  # as last seen, and when the last had settled

    def note_doubt(self) -> None:
        """Note that the clock may have lost time since the last receipt."""
        self._doubted_until = self._store.pages.end

    def doubts(self) -> int:
        """What the mote must save while its clock is in doubt, so that a restart ends no hold needlessly."""
        position = self._store.pages.end if self._is_set_back() else self._doubted_until
        return 2 * (position + 1) + self._was_set_back

    def _is_set_back(self) -> bool:
        """Whether the wall time has gone back since the newest receipt."""
        clock = self._clock
        lost_s = self._newest_wall_s - self._newest_s - (clock.wall_s - clock.monotonic_s)
        return clock.is_in_doubt and lost_s > _SET_BACK_S

    def is_in_doubt(self, position: int) -> bool:
        """Whether the receipt at `position` may be older than the clock shows. -1 stands for no receipt."""
        clock = self._clock
        if position < 0:
            return False
        if (clock.is_in_doubt and position < self._doubted_until) or self._is_set_back():
            return True
        if self._due_s >= 0:
            return self._is_too_old(clock.wall_s - self._due_wall_s)
        return self._undated_since_s >= 0 and self._is_too_old(clock.wall_s - self._newest_wall_s)

    def note_receipt(self) -> None:
        self._was_set_back |= self._is_set_back() and max(self._due_s, self._undated_since_s) >= 0
        self._newest_s, self._newest_wall_s = self._clock.monotonic_s, self._clock.wall_s
        if self._undated_since_s < 0:
            self._undated_since_s, self._since_wall_s = self._newest_s, self._newest_wall_s

    def forget(self) -> None:
        """Note that the source needs none of its receipts any more."""
        self._undated_since_s = self._due_s = -1.0

    def look_again(self) -> None:
        self._is_read = False

    def write(self) -> None:
        """Date the newest receipts, if that is due. May raise `NoRoom`."""
        if self._undated_since_s >= 0 and self._age_s(self._undated_since_s, self._since_wall_s) >= _SPAN_S:
            lead = to_unsigned(int((self._newest_wall_s - self._newest_s) // 60))
            record = bytes((DATE_MARK,)) + pack_integers([int(self._newest_s // 60) + 1, lead])
            self._pages.add_private(record, int(self._clock.monotonic_s))
            self._undated_since_s = -1.0
            self._is_read = self._is_read and self._due_s >= 0

    def lasting_from(self, start: int) -> int:
        """The position from which receipts have not lapsed, given that none before `start` is wanted."""
        if not self._is_read or (self._due_s >= 0 and self._has_lapsed(self._due_s, self._due_wall_s)):
            start = self._read(start)
        if self._undated_since_s >= 0 and self._has_lapsed(self._newest_s, self._newest_wall_s):
            self.forget()
            return self._store.pages.end
        return start

    def _read(self, start: int) -> int:
        """Read the dates from position `start` on, and return the position after the last that has lapsed."""
        self._is_read, self._due_s, is_undated = False, -1.0, False
        for one in self._store.pages.entries(start, skips_unread=True):
            if not (one.record and one.is_sure):
                continue
            is_undated |= one.record[0] & KIND_BITS == RECEIPT
            if one.record[0] == DATE_MARK:
                minutes, lead = unpack_integers(one.record[1:])
                at_s, wall_s, is_undated = 60.0 * minutes, 60.0 * (minutes + to_signed(lead) + 1), False
                if self._has_lapsed(at_s, wall_s):
                    start, self._due_s = one.position, -1.0
                elif self._due_s < 0:
                    self._due_s, self._due_wall_s = at_s, wall_s
        if is_undated and self._undated_since_s < 0:  # they are from before this boot
            self._undated_since_s, self._since_wall_s = self._newest_s, self._newest_wall_s - _SPAN_S
        self._is_read = True
        return start

    def _age_s(self, at_s: float, wall_s: float) -> float:
        return max(self._clock.monotonic_s - at_s, self._clock.wall_s - wall_s)

    def _has_lapsed(self, at_s: float, wall_s: float) -> bool:
        clock = self._clock
        if clock.breaks != self._breaks:
            self._breaks, self._trusts_from_s = clock.breaks, clock.monotonic_s + _SETTLES_S
        trusts_wall = not clock.is_in_doubt and clock.monotonic_s >= self._trusts_from_s
        return self._is_too_old(self._age_s(at_s, wall_s) if trusts_wall else clock.monotonic_s - at_s)

    def _is_too_old(self, age_s: float) -> bool:
        return age_s + _SPAN_S + HOUR_S // 4 > self._store.room.kept_s
