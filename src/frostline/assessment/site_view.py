"""A site file's boreholes and other sensors, and what has come home of each."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from math import ceil
from pathlib import Path

from frostline.assessment.profiles import ShownReading
from frostline.drone.archive import Readings, open_archive
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.limits import HOUR_S
from frostline.sites import records, tables
from frostline.sites.gaps import Gap
from frostline.sites.history import History, Holdings, history_of, unread_in
from frostline.sites.series import has_a_slot
from frostline.sites.stations import Site, Station

_SEALS_WITHIN_S = 3 * HOUR_S  # promise 7


class SiteView:
    """Of one version of a site file and of an archive. `archive` is None before the first flight."""

    def __init__(self, site: Site, archive: Path | None, metadata: SurveyMetadata) -> None:
        self.site, self._archive, self._metadata = site, archive, metadata
        self.stopped: list[str] = []  # in a gap that lasts
        self.empty: list[str] = []  # though they were deployed by the last flight
        self.is_whole = archive is not None
        rows, listed = [], list(site.stations.values())
        with self._holdings(listed) as holdings:
            flown = holdings.metadata.time_of(holdings.flown_s)
            for station in listed:
                history = history_of(site, station, holdings)
                rows.append(tables.station_row(history))
                self.is_whole &= not history.gaps
                giving = set(history.raw.deployments[has_a_slot(history.raw, history.raw_flags)].tolist())
                if flown and any(
                    place not in giving and one.from_s + one.every_s < flown.timestamp()
                    for place, one in enumerate(station.deployments)
                    if not giving or flown.timestamp() < one.until_s
                ):
                    self.empty.append(station.name)
                if flown and _has_stopped(history.gaps, holdings, flown.timestamp()):
                    self.stopped.append(station.name)
            self.unread = list(unread_in(site, holdings))
        self.is_whole &= not (self.empty or self.unread)
        self.rows = rows

    def history(self, station: Station) -> History:
        with self._holdings([station]) as holdings:
            return history_of(self.site, station, holdings)

    def place_of(self, mote: int) -> tuple[float, float] | None:
        return next((one.place for one, _ in self.site.by_mote.get(mote, []) if one.place), None)

    def without_discarded(self, reading: ShownReading, metadata: SurveyMetadata) -> ShownReading:
        """Of a profile at the survey's own depths."""
        taken = metadata.time_of(reading.at * HOUR_S)
        if not (reading.profile and reading.time and metadata.probe):
            return reading
        times_s = reading.time.timestamp(), (taken or reading.time).timestamp()
        gone = {
            depth
            for one in self.site.corrections_of(reading.mote, *times_s)
            if one.discard
            for depth in one.changes
        }
        pairs = zip(metadata.probe.depths_m, reading.profile.temperatures_c, strict=True)
        kept = tuple(None if depth in gone else value for depth, value in pairs)
        return reading._replace(profile=reading.profile._replace(temperatures_c=kept))

    def name_payload(self, payload: bytes) -> str:
        """Empty unless it is of a station."""
        if not (station := self.site.by_layout.get(records.layouts_in([payload]).item())):
            return ""
        [time_s], [body], *_ = records.join([payload])
        which = "a part of the record" if body is None else "the record"
        return f"{which} of {station.name} for {iso(tables.time_of(time_s))}"

    @contextmanager
    def _holdings(self, stations: Iterable[Station]) -> Iterator[Holdings]:
        if self._archive is None:
            yield Holdings(lambda _: Readings(), (), {}, 0, SurveyMetadata())
            return
        with open_archive(self._archive) as archive, archive.snapshot():
            archive.check({mote for one in stations for mote in one.motes})  # before their accounts are read
            yield Holdings.of(archive, self._metadata.or_else(archive.start(), archive.depths_m()))


def _has_stopped(gaps: Iterable[Gap], holdings: Holdings, flown_s: float) -> bool:
    """One record may merely be on its way from the logger, and those since its mote's last visit may wait for
    their seals. Gaps that touch count as one."""
    lacking: dict[tuple[int, str, int], int] = {}  # by logger, up to each time
    for from_s, until_s, count, _, mote, logger in gaps:
        if mote is None or not count:
            continue
        heard_s = holdings.accounts[mote].heard_s if mote in holdings.accounts else None
        unheard_s = _SEALS_WITHIN_S if heard_s is None else min(holdings.flown_s - heard_s, _SEALS_WITHIN_S)
        due = ceil((flown_s - unheard_s - from_s) * count / max(until_s - from_s, 1))
        lacking[mote, logger, until_s] = lacking.get((mote, logger, from_s), 0) + min(max(due, 0), count)
    return any(until_s >= flown_s and count > 1 for (_, _, until_s), count in lacking.items())
