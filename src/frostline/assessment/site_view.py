"""A site file's boreholes and other sensors, and what has come home of each.

The *site file* is where the user describes the survey's boreholes and other sensors. Each of those is a
*station*, and a *record* is one row of its values.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from frostline.assessment.profiles import ShownReading
from frostline.assessment.stations import StationStatus
from frostline.drone.archive import Archive, Readings
from frostline.drone.archive.with_office import open_with_office
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.limits import HOUR_S
from frostline.sites import records, tables
from frostline.sites.history import History, Holdings, history_of, unread_in
from frostline.sites.stations import Site, Station


class SiteView:
    """The stations of one version of a site file, with their data.

    `archive` is None before the first flight. A caller that has it `opened` saves reading it again.
    """

    def __init__(
        self, site: Site, archive: Path | None, metadata: SurveyMetadata, opened: Archive | None = None
    ) -> None:
        self.site, self._archive, self._metadata = site, archive, metadata
        listed = list(site.stations.values())
        with self._holdings(listed, opened) as holdings:
            self.stations = [StationStatus.of(history_of(site, one, holdings), holdings) for one in listed]
            self.unread = list(unread_in(site, holdings))

    def history(self, station: Station) -> History:
        with self._holdings([station]) as holdings:
            return history_of(self.site, station, holdings)

    def place_of(self, mote: int) -> tuple[float, float] | None:
        return next((one.place for one, _ in self.site.by_mote.get(mote, []) if one.place), None)

    def without_discarded(self, reading: ShownReading, metadata: SurveyMetadata) -> ShownReading:
        """A profile at the survey's own depths, without the values that the site file's
        corrections discard.
        """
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

    def record_in(self, payload: bytes) -> tuple[Station, int, bool] | None:
        """The station and the time of the record that a payload holds, and whether it holds all of it."""
        if not (station := self.site.by_layout.get(records.layouts_in([payload]).item())):
            return None
        [time_s], [body], *_ = records.join([payload])
        return station, int(time_s), body is not None

    def name_payload(self, payload: bytes) -> str:
        """Words for the station's record that a payload holds, or an empty string if it is of no station."""
        if not (found := self.record_in(payload)):
            return ""
        station, time_s, is_whole = found
        which = "the record" if is_whole else "a part of the record"
        return f"{which} of {station.name} for {iso(tables.time_of(time_s))}"

    @contextmanager
    def _holdings(self, stations: Iterable[Station], opened: Archive | None = None) -> Iterator[Holdings]:
        if self._archive is None:
            yield Holdings(lambda _: Readings(), (), {}, 0, SurveyMetadata())
            return
        with (
            nullcontext(opened) if opened else open_with_office(self._archive) as archive,
            archive.snapshot(),
        ):
            archive.check({mote for one in stations for mote in one.motes})  # before their accounts are read
            yield Holdings.of(archive, self._metadata.or_else(archive.start(), archive.depths_m()))
