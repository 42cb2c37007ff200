"""What each visit has seen of one mote's clock, and of the numbers of its readings (formats/numbers.py).

A row is an observation that stands by itself, so two teams' rows are simply pooled. archive/true_times.py
dates readings by them, and numbered.py finds the missing ones. A row that only repeats its neighbours is
dropped, so the rows grow with a mote's restarts and faults, and not with time.

A *boot* is one run of a mote between restarts. Times are by the drone's clock, which may have been wrong.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from frostline.formats.numbers import NUMBERS

# A mote of release 0.6.0 does not report its boot's first number. Numbers this near count as one boot's.
BOOT_NUMBERS = 1 << 16


class BootNumbers(NamedTuple):
    """The numbers that a mote had given to the readings of its boot, when a visit asked."""

    first: int | None  # or None, if the mote did not report it
    next: int

    def follows(self, number: int) -> bool:
        """Whether the reading with this number was taken before the visit, in the same boot."""
        taken = BOOT_NUMBERS if self.first is None else (self.next - self.first) % NUMBERS
        return (self.next - 1 - number) % NUMBERS < taken

    def precedes(self, number: int) -> bool:
        """Whether the reading with this number was taken after the visit, in the same boot."""
        return (number - self.next) % NUMBERS < BOOT_NUMBERS

    def continues(self, before: "BootNumbers") -> bool:
        """Whether an earlier visit, which got the numbers `before`, met the same boot."""
        return self.first == before.first and (self.first is not None or before.precedes(self.next))


class VisitRow(NamedTuple):
    """One visit to one mote. The clock is as the visit found it, and the numbers are as it left them."""

    mote: int
    flight: int
    at_s: float  # when the visit opened
    is_emptied: bool  # it went on to fetch all the readings that the mote kept
    set_s: int  # when this archive had last set the clock, or 0
    visited_s: int  # when the mote remembered that it was last set, or 0
    lead_s: int  # of the mote's clock on the drone's
    was_wrong: bool  # the clock had stepped, or was further out than drift explains
    was_in_doubt: bool  # the mote was marking its readings
    was_set: bool  # by this visit
    correction_s: int  # that the mote was adding to its hardware clock
    righted_s: int  # the last earlier visit that found the clock wrong, or may have, or else 0
    is_righting_known: bool  # this archive made that visit
    up_s: int  # since the boot, at the least
    first_number: int | None
    next_number: int

    @property
    def numbers(self) -> BootNumbers:
        return BootNumbers(self.first_number, self.next_number)

    def has_news_of_clock(self, before: "VisitRow | None") -> bool:
        """Whether the clock may have been wrong between the row `before`, if there is one, and this."""
        return bool(self.was_wrong or self.righted_s != (before.righted_s if before else 0))

    def repeats(self, before: "VisitRow") -> bool:
        """Whether the mote has run since the row `before`, with no restart and a sound clock."""
        is_sound = not (before.was_wrong or self.was_in_doubt or self.has_news_of_clock(before))
        return is_sound and self.numbers.continues(before.numbers)


def thinned(rows: Iterable[VisitRow]) -> list[VisitRow]:
    """One mote's rows in order, each once, and without those that say nothing new.

    Of a run of rows that repeat each other, the first stays. So do the last that emptied the mote, and any
    after that one.
    """
    once = {row[:3]: row for row in sorted(rows, key=lambda row: (*row[:4], row.was_set, row.next_number))}
    runs: list[list[VisitRow]] = []
    for row in once.values():
        if not (runs and row.repeats(runs[-1][-1])):
            runs.append([])
        elif row.is_emptied:
            del runs[-1][1:]
        runs[-1].append(row)
    return [row for run in runs for row in run]


def with_news(rows: Sequence[VisitRow]) -> list[VisitRow]:
    """The rows that do not repeat the row before. A flight that finds all well leaves these as they are."""
    return [row for place, row in enumerate(rows) if not (place and row.repeats(rows[place - 1]))]
