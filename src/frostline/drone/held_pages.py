"""Working out whether a flight may have left held readings behind, so that it must not put the next one off.

A page that cannot seal is *held* once more than a quorum of motes have stored it. Its sources may then erase
their readings, and the other motes keep it only for a window. A quorum decodes every sealed page, but it
need not even know of a held one, which the far side of a partition may have stored. So a flight looks for
these signs among the motes that it has met, and leaves a `Debt` for the others (journal/held-pages-owed.md):

1. It knows of an unsealed page that it has not decoded, perhaps only from an earlier flight's shares.
2. Most of its motes could not seal for a time, so the rest may have been apart, with pages of their own.
3. The numbers of an unmet source's readings have a hole, which the source may have erased.
4. A round has told one of them that some mote has a page which may be held (mote/pages/hearsay.py).
5. No page has sealed lately, so that news may be yet to come. The next seal settles it. Motes of release
   0.6.0 keep no such news, so any long pause in the seals is a sign unless all were upgraded before it.
6. It has missed motes that are off the roster. They count towards a hold but not towards a seal, so a part
   with some of them may have held pages while the rest went on sealing.

An *open* page is one that could not seal in its own round.
"""

from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise, takewhile
from math import inf

from frostline.drone.archive import Archive
from frostline.drone.archive.sources import accounts_of
from frostline.drone.haul import Haul
from frostline.drone.runs import MoteLog
from frostline.drone.state import SurveyState
from frostline.drone.state.deadline import Debt
from frostline.drone.state.members import Members
from frostline.drone.visit_rows import VisitRow
from frostline.formats.page_log import tick_in
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S, Survey

_MARGIN_S = 2 * HOUR_S  # for which motes keep a page beyond the window


class HeldPages:
    """The debts of one flight, which took off at `at_s`. Earlier flights put the deadline off to a window
    after `fetched_s`.

    `logs` has what the flight has read of each mote, and grows as it flies.
    """

    def __init__(
        self,
        survey: Survey,
        archive: Archive,
        haul: Haul,
        logs: Mapping[int, MoteLog],
        fetched_s: float,
        at_s: float,
    ) -> None:
        self._survey, self._archive, self._haul, self._logs = survey, archive, haul, logs
        self._fetched_s, self._at_s = fetched_s, at_s
        self._emptied_s = archive.emptied_s()
        self._window_s = survey.windows.at(at_s)
        self._seen_before = haul.pages_with_shares()
        self._visits: dict[tuple[int, bool], list[VisitRow]] = {}
        self._too_few = survey.stripe_quorum  # voters for a page to be held

    def debts(
        self, rosters: SurveyState, met: Mapping[int, float], erased: Collection[bytes], is_dated: bool
    ) -> list[Debt]:
        """What is owed if the flight lands now, by earlier flights' signs and by its own.

        It has emptied the motes in `met`, whose sources have `erased` readings of these pages. With each
        mote comes the time when it last heard of held pages, or inf if it cannot say. An old debt is given up
        only if the flight `is_dated`, since its clock may be fast.
        """
        unmet = self._possible_holders(rosters.members) - set(met)
        since_s = max(self._fetched_s, min((self._emptied_s.get(mote, 0) for mote in unmet), default=0))
        heard_s = max((at_s for at_s in met.values() if at_s < inf), default=-inf)
        seals_s = sorted(at_s for at_s in map(_named_s, self._haul.sealed_pages()) if at_s < self._at_s)
        # A seal may lack one member less than a quorum, and a hold takes one mote more than a quorum.
        seals_tell = sum(mote not in rosters.members.standing for mote in unmet) < 2
        would_know = seals_tell and is_dated and inf not in met.values() and self._survey.is_quorum(met)
        settled_s = seals_s[-1] if seals_s and would_know else -inf
        told_since_s = max(map(self._upgraded_s, unmet.union(met))) if settled_s > -inf else inf
        earlier = []
        for one in rosters.deadline.debts:
            one = self._with_news(one, met, erased, heard_s)
            is_too_old = is_dated and one.found_s + self._window_s < self._at_s
            is_settled = told_since_s <= one.since_s and one.found_s < settled_s
            # This flight looks at the time from `since_s` on again.
            if not (is_too_old or (one.is_quiet and (one.since_s >= since_s or is_settled))):
                earlier.append(one)
        own = Debt(since_s, self._at_s, sorted(unmet), sorted(self._undecoded(met, erased, since_s)))
        are_few = len(unmet) <= self._too_few  # so that only the pages which it knows of can be held
        has_sign = bool(own.pages) or heard_s > since_s
        if are_few or has_sign or self._could_not_seal(since_s) or self._has_holes(unmet, since_s):
            earlier.append(own)
        else:
            paused_s = self._first_pause_s(since_s, seals_s) if seals_tell else since_s
            if paused_s is not None and told_since_s <= paused_s:
                paused_s = self._first_pause_s(max(since_s, settled_s), seals_s)
            if paused_s is not None:
                earlier.append(own._replace(since_s=paused_s, is_quiet=True))
        return list(self._unpaid(earlier, unmet))

    def awaited(self, debts: Collection[Debt]) -> list[int]:
        """The motes to meet at once. A mesh that is only quiet can wait while half of the window is left."""
        half_s = self._at_s - self._window_s / 2
        due = (one for one in debts if not one.is_quiet or one.since_s < half_s)
        return sorted({mote for one in due for mote in one.unmet})

    def calls_for_more(self, debts: Collection[Debt], route: Collection[int]) -> bool:
        """Whether a flight that has these `debts` should go on along its `route`."""
        awaited = set(self.awaited(debts))
        can_pay = bool(awaited) and len(awaited.difference(route)) <= self._too_few
        return can_pay or not all(one.is_quiet for one in debts)

    def _possible_holders(self, members: Members) -> set[int]:
        """All motes but the retired, and those that no flight has met since a roll call missed them."""
        called = members.in_service(self._survey).union(range(members.called_ids))
        return {
            mote
            for mote in range(self._survey.motes)
            if mote not in members.retired
            and (
                mote in members.standing
                or mote not in called
                or any(row.at_s >= members.called_s for row in self._visits_to(mote))
            )
        }

    def _upgraded_s(self, mote: int) -> float:
        """Since when the mote is known to have kept news of held pages, or inf. Only such a mote reports its
        boot.
        """
        rows = takewhile(lambda row: row.first_number is not None, reversed(self._visits_to(mote)))
        return min((row.at_s - row.up_s for row in rows), default=inf)

    def _visits_to(self, mote: int) -> list[VisitRow]:
        """The archive's rows, which are read once before this flight meets the mote, and once after."""
        if (key := (mote, mote in self._logs)) not in self._visits:
            self._visits[key] = self._archive.visits_of(mote)
        return self._visits[key]

    def _with_news(self, debt: Debt, met: Collection[int], erased: Collection[bytes], heard_s: float) -> Debt:
        """The debt, with the signs that this flight has found, which may be of the pages that it was for."""
        pages = self._undecoded(met, erased, debt.since_s).union(debt.pages)
        is_quiet = debt.is_quiet and not pages and heard_s <= debt.since_s
        return debt._replace(pages=sorted(pages), is_quiet=is_quiet)

    def _unpaid(self, debts: list[Debt], unmet: set[int]) -> Iterator[Debt]:
        with_shares = self._haul.pages_with_shares()
        for one in debts:
            motes = [mote for mote in one.unmet if mote in unmet]
            pages = [page for page in one.pages if page in with_shares or not self._haul.is_decoded(page)]
            if len(motes) > self._too_few or (motes and pages):
                yield one._replace(unmet=motes, pages=pages)

    def _first_pause_s(self, since_s: float, seals_s: list[int]) -> float | None:
        """When the first long time without a seal began, from `since_s` on, or None if there was none.

        One that ended before the window is past help.
        """
        times_s = [since_s, *(one for one in seals_s if one > since_s), self._at_s]
        for from_s, until_s in pairwise(times_s):
            if until_s - from_s > _MARGIN_S and until_s > self._at_s - self._window_s:
                return from_s
        return None

    def _undecoded(self, met: Collection[int], erased: Collection[bytes], since_s: float) -> set[bytes]:
        """The open pages that are lacking, and that may be held. An old name may be a slow clock's."""
        pages = {page for page in erased if _is_after(page, since_s) and not self._haul.is_decoded(page)}
        # Motes that have been emptied tell no news, and the flight that emptied them may have left no debt.
        for page in *self._haul.undecoded_open_pages(), *self._haul.unlisted_pages():
            lacking = sum(page not in self._logs[mote].open_pages for mote in met)
            if self._survey.motes - lacking > self._too_few and (
                _is_after(page, since_s) or page not in self._seen_before
            ):
                pages.add(page)
        return pages

    def _could_not_seal(self, since_s: float) -> bool:
        """Whether most motes have a new open page that is still unsealed.

        A page that has sealed since is no sign, since fewer than a quorum of the roster lack it.
        """
        pages = set[bytes]().union(*(log.open_pages for log in self._logs.values()))
        pages = {page for page in pages if _is_after(page, since_s) and not self._haul.has_sealed(page)}
        return 2 * sum(not pages.isdisjoint(log.open_pages) for log in self._logs.values()) > len(self._logs)

    def _has_holes(self, unmet: set[int], since_s: float) -> bool:
        """Whether an unmet source's readings are lacking, though later ones have come home.

        A fresh hole is left to the next flight, since it is usually a reading that waits for another round.
        One from before the window is past help.
        """
        since_s = max(since_s, self._at_s - self._window_s)
        return any(
            hole.from_s < self._at_s - _MARGIN_S and hole.until_s > since_s - _MARGIN_S
            for mote, account in accounts_of(self._archive).items()
            if mote in unmet
            for hole in account.holes
        )


def _named_s(page: bytes) -> int:
    return tick_in(page) * TICK_S


def _is_after(page: bytes, since_s: float) -> bool:
    return _named_s(page) + TICK_S > since_s
