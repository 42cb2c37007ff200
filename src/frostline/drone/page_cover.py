"""How far back in time a flight has fetched everything, and where the next may begin to read the motes' logs.

A flight *covers* the time for which it fetched all that sealed (docs/design.md). That time begins at its
*horizon*, and ends at its *frontier*, which is the last page that it accounts for. A `Coverage` works both
out.

The archive keeps each flight's frontier as a few pages, with that flight's horizon. So whatever cancels or
moves a flight's cover does the same to its frontier.

- A *stripe* is a subset of the motes that stores a subset of the pages. Only very large surveys have more
  than one.
- A page is *assigned* when its round's leader has fixed its contents.
- A mote has *offered* a share once it has listed it to a flight.
- A *late vote* is a mote's vote for shares that it stored in earlier rounds.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from heapq import nlargest
from math import inf
from typing import NamedTuple

from frostline.drone.archive import Archive
from frostline.drone.coverage import date_of
from frostline.drone.runs import FRONTIER_PAGES, Coverage, Frontier, MoteLog
from frostline.drone.slow_clocks import SlowClocks
from frostline.drone.state.devices import Devices, Offered
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL
from frostline.formats import page_log
from frostline.formats.reading import tick_of
from frostline.formats.survey import HOUR_S, Survey

_WHOLE_INDEXES = 3  # of each stripe. They show the order of older pages, for motes that missed the frontier
_RECORDED_WITHIN_S = 20  # of a visit's opening. No boot, round and second visit fit in so short a time
_ROOT_LEAD_S = HOUR_S  # by which a page's name may be early, before a whole index must be read


def coverages(
    survey: Survey,
    logs: Mapping[int, MoteLog],
    on_rosters_s: Mapping[int, float],
    now_s: float,
    frontiers: Sequence[Frontier] = (),
    ids: int = 0,
) -> list[Coverage]:
    """What the motes' logs prove, as one `Coverage` for each stripe."""
    stripes: list[dict[int, MoteLog]] = [{} for _ in range(survey.stripes)]
    for mote, log in logs.items():
        stripes[survey.stripe_of(mote)][mote] = log
    return [_furthest(some, on_rosters_s, survey.stripe_quorum, now_s, frontiers, ids) for some in stripes]


def _furthest(
    logs: Mapping[int, MoteLog],
    on_rosters_s: Mapping[int, float],
    quorum: int,
    now_s: float,
    frontiers: Sequence[Frontier],
    ids: int,
) -> Coverage:
    """Work out one stripe's coverage in two ways, and return the one that reaches further back.

    One uses all the motes, and the other only the quorum that has been on the rosters longest. The second can
    do better after the mesh was split.
    """
    of_all = Coverage(logs, on_rosters_s, quorum, now_s, frontiers, ids=ids)
    joined_s = sorted(on_rosters_s[mote] for mote in logs)[quorum - 1 :]
    if not joined_s or joined_s[0] >= min(joined_s[-1], of_all.horizon_s):
        return of_all
    of_a_quorum = Coverage(logs, on_rosters_s, quorum, now_s, frontiers, joined_s[0], ids)
    return min(of_all, of_a_quorum, key=lambda one: one.horizon_s)


def certain_coverages(
    survey: Survey,
    logs: Mapping[int, MoteLog],
    on_rosters_s: Mapping[int, float],
    now_s: float,
    frontiers: Sequence[Frontier],
) -> list[Coverage]:
    """The coverage of each stripe that holds even under a roster that the drone does not know.

    That takes all motes but half a quorum, since one of those must have whatever sealed under any roster.
    With fewer, the list is empty. The `frontiers` must come from such coverages too.
    """
    stripes = []
    for stripe, size in Counter(map(survey.stripe_of, range(survey.motes))).items():
        some = {mote: logs[mote] for mote in on_rosters_s if survey.stripe_of(mote) == stripe}
        if len(some) < (enough := max(size - survey.stripe_quorum // 2, 1)):
            return []
        stripes.append(Coverage(some, on_rosters_s, enough, now_s, frontiers))
    return stripes


def frontier_pages(coverage: Coverage) -> list[bytes]:
    """The frontier and the few pages before it, for the archive to keep. The next flight can go on from any
    of them.
    """
    frontier = coverage.frontier()
    return coverage.chain[: coverage.chain.index(frontier.page) + 1][-FRONTIER_PAGES:] if frontier else []


def assigned_after_s(page: bytes, logs: Mapping[int, MoteLog], visited_s: Mapping[int, float]) -> int:
    """A time before which `page` cannot have been assigned: that of an earlier visit, as two motes' logs
    show.

    A mote is in one round at a time. So the second page that it stores after a visit was assigned after that
    visit.
    """
    return _visited_before_s(page, 1, logs, visited_s)


def stored_after_s(page: bytes, logs: Mapping[int, MoteLog], visited_s: Mapping[int, float]) -> int:
    """A time before which `page` cannot have been stored: that of an earlier visit, as two motes'
    logs show.
    """
    return _visited_before_s(page, 0, logs, visited_s)


def _visited_before_s(
    page: bytes, pages_between: int, logs: Mapping[int, MoteLog], visited_s: Mapping[int, float]
) -> int:
    times_s = []
    for mote in logs.keys() & visited_s.keys():
        log, at_s = logs[mote], date_of(visited_s[mote])
        series = next((series for series in log.series if page in series), [page])
        dates_s = [log.dates_s.get(one, inf) for one in series[: series.index(page) + 1 - pages_between]]
        if any(at_s <= date_s < dates_s[-1] for date_s in dates_s):
            times_s.append(at_s)
    return min(nlargest(WITNESSES_OF_A_SEAL, times_s)) if len(times_s) >= WITNESSES_OF_A_SEAL else 0


def needed_s(archive: Archive, flight: int) -> float:
    """How far back a flight must cover to leave no new gap, and to confirm every hour that the last flight
    did.
    """
    chain = archive.chain_if_upheld()
    earlier = zip(chain.covers[:flight], chain.backs_s, strict=False)
    joins_s = [max(back_s, cover.until_s) for cover, back_s in earlier if back_s < inf]
    return min([archive.needed_s(), *joins_s[-1:]])


def undated_s(at_s: float, clocks: SlowClocks) -> float:
    """A safe stand-in for the time `at_s`, in case a slow clock showed it.

    That is the time of the flight which found the clock slow, or else `at_s` itself. Times stay in order, so
    this need be applied only to a final horizon.
    """
    for from_s, until_s, _ in sorted(clocks.spells):
        if from_s <= at_s < until_s:
            at_s = until_s
    return at_s


class Earlier(NamedTuple):
    """What an earlier flight left to this one: its time, its horizon and its frontier pages."""

    at_s: float
    horizon_s: float  # for all that sealed in the rounds since, with the older pages that those listed
    pages: list[bytes]
    since_s: float  # for the pages that were assigned since. It is earlier only after a void late vote


def earlier_frontiers(archive: Archive, flight: int) -> list[Earlier]:
    """The frontiers of the flights before this one.

    Those from before damage are left out, since the archive may have lost what those flights fetched.
    """
    chain, first = archive.chain_if_upheld(), archive.first_sound_flight()
    covers, pages = chain.covers, defaultdict(list)
    for number, name in archive.frontiers():
        if first <= number < flight and covers[number].since_s < inf:
            pages[number].append(name.pack())
    return [
        Earlier(covers[at].at_s, chain.joins_s(at), pages[at], covers[at].since_s) for at in sorted(pages)
    ]


def _sound_visits_s(archive: Archive, flight: int) -> dict[int, float]:
    """The time of each mote's last visit, leaving out visits whose data the archive may have lost to damage.

    A visit is matched to its flight by the mote's health report, since flights' times may overlap or be
    wrong.
    """
    if (first := archive.first_sound_flight()) >= flight:
        return {}
    visits_s = {row.mote: heard_s for row in archive.motes() if (heard_s := row.heard_s) is not None}
    if not first:
        return visits_s
    since = (one for one in archive.last_health().values() if one.flight >= first and one.is_dated)
    return {one.mote: min(one.heard_s, visits_s[one.mote]) for one in since if one.mote in visits_s}


def recorded_by_s(visited_s: float) -> int:
    """The latest time that a mote's own log may give for a visit that began at `visited_s`.

    That can be some seconds later, since the mote writes it only when it is told the time.
    """
    return date_of(visited_s) + _RECORDED_WITHIN_S


class Starts:
    """Decides from where a flight reads each mote's log of pages, so that it need not read all of it.

    Usually it starts before both the mote's last complete visit and the last frontier up to which all is
    confirmed. So every share of every mote is offered to some flight. The whole log is read in two cases:

    - The mote's last visit was by a flight that could not judge it, such as one that never landed.
    - The mote has a late vote for shares from further back.
    """

    def __init__(self, survey: Survey, archive: Archive, flight: int, devices: Devices) -> None:
        self._devices = devices
        self._survey = survey
        enough_s = archive.needed_s()
        enough = [one for one in earlier_frontiers(archive, flight) if one.horizon_s <= enough_s]
        self._pages = set(enough[-1].pages if enough else ())
        self._tick = min(map(page_log.tick_in, self._pages), default=0)
        self._whole = Counter[int]()  # by stripe
        self.visited_s = _sound_visits_s(archive, flight)
        covers, reports = archive.chain_if_upheld().covers, archive.last_health().values()
        self._unjudged = {one.mote for one in reports if covers[one.flight].since_s == inf}

    def tick_for(self, mote: int) -> int:
        """The time, in the motes' ticks, from which to read this mote's log, or 0 to read all of it."""
        if mote in self._unjudged or self._whole[self._survey.stripe_of(mote)] < _WHOLE_INDEXES:
            return 0
        return min(self._tick, tick_of(self.visited_s.get(mote, 0) - _ROOT_LEAD_S))

    def is_far_enough(self, mote: int, tick: int, log: MoteLog) -> bool:
        """Whether `log`, which was read from the time `tick` on, reaches far enough back.

        A slow clock may have dated a later page too early. So the log must include the mote's own record of
        its last visit.
        """
        pages = [page for series in log.series for page in series]
        has_frontier = not self._pages.isdisjoint(pages)
        self._whole[self._survey.stripe_of(mote)] += has_frontier and not tick
        by_s = recorded_by_s(self.visited_s[mote]) if mote in self.visited_s else 0
        has_visit = min(log.dates_s.values(), default=inf) <= by_s
        needs_all = log.reaches_further or (log.has_open_pages and not self.offered_by(mote))
        return (has_frontier and has_visit and not needs_all) or not tick

    def offered_by(self, mote: int) -> bytes:
        """The page up to which the mote has offered the archive all its shares, or b"" if damage may have
        taken them.
        """
        at_s, page = self._devices.offered.get(mote, (0, b""))
        return page if at_s >= self.visited_s.get(mote, inf) else b""

    def note_offered(self, mote: int, log: MoteLog, at_s: int) -> None:
        """Record that the mote has offered all its shares up to the end of `log`.

        If it loses those from now on, no verdict suffers, even if it votes for them late. Nothing is recorded
        if part of the log could not be read, since more shares may turn up there.
        """
        is_wanted = log.has_open_pages or self.offered_by(mote)
        is_whole = not (log.has_inner_hole or log.for_the_archive().void or mote in self._devices.twins)
        last = [page for run in log.runs for page in run.pages[-1:]]
        self._devices.note_offered(mote, Offered(at_s, last[-1]) if is_wanted and is_whole and last else None)
