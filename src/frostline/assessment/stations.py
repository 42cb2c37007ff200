"""What has come home of one borehole or other sensor of a site file, and what it lacks.

The *site file* is where the user describes the survey's boreholes and other sensors. Each of those is a
*station*, and a *record* is one row of its values.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import pairwise
from math import ceil, inf
from typing import Any, NamedTuple

import numpy as np

from frostline.drone.waits import LATE_S
from frostline.sites import tables
from frostline.sites.gaps import LATE, Gap, UnplacedGap, may_lack_more
from frostline.sites.history import History, Holdings
from frostline.sites.series import Flag, has_a_slot
from frostline.sites.stations import Channel, Deployment, Station, name_channel

_NOTHING_LOST = "flagged", "not_deployed"  # the records of such a gap came home, or were never measured
_FAULTS = Flag.missing, Flag.error_code, Flag.out_of_range
_FAULTY_RECORDS = 2  # in a row, so that one bad value is no risk


class LatestValues(NamedTuple):
    """The good values in the latest record of a logger, with the site file's corrections."""

    mote: int
    time_s: int  # since 1970
    by_channel: dict[Channel, float]


class StationStatus(NamedTuple):
    """What has come home of one station (a borehole or another sensor), as of the latest news."""

    station: Station
    row: dict[str, Any]  # of an export's stations.csv
    gaps: list[Gap]
    lacking: list[Gap]  # the gaps whose records are lacking, and not just flagged or still on their way
    has_stopped: bool  # a logger has given nothing lately
    is_empty: bool  # a logger that was deployed has given nothing at all
    latest: list[LatestValues]
    faulty: Sequence[str] = ()  # the depths or fields that have lately given no good value
    lasts_s: Sequence[
        tuple[Deployment, float]
    ] = ()  # the last record of each that served since the last flight
    is_open: bool = False  # it may lack records that no gap shows, as they were due since the last flight

    @classmethod
    def of(cls, history: History, holdings: Holdings) -> "StationStatus":
        station, flown = history.station, holdings.metadata.time_of(holdings.flown_s)
        flown_s = flown.timestamp() if flown else np.nan  # so that nothing is due in a survey without dates
        giving = set(history.raw.deployments[has_a_slot(history.raw, history.raw_flags)].tolist())
        is_empty = any(
            place not in giving and one.from_s + one.every_s < flown_s
            for place, one in enumerate(station.deployments)
            if not giving or flown_s < one.until_s
        )
        has_slot = has_a_slot(history.raw, history.raw_flags)
        lasts_s = [
            (one, float(history.raw.times_s[has_slot & (history.raw.deployments == place)].max(initial=-1)))
            for place, one in enumerate(station.deployments)
        ]

        def may_be_on_its_way(gap: Gap) -> bool:
            its_own = (last_s for one, last_s in lasts_s if (one.mote, one.logger) == (gap.mote, gap.logger))
            is_last = all(last_s < gap.until_s for last_s in its_own)
            return is_last and gap.until_s >= flown_s and not isinstance(gap, UnplacedGap)

        lacking = [
            gap for gap in history.gaps if gap.cause not in _NOTHING_LOST and not may_be_on_its_way(gap)
        ]
        row = dict(zip(tables.STATIONS.split(","), tables.station_row(history), strict=True))
        has_stopped = bool(flown) and _has_stopped(history.gaps, holdings, flown_s, lasts_s)
        latest = _latest_values(history)
        serving = [(one, last_s) for one, last_s in lasts_s if flown_s < one.until_s]
        faulty = [] if has_stopped else _faulty(history, flown_s)
        return cls(station, row, history.gaps, lacking, has_stopped, is_empty, latest, faulty, serving)

    def between_flights(self, due_s: Mapping[int, float], unheard: Container[int]) -> "StationStatus":
        """This status, with what the office knows.

        `due_s` has, by mote, the time up to which its records should have come through the gateways. Of the
        `unheard` motes there is no current news.
        """
        status = self._replace(is_open=any(one.mote in unheard for one, _ in self.lasts_s))
        for one, last_s in self.lasts_s:
            next_s = last_s + one.every_s if last_s >= 0 else one.from_s
            if next_s + one.every_s < min(due_s.get(one.mote, -inf), one.until_s):
                status = status._replace(is_open=True)
                status = status._replace(has_stopped=True) if last_s >= 0 else status._replace(is_empty=True)
        return status

    @property
    def is_whole(self) -> bool:
        return not (self.lacking or self.has_stopped or self.is_empty or self.is_open)

    @property
    def lacks_rows_of_a_former_mote(self) -> bool:
        """Whether a gap is of a mote that has since left the station, and so may take no file."""
        last_s = max(one.until_s for one in self.station.deployments)
        present = {one.mote for one in self.station.deployments if one.until_s == last_s}
        return any(gap.records and gap.mote not in present for gap in self.counted_gaps)

    @property
    def counted_gaps(self) -> list[Gap]:
        """The gaps that every view counts as lacking records. If the logger has stopped, its last gap counts
        too.
        """
        gaps = self.gaps if self.has_stopped or self.is_empty else self.lacking
        return [gap for gap in gaps if gap.cause not in _NOTHING_LOST]

    @property
    def records_lacking(self) -> int:
        """A lower bound on the records that the station lacks.

        A gap whose count is not known adds nothing.
        """
        return sum(gap.records for gap in self.counted_gaps)

    @property
    def may_lack_more(self) -> bool:
        return self.is_open or may_lack_more(self.counted_gaps)

    def with_lost(self, lost: Iterable[tuple[int, int]]) -> "StationStatus":
        """This status, with gaps for records that only the testbed knows to be lost, each given as mote and
        time.
        """
        hidden = sorted(
            (mote, time_s)
            for mote, time_s in lost
            if not any(gap.records and gap.from_s <= time_s < gap.until_s for gap in self.gaps)
        )
        if not hidden:
            return self
        every_s = max(one.every_s for one in self.station.deployments)
        steps = enumerate(pairwise(hidden), 1)
        cuts = [
            place for place, (one, other) in steps if one[0] != other[0] or other[1] - one[1] > LATE * every_s
        ]
        found = [
            UnplacedGap(
                hidden[first][1], hidden[end - 1][1] + 1, end - first, "missing", hidden[first][0], ""
            )
            for first, end in pairwise([0, *cuts, len(hidden)])
        ]
        return self._replace(
            gaps=sorted([*self.gaps, *found], key=lambda gap: gap[:2]), lacking=[*self.lacking, *found]
        )


def _has_stopped(
    gaps: Sequence[Gap], holdings: Holdings, flown_s: float, lasts_s: Sequence[tuple[Deployment, float]]
) -> bool:
    """Whether a logger seems to have stopped: it lacks more than one record that was due before the last
    flight, and has given none since. `lasts_s` has the time of each deployment's last record.

    A single record may merely be on its way from the logger. Recent records are not counted either, since
    they may still be waiting to seal.
    """
    lacking: dict[tuple[int, str, int], int] = {}  # by logger, up to each time
    for from_s, until_s, count, _, mote, logger in gaps:
        if mote is None or not count:
            continue
        heard_s = holdings.accounts[mote].heard_s if mote in holdings.accounts else None
        unheard_s = LATE_S if heard_s is None else min(holdings.flown_s - heard_s, LATE_S)
        due = ceil((flown_s - unheard_s - from_s) * count / max(until_s - from_s, 1))
        lacking[mote, logger, until_s] = lacking.get((mote, logger, from_s), 0) + min(max(due, 0), count)
    return any(
        until_s >= flown_s
        and count > 1
        and all(last_s < until_s for one, last_s in lasts_s if (one.mote, one.logger) == (mote, logger))
        for (mote, logger, until_s), count in lacking.items()
    )


def _faulty(history: History, flown_s: float) -> list[str]:
    """The depths or fields that have no good value in the latest records of a logger in service.

    One that the site file discards is known to be broken, and is left out.
    """
    station, raw, found = history.station, history.raw, list[str]()
    has_slot = has_a_slot(raw, history.raw_flags)
    for place, one in enumerate(station.deployments):
        rows = np.flatnonzero(has_slot & (raw.deployments == place))
        latest_s = np.unique(raw.times_s[rows])[-_FAULTY_RECORDS:]
        if len(latest_s) < _FAULTY_RECORDS or one.until_s <= max(latest_s[-1] + one.every_s, flown_s):
            continue
        flags = history.raw_flags[rows[raw.times_s[rows] >= latest_s[0]]]
        are_faulty = np.asarray(np.isin(flags, _FAULTS).all(axis=0))
        are_faulty &= (history.raw_flags[rows] != Flag.missing).any(axis=0)  # or it is not fitted
        discards = [fix for fix in station.corrections if fix.discard and fix.covers(latest_s[-1])]
        discarded = {channel for fix in discards if fix.up_to_revision is None for channel in fix.changes}
        found += (
            name_channel(channel) + " m" * (station.kind == "borehole")
            for channel, is_faulty in zip(station.fields, are_faulty, strict=True)
            if is_faulty and channel in one.channels and channel not in discarded
        )
    return list(dict.fromkeys(found))


def _latest_values(history: History) -> list[LatestValues]:
    """Each logger's latest values, newest first.

    A deployment that ended before the latest record has none.
    """
    station, series, raw = history.station, history.series, history.raw
    is_good, lasts = (history.raw_flags == Flag.good).any(axis=1), []
    for place, one in enumerate(station.deployments):
        if len(times_s := raw.times_s[is_good & (raw.deployments == place)]):
            lasts.append((int(times_s.max()), one))
    lasts.sort(key=lambda last: -last[0])
    found, given = [], set[float]()
    for time_s, one in lasts:
        if one.until_s > lasts[0][0]:
            others = {depth for _, other in lasts if other.meets(one) for depth in other.channels}
            skipped = given | (others - set(one.channels))
            values = zip(
                series.channels, series.values[series.times_s.searchsorted(time_s)].tolist(), strict=True
            )
            by_depth = {depth: value for depth, value in values if value == value and depth not in skipped}
            found.append(LatestValues(one.mote, time_s, by_depth))
            given |= by_depth.keys()
    return [one for one in found if one.by_channel]
