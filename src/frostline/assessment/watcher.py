"""Keeps a `View` of a run, a survey or an archive up to date with the disk.

The *site file* is where the user describes the survey's boreholes and other sensors. A *run* is a rehearsal
of a survey, in the simulator or on the testbed's processes.
"""

import logging
import threading
import time
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from frostline.assessment.archive_view import ArchiveView
from frostline.assessment.motes import USUAL, Thresholds
from frostline.assessment.office_view import OfficeFile
from frostline.assessment.profiles import MoteReadings, mote_readings
from frostline.assessment.site_view import SiteView
from frostline.assessment.view import View
from frostline.device.clock import SurveyClock
from frostline.drone.archive import Archive, Readings
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.whereabouts import archive_at
from frostline.errors import UserError
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.dates import Calendar
from frostline.formats.probe import own_time_s
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.survey_file import read_survey
from frostline.office.credentials import Gatekeeper
from frostline.record.log import EVENTS
from frostline.record.mote_events import MOTE_EVENTS, read_mote_events
from frostline.sites.site_file import find_site
from frostline.sites.stations import Site
from frostline.sites.versions import site_at

if TYPE_CHECKING:  # they need the testbed, which is loaded only for a run's folder
    from frostline.assessment.follower import RunFollower
    from frostline.assessment.mesh_view import MeshView, Phase
    from frostline.audit.record import Record

_CLOCK_DECIMALS = 2  # of an hour, so that a real survey's view lasts 36 s
# An office may add readings every second. If reading them all takes longer than the first of these, another
# thread does it, after a pause of so many times as long. Requests have the office's other news meanwhile.
_QUICK_READ_S, _READS_APART = 1.0, 3

_Stamp = tuple[tuple[int, int] | None, ...]


class Sources(NamedTuple):
    """The paths that are watched. A run always has a survey.

    The archive must exist, unless it is to be found through the survey's file.
    """

    archive: Path  # as `archive_at` takes it, for the first flight has yet to say where
    survey: Path | None = None
    run: Path | None = None
    site: Path | None = None  # if it is not beside the others


def sources_at(source: Path, archive: Path | None) -> Sources:
    """The paths to watch for `source`, which is a survey's file, an archive, or the folder of either or a
    run.
    """
    survey = source / "survey.toml" if source.is_dir() else source
    if survey.suffix == ".toml" and survey.is_file():
        run = survey.parent if survey.with_name(EVENTS).exists() else None
        return Sources(archive or survey, survey, run)
    path = archive_at(source)
    if not path.is_file():
        raise UserError(f"there is nothing to watch at {source}; give a run's folder, a survey or an archive")
    if archive:
        raise UserError(f"{source} is an archive already; leave --archive out")
    return Sources(path)


class Watcher:
    """Makes `View`s, reading only when asked and only what has changed. Threads may share a watcher."""

    def __init__(self, sources: Sources, metadata: SurveyMetadata, thresholds: Thresholds = USUAL) -> None:
        self._sources = sources
        self._metadata = metadata
        self._thresholds = thresholds
        self._lock = threading.Lock()
        self._stamps: dict[str, object] = {}  # of what each part was last made from
        self._survey: Survey | None = None
        self._follower: RunFollower | None = None
        self._archive: ArchiveView | None = None
        self._needs_archive = True  # it was named, or has been seen, so its absence is not "no flight yet"
        self._archived: set[str] = set()
        self.has_met_damage = False
        self._office: OfficeFile | None = None
        self._read_s = 0.0  # how long the archive and the site's series last took to read
        self._is_catching_up = False
        self._view: View | None = None
        self._site: SiteView | str | None = None  # or why its file cannot be read

    def view(self) -> View:
        """The current view, which is the same object until something changes.

        After a failure, call it again.
        """
        with self._lock:
            self._update_survey()
            self._update_office()
            began_s, before = time.monotonic(), self._archive
            self._update_archive()
            if self._archive is not before:
                self._read_s = time.monotonic() - began_s
            hour, phase = self._clock()
            run = self._sources.run
            stamp = hour, phase, run and _stamp(run / EVENTS, run / MOTE_EVENTS)
            if self._view is None or self._stamps.get("view") != stamp:
                self._view = self._new_view(hour, phase)
                self._stamps["view"] = stamp
            return self._view

    def view_of_record(self, record: "Record", phase: "Phase", returned: set[str] | None) -> View:
        """A view of a scenario's run, for a caller that has read its record.

        `returned` are the readings in its flights' answers, if the caller has decoded them all. They count as
        home unless a sound archive has every flight.
        """
        from frostline.assessment.mesh_view import MeshView

        with self._lock:
            self.has_met_damage = True  # so that the whole archive is checked
            self._update_survey()
            self._update_archive()
            home, unopened = self._archived, self._unopened(record)
            if returned is not None and (unopened or (self._archive and self._archive.damage)):
                home, unopened = returned, []
            events = list(read_mote_events(record.path))
            mesh = MeshView(record, events, phase, home, unopened, None, self._has_own_time)
            return self._view_with(record.hours, mesh)

    def readings_of(self, view: View, mote: int) -> MoteReadings:
        offered = [pair for pair in view.mesh.ledger if pair[0].mote == mote] if view.mesh else []
        if view.archive is None:
            return mote_readings(Readings(), offered, view.metadata, {})
        with open_with_office(archive_at(self._sources.archive)) as archive, archive.snapshot():
            archived = archive.columns_of(mote)
            if archive.tables.is_a_copy and archive.damage() != view.archive.damage:  # in an old block
                with self._lock:
                    self.has_met_damage = True
                    self._stamps["archive"] = None
        return mote_readings(
            archived, offered, view.metadata, view.archive.landings_s, view.archive.accounts.get(mote)
        )

    def _declared(self) -> SurveyMetadata:
        survey = self._survey
        return (
            self._metadata.or_else(Calendar.of(survey).start, survey.depths_m) if survey else self._metadata
        )

    def _update_survey(self) -> None:
        """Read the survey's file again if it has changed, or the run was restored from a backup.

        A new survey file in a run's folder means that another run has taken its place.
        """
        path = self._sources.survey
        is_restored = self._follower and self._follower.log.is_outdated()
        if path and ((stamp := _stamp(path)) != self._stamps.get("survey") or is_restored):
            self._survey, self._follower = read_survey(path), None
            self._stamps = {"survey": stamp}
            self._needs_archive = self._sources.archive != path

    def _update_office(self) -> None:
        path = office_file_of(archive_at(self._sources.archive))
        files, survey = _stamp(path, path.with_name(f"{path.name}-wal")), self._sources.survey
        admitted = sorted(Gatekeeper(survey.parent).admitted()) if survey and files[0] else []
        if (stamp := (files, admitted)) != self._stamps.get("office"):
            self._office, self._view = OfficeFile(path, admitted) if files[0] else None, None
            self._stamps["office"] = stamp
        arrivals = self._office and self._office.readings
        if self._read_s <= _QUICK_READ_S or not (arrivals and self._stamps.get("arrivals")):
            self._stamps["arrivals"] = arrivals
        elif arrivals != self._stamps["arrivals"] and not self._is_catching_up:
            self._is_catching_up = True
            threading.Thread(target=self._catch_up, daemon=True).start()

    def _catch_up(self) -> None:
        """Read everything afresh in a second watcher, and adopt what it has read.

        If that fails, the next request does its own reading.
        """
        fresh, before = Watcher(self._sources, self._metadata, self._thresholds), self._archive
        fresh.has_met_damage = self.has_met_damage
        try:
            fresh.view()
        except (UserError, OSError):
            self._read_s = 0.0
        else:
            with self._lock:
                if self._archive is before:  # or else a request has read a later flight
                    self._archive, self._archived, self._site = fresh._archive, fresh._archived, fresh._site
                    self._stamps |= {part: fresh._stamps[part] for part in ("arrivals", "archive", "site")}
                    self._read_s, self._view = fresh._read_s, None
            time.sleep(_READS_APART * fresh._read_s)
        finally:
            self._is_catching_up = False

    def _update_archive(self) -> None:
        """Read the archive and the site's series again, as far as they have changed."""
        path = archive_at(self._sources.archive)
        stamp = *_stamp(path, path.with_name(f"{path.name}-wal")), self._stamps.get("arrivals")
        if stamp != self._stamps.get("archive"):
            self._archive, self._archived, self._view = None, set(), None
            self._stamps.pop("archive", None)
            if stamp[0] or self._needs_archive:
                self._needs_archive |= not self._sources.run  # a run's own flights tell of its gaps
                with open_with_office(path) as archive:
                    self._read_archive(path, archive)
                    self._stamps["archive"] = stamp
                    self._update_site(archive)
                return
            self._stamps["archive"] = stamp
        self._update_site(None)

    def _read_archive(self, path: Path, archive: Archive) -> None:
        with archive.snapshot():
            if self._survey and not archive.is_of(self._survey):
                raise UserError(f"{path} belongs to another survey; move it away, or give --archive")
            if self.has_met_damage:
                archive.check()
                self.has_met_damage = archive.tables.is_a_copy
            self._archive = ArchiveView(archive, self._declared())
            if archive.damage() != self._archive.damage:  # which it came upon after the verdicts
                self._archive = ArchiveView(archive, self._declared())
            if self._sources.run:
                self._archived = {one.reading for one in archive.readings()}

    def _update_site(self, opened: Archive | None) -> None:
        """Read the site file again if it or the archive has changed.

        An error is kept as text, since a slip in an edit must not take the rest of the page, or the metrics,
        with it.
        """
        archive = archive_at(self._sources.archive)
        path = self._sources.site or find_site(self._sources.survey or self._sources.archive, archive)
        stamp = path and _stamp(path), self._stamps["archive"]
        if stamp != self._stamps.get("site", ()):
            try:
                site = self._newest_site(archive, opened)
            except UserError as error:
                self._site = str(error)
            else:
                flown = archive if self._archive else None
                self._site = SiteView(site, flown, self._declared(), opened) if site else None
            self._stamps["site"], self._view = stamp, None

    def _newest_site(self, path: Path, opened: Archive | None) -> Site | None:
        """The site file as an export would read it."""
        source, tell = self._sources.survey or self._sources.archive, logging.getLogger("frostline").warning
        with open_with_office(path) if self._archive and not opened else nullcontext(opened) as archive:
            return site_at(
                self._sources.site, source, path, archive, lambda line: tell("frostline: %s", line)
            )

    def _clock(self) -> tuple[float, "Phase"]:
        """The present hour as far as it is known, and what a run is doing."""
        if not (run := self._sources.run):
            is_real = self._survey and self._survey.start_unix_s is not None
            now_s = SurveyClock.of(self._survey).now_s() if self._survey and is_real else 0
            return max(round(now_s / HOUR_S, _CLOCK_DECIMALS), 0), "unfinished"
        from frostline.assessment.mesh_view import clock_of

        return clock_of(run)

    def _new_view(self, hour: float, phase: "Phase") -> View:
        if not (self._sources.run and self._survey):
            return self._view_with(hour, None)
        from frostline.assessment.follower import RunFollower
        from frostline.assessment.mesh_view import MeshView

        follower = self._follower = self._follower or RunFollower(self._sources.run, self._survey)
        follower.catch_up()
        record, events, drone = follower.record(hour), follower.mote_events, follower.state.rosters
        unopened = [] if phase in ("running", "stopped") else self._unopened(record)
        mesh = MeshView(
            record, events, phase, self._archived, unopened, drone, self._has_own_time, follower.roll_calls_s
        )
        return self._view_with(hour, mesh)

    def _view_with(self, hour: float, mesh: "MeshView | None") -> View:
        return View(
            hour,
            self._survey,
            mesh,
            self._archive,
            self._declared(),
            self._thresholds,
            self._site,
            self._office,
        )

    def _unopened(self, record: "Record") -> list[float]:
        """The hours of the run's simulated flights whose readings are not in the archive.

        Only `frostline fly` puts them there.
        """
        flights = self._archive.flights if self._archive else []
        flown_s = [flight.at_s for flight in flights if flight.finished]
        return [one.at for one in record.flights if all(abs(one.at * HOUR_S - at_s) >= 1 for at_s in flown_s)]

    def _has_own_time(self, payload: bytes) -> bool:
        probe = self._declared().probe
        if probe and probe.has_packed([payload]):
            return bool(own_time_s(payload))
        return isinstance(self._site, SiteView) and bool(self._site.record_in(payload))


def _stamp(*paths: Path) -> _Stamp:
    """A value that changes when any of these files does.

    An empty file counts as none, since SQLite makes one.
    """
    stamps: list[tuple[int, int] | None] = []
    for path in paths:
        try:
            stat = path.stat()
        except FileNotFoundError:
            stamps.append(None)
        else:
            stamps.append((stat.st_size, stat.st_mtime_ns) if stat.st_size else None)
    return tuple(stamps)
