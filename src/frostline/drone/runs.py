"""Proving from the motes' logs of pages that a flight has missed no sealed page (docs/design.md).

- A *run* is an unbroken part of a mote's log, in which the mote has lost nothing that it voted for.
- The *chain* is a series of pages in the order in which the motes stored them. A page is *assigned* when its
  round's leader has fixed its contents.
- The chain cuts time into *stretches*. Stretch n ends when page n was assigned, and the last stretch ends
  now.
- A *horizon* is a true time such that no sealed page that was assigned after it can be missing.
- A *frontier* is the last page up to which a flight's horizon holds.

If a quorum of motes have runs that span a stretch, every page that sealed in it is among their shares. A seal
also takes the votes of most of a roster. So if half of all motes have such runs, they name every such page,
and any other mote that has all of those has lost nothing there either.

A page that a later round seals (by *late votes*) belongs to that round's stretch. A late vote is *void* if
the mote has since lost the share (late_votes.py). The mote then counts there only for the pages that it
stored after its loss.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from graphlib import CycleError, TopologicalSorter
from itertools import islice, pairwise
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.coverage import SETTLES_WITHIN_S
from frostline.drone.late_votes import LateVoteReader, VoidVote
from frostline.formats import page_log
from frostline.formats.page_log import AFTER_BOOT, CANNOT_SEAL, CLOSES_SHARE, KIND_BITS, OPENS_SHARE
from frostline.formats.reading import TICK_S
from frostline.mote.store.stream import LOSS, NOTHING

FRONTIER_PAGES = 4  # the last of a chain up to its frontier, of which most motes have one
_ROUNDS_OF_A_STOP = 2  # since one may fail by chance
_WITNESSES_OF_ORDER = 2  # so that no one mote can tie the chain in a knot


@dataclass(slots=True)
class Run:
    since_s: float = inf  # the true time of its first visit, by which it had begun
    pages: list[bytes] = field(default_factory=list)  # of which it has the mote's whole share
    follows_a_boot: bool = False  # and no other sign of a loss
    has_visit: bool = False  # the mote has stored the time of a visit in this run


@dataclass(slots=True)
class MoteLog:
    """What one mote's log says of the order and the times of its pages. Its last run reaches to the visit."""

    runs: list[Run] = field(default_factory=lambda: [Run()])
    series: list[list[bytes]] = field(default_factory=lambda: [[]])  # of pages that are surely in order
    dates_s: dict[bytes, float] = field(default_factory=dict)  # by page: it was assigned by then
    unsealed: set[bytes] = field(
        default_factory=set
    )  # pages of which it knows that no batch sealed in their round
    open_pages: set[bytes] = field(default_factory=set)  # of those: the ones whose rounds could not seal
    is_witness: bool = True  # of the order of pages, for other motes
    boot: Run | None = None  # the last run that begins with the first record of a boot
    void: list[VoidVote] = field(default_factory=list)
    reaches_further: bool = False  # a late vote may cover a share from before the first item
    has_open_pages: bool = False  # of rounds that could not seal
    has_inner_hole: bool = False  # an entry may be missing between two of its shares

    @classmethod
    def of(
        cls,
        items: bytes,
        visited_s: int,
        window_start_s: float = inf,
        is_retired: bool = False,
        offered: bytes = b"",
    ) -> "MoteLog":
        """Parse the `items` that a mote listed of its log, at the true time `visited_s` or before.

        - Earlier visits have already seen all of the mote's shares up to the page named `offered`.
        - A mote that `is_retired` may be stolen, so its log is no evidence about other motes.
        - If the visits in a run are out of order, one drone's clock was wrong. The later time is then used,
          until the earlier has left the window.
        """
        log, undated, opened, late = cls(), list[bytes](), b"", LateVoteReader()
        for record, item_marks in page_log.parse_items(items):
            before, is_unsure = item_marks & page_log.BEFORE_BITS, item_marks & page_log.UNSURE
            marks = record[0] if record else page_log.VISIT
            if before != NOTHING or is_unsure or marks & AFTER_BOOT:
                log.runs.append(Run(follows_a_boot=before == NOTHING and not is_unsure))
                opened = b""
                late.note_break(len(log.runs) - 1, is_hole=not log.runs[-1].follows_a_boot)
            if before >= LOSS:  # what follows may be of another history, and earlier
                log.series.append([])
                undated = []
            kind, name = marks & KIND_BITS, page_log.name_in(record)
            if is_unsure:
                continue
            if marks & AFTER_BOOT:
                log.boot = log.runs[-1]
            if kind == page_log.VISIT:
                at_s = page_log.time_in(record) if record else visited_s
                if (run := log.runs[-1]).since_s == inf or at_s < window_start_s:
                    run.since_s = min(run.since_s, at_s)
                run.has_visit |= bool(record)
                log.dates_s.update(dict.fromkeys(undated, max(at_s, run.since_s)))
                undated = []
            elif kind == page_log.SHARE:
                opened = name if marks & OPENS_SHARE else opened
                if marks & CLOSES_SHARE and opened == name:
                    for pages in log.runs[-1].pages, log.series[-1], undated:
                        pages.append(name)
                if marks & CANNOT_SEAL:
                    log.unsealed.add(name)
                    log.open_pages.add(name)
                late.note_share(record)
            elif kind == page_log.OUTCOME and not page_log.sealed_in(record):
                log.unsealed.add(name)
            elif kind == page_log.LATE_VOTE:
                late.note_vote(record)
        log._note_late_votes(late, offered)
        return replace(log, dates_s={}, unsealed=set(), is_witness=False, boot=None) if is_retired else log

    def _note_late_votes(self, late: LateVoteReader, offered: bytes) -> None:
        for name, first in late.void.items():
            runs = self.runs[first:]
            was_offered = any(offered in run.pages for run in runs)
            self.void.append(VoidVote(name, min(run.since_s for run in runs), was_offered))
        self.reaches_further, self.has_open_pages = late.reaches_further, late.has_open_pages
        self.has_inner_hole = late.has_inner_hole

    def for_the_archive(self, to_join: bool = False) -> "MoteLog":
        """This log without the void votes that do no harm, because an earlier flight could fetch the lost
        shares.

        With `to_join`, the remaining void votes make the mote count for nothing in their stretches. That is
        needed to join an earlier flight's result, which includes older pages.
        """
        void = [one._replace(since_s=inf) if to_join else one for one in self.void if not one.was_offered]
        return replace(self, void=void) if self.void else self

    def has_stopped_sealing(self, since_s: float, now_s: float) -> bool:
        """Whether the mote knows that none of its last few rounds sealed, or that its last could not seal and
        was long ago.

        Rounds before `since_s`, as before a roll call, say nothing of now.
        """
        last = self.series[-1][-_ROUNDS_OF_A_STOP:]
        if not last or (began_s := page_log.tick_in(last[-1]) * TICK_S) < since_s:
            return False
        has_waited = last[-1] in self.open_pages and began_s < now_s - SETTLES_WITHIN_S
        return has_waited or (len(last) == _ROUNDS_OF_A_STOP and self.unsealed.issuperset(last))

    def date_birth(self, items: bytes, met_s: float) -> None:
        """Record that the mote's very first boot had happened by `met_s`, if its log shows that boot."""
        for record, marks in islice(page_log.parse_items(items), 1):
            if record and record[0] & AFTER_BOOT and not marks & page_log.UNSURE:
                self.runs[1].since_s = min(self.runs[1].since_s, met_s)

    def date_boot(self, met_s: float) -> None:
        """Record that the mote's last boot had happened by `met_s`, which dates the run that
        began with it.
        """
        if self.boot:
            self.boot.since_s = min(self.boot.since_s, met_s)

    def cleared_up_to(self, pages: set[bytes]) -> "MoteLog":
        """This log, with its runs joined across the boots that came before the last of `pages`.

        An earlier flight has shown that those boots lost nothing.
        """
        last = max((at for at, run in enumerate(self.runs) if not pages.isdisjoint(run.pages)), default=0)
        runs = self.runs[:1]
        for at, run in enumerate(self.runs[1:], 1):
            if at <= last and run.follows_a_boot:
                since_s = min(runs[-1].since_s, run.since_s) if at > 1 or runs[0].pages else 0
                runs[-1] = Run(since_s, runs[-1].pages + run.pages)
            else:
                runs.append(run)
        return replace(self, runs=runs)


class Frontier(NamedTuple):
    """Where the next flight can go on from: this flight has every sealed page from its horizon up to this
    page.
    """

    page: bytes
    horizon_s: float


class Coverage:
    """Works out horizons from the motes' logs, which must all have been read between one take-off and
    `now_s`.

    `on_rosters_s` says since when each mote has been on every roster that could seal, or is infinity. The
    chain is made from the motes that were so by `chain_by_s`. No roster is larger than `ids`, if that is
    given. In a very large survey, the logs are those of one group (stripe) of motes.
    """

    def __init__(
        self,
        logs: Mapping[int, MoteLog],
        on_rosters_s: Mapping[int, float],
        quorum: int,
        now_s: float,
        frontiers: Sequence[Frontier] = (),
        chain_by_s: float = inf,
        ids: int = 0,
    ) -> None:
        self._half = ids - ids // 2 or quorum
        self._logs = logs
        self._on_rosters_s = on_rosters_s
        self._witnesses = [log for log in logs.values() if log.is_witness]
        chaining = [log for mote, log in logs.items() if log.is_witness and on_rosters_s[mote] <= chain_by_s]
        self.chain = _chain_of(chaining, min(_WITNESSES_OF_ORDER, quorum), frontiers)
        self._places = {page: place for place, page in enumerate(self.chain)}
        self._dates_s = self._dates_of_stretches(now_s)
        self._quorum = quorum
        self._frontiers = frontiers
        self._since_s = {mote: self._covered_since(log, True) for mote, log in logs.items()}
        self._horizons_s = self._horizons_of_stretches(self._since_s)

    def _dates_of_stretches(self, now_s: float) -> NDArray[np.float64]:
        """For each stretch, a true time by which it had ended."""
        dates_s = np.full(len(self.chain) + 1, now_s, float)
        for log in self._logs.values():
            for page in log.dates_s.keys() & self._places.keys():
                dates_s[self._places[page]] = min(dates_s[self._places[page]], log.dates_s[page])
        return np.minimum.accumulate(dates_s[::-1])[::-1]

    def _covered_since(self, log: MoteLog, reaches_now: bool) -> NDArray[np.float64]:
        """For each stretch, the time after which this mote has lost no share that it voted for in it, or
        infinity.
        """
        now = len(self.chain)
        since_s = np.full(now + 1, inf)
        for run in log.runs:
            places = [self._places[page] for page in run.pages if page in self._places]
            is_open = reaches_now and run is log.runs[-1]
            if places == sorted(places) and (places or is_open):
                first, last = min(places, default=now), now if is_open else places[-1]
                since_s[: first + 1] = np.minimum(since_s[: first + 1], run.since_s)
                since_s[first + 1 : last + 1] = 0
        return since_s

    def _horizons_of_stretches(self, since_s: Mapping[int, NDArray[np.float64]]) -> NDArray[np.float64]:
        if len(since_s) < self._quorum:
            return self._dates_s
        counted_s = np.stack([np.maximum(own_s, self._on_rosters_s[mote]) for mote, own_s in since_s.items()])
        if self._half < self._quorum:
            named_s = np.partition(counted_s, self._half - 1, axis=0)[self._half - 1]
            stretches = self._stretches_of_pages
            for own_s, mote in zip(counted_s, since_s, strict=True):
                cleared_s = np.maximum(named_s, self._on_rosters_s[mote])
                np.minimum(own_s, _where_it_has_all(self._logs[mote], stretches, cleared_s), out=own_s)
        for own_s, mote in zip(counted_s, since_s, strict=True):
            self._apply_void_votes(self._logs[mote], own_s)
        counted_s.partition(self._quorum - 1, axis=0)
        quorum_s: NDArray[np.float64] = counted_s[self._quorum - 1]
        return np.minimum(self._dates_s, quorum_s)

    def _apply_void_votes(self, log: MoteLog, since_s: NDArray[np.float64]) -> None:
        """Raise the times in `since_s` for the stretches in which this mote may have cast a void
        late vote.
        """
        for one in log.void:
            own_s = since_s[self._stretches_of_pages.get(one.round, slice(None))]
            np.maximum(own_s, one.since_s, out=own_s)

    def _carried(self, horizons_s: NDArray[np.float64]) -> NDArray[np.float64]:
        """Each stretch's horizon, improved by what earlier flights fetched, and made to hold for all earlier
        stretches.
        """
        horizons_s = horizons_s.copy()
        for page, horizon_s in self._frontiers:
            end = self._places.get(page, -1) + 1
            horizons_s[:end] = np.minimum(horizons_s[:end], horizon_s)
        return np.maximum.accumulate(horizons_s)

    @property
    def horizon_s(self) -> float:
        """The time since which this flight and the earlier ones have every page that had sealed by the
        take-off.
        """
        return float(self._carried(self._horizons_s)[-1])

    def frontier(self) -> Frontier | None:
        """The last page of the chain up to which this flight's horizon holds for good, or None.

        That must include pages which seal later. A mote that has not voted for a page of the chain may still
        be in an earlier round, so here each mote counts only up to its last vote. The caller must have
        decoded all that these logs' shares allow.
        """
        horizons_s = self._voted_horizons_s()
        places = np.flatnonzero(horizons_s <= self.horizon_s)
        return Frontier(self.chain[places[-1]], float(horizons_s[places[-1]])) if len(places) else None

    def horizon_up_to_s(self, page: bytes) -> float:
        """The horizon that a frontier at this page would have."""
        return float(self._voted_horizons_s()[self._places[page]]) if page in self._places else inf

    def _voted_horizons_s(self) -> NDArray[np.float64]:
        voted_s = {mote: self._covered_since(log, False) for mote, log in self._logs.items()}
        return self._carried(self._horizons_of_stretches(voted_s))[:-1]

    def horizons_s(self, with_frontiers: bool = False) -> dict[int, float]:
        """Each mote's own horizon: it counts towards the quorum for every page that was assigned after that
        time.

        A mote also counts outside its runs, or while it was off a roster, if it has every page that the
        quorum shows to have sealed then. With `with_frontiers`, it need not have what earlier flights
        fetched.
        """
        stretches = self._stretches_of_pages
        unsealed = set[bytes]().union(*(log.unsealed for log in self._logs.values()))
        may_have_sealed = {page: stretches[page] for page in stretches.keys() - unsealed}
        horizons_s = {}
        for mote, log in self._logs.items():
            cleared_s = _where_it_has_all(log, may_have_sealed, self._horizons_s)
            on_rosters_s = self._on_rosters_s[mote]
            own_s = np.maximum(self._since_s[mote], on_rosters_s)
            own_s = np.minimum(own_s, cleared_s)
            self._apply_void_votes(log, own_s)
            own_s = np.minimum(own_s, self._dates_s)
            own_s = self._carried(own_s) if with_frontiers else own_s
            horizons_s[mote] = float(own_s.max()) if on_rosters_s < inf else inf
        return horizons_s

    @cached_property
    def _stretches_of_pages(self) -> dict[bytes, slice]:
        """For each page, the stretches in which it may have been assigned."""
        stretches = {page: slice(place, place + 1) for page, place in self._places.items()}
        for series in (series for log in self._witnesses for series in log.series):
            if not stretches.keys() >= set(series):
                start, between = 0, []
                for page in series:
                    if (place := self._places.get(page)) is None:
                        between.append(page)
                    else:
                        stretches = dict.fromkeys(between, slice(start, place + 1)) | stretches
                        start, between = place + 1, []
                stretches = dict.fromkeys(between, slice(start, None)) | stretches
        return stretches


def _where_it_has_all(
    log: MoteLog, stretches: Mapping[bytes, slice], times_s: NDArray[np.float64]
) -> NDArray[np.float64]:
    """A copy of `times_s`, which has a time for each stretch, with infinity wherever the mote may lack a
    page.

    `stretches` says where each page may have been assigned.
    """
    times_s = times_s.copy()
    for page in set(stretches).difference(*(run.pages for run in log.runs)):
        times_s[stretches[page]] = inf
    return times_s


def _has_in_order(log: MoteLog, first: bytes, then: bytes) -> bool:
    """Whether the mote stored the page `first` before the page `then`, with or without others between."""
    return any(first in series and then in series[series.index(first) + 1 :] for series in log.series)


def _chain_of(logs: Collection[MoteLog], witnesses: int, frontiers: Sequence[Frontier]) -> list[bytes]:
    """Choose the chain: the series of pages, in the motes' own order, that has the most shares.

    Any series in that order would be safe. A log may have been read only from a recent frontier on, so a
    share of a frontier counts for all the earlier pages too.
    """
    shares, steps = Counter[bytes](), Counter[tuple[bytes, bytes]]()
    for log in logs:
        shares.update({page for series in log.series for page in series})
        steps.update({step for series in log.series for step in pairwise(series)})
    for step in [
        step for step, count in steps.items() if count < witnesses <= min(shares[one] for one in step)
    ]:
        steps[step] = len(list(islice((log for log in logs if _has_in_order(log, *step)), witnesses)))
    for page in list(dict.fromkeys(one.page for one in frontiers if one.page in shares))[
        -2 * FRONTIER_PAGES :
    ]:
        shares[page] *= len(shares)
    earlier: dict[bytes, list[bytes]] = defaultdict(list, {page: [] for page in sorted(shares)})
    for (first, then), count in sorted(steps.items()):
        if count >= witnesses:
            earlier[then].append(first)
    sorter = TopologicalSorter(earlier)
    with suppress(CycleError):  # then it gives all that lies before the knot
        sorter.prepare()
    best: dict[
        bytes, tuple[int, bytes]
    ] = {}  # by page: the shares of the best chain to it, and the page before
    while ready := sorter.get_ready():
        for page in ready:
            total, before = max(((best[one][0], one) for one in earlier[page]), default=(0, b""))
            best[page] = total + shares[page], before
        sorter.done(*ready)
    chain, page = [], max(best, key=lambda one: (best[one][0], one), default=b"")
    while page:
        chain.append(page)
        page = best[page][1]
    return chain[::-1]
