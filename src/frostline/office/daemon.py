"""The running office: its server, its clock's ticks, its publishers, and a watch on the drone's archive."""

import asyncio
import logging
import signal
import socket
import sqlite3
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from frostline.drone.archive import open_archive
from frostline.drone.archive.images import stamp_of
from frostline.errors import UserError
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.dates import Calendar
from frostline.formats.probe import probe_at
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.geo.places import Places
from frostline.office.alarms import ENDINGS
from frostline.office.core import Office
from frostline.office.credentials import Gatekeeper
from frostline.office.publisher import Publisher
from frostline.office.server import Server
from frostline.office.service import Service
from frostline.office.sinks import Message, Sink
from frostline.office.store import Destination, Store, begin_archive
from frostline.office.values import Notice, Reader
from frostline.sites.site_file import find_site
from frostline.sites.versions import site_at

_TICK_S = 0.2  # real seconds, as is the next. A rehearsal's minute may pass in that time
_LOOK_AT_ARCHIVE_S = 10

_log = logging.getLogger("frostline.office")


class Setup(NamedTuple):
    """What an office serves."""

    survey_file: Path
    archive: Path
    site_file: Path | None  # if it is not beside the survey
    places: Places
    now_s: Callable[[], float]  # survey seconds
    sinks: Sequence[Sink]


class _Log(Sink):
    """Writes each event to the office's own log."""

    takes_values = False
    name, key = "", "log"

    def __init__(self) -> None:
        pass

    def send(self, messages: Sequence[Message]) -> None:
        for one in messages:
            if isinstance(one, Notice):
                _log.warning("%s%s", "ALARM: " * (one.alarm and one.kind not in ENDINGS), one.text)


class _Declarations:
    """The survey's file and the site file, which are read again whenever they change."""

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        survey, geography = read_survey(setup.survey_file), setup.places.geography
        self._name, start = survey.name, Calendar.of(survey).start
        self._metadata = SurveyMetadata(
            start, geography.origin, probe_at(survey.depths_m), None, geography.names
        )
        self.plain = Reader(self._name, self._metadata, None)
        self._reader = lru_cache(maxsize=1)(self._read_site)
        self._survey = lru_cache(maxsize=1)(lambda _: read_survey(setup.survey_file))

    def survey(self) -> Survey:
        """The survey as its file now has it. Motes may have been added since the office started."""
        return self._survey(stamp_of(self._setup.survey_file))

    def reader(self) -> Reader:
        file = self._setup.site_file or find_site(self._setup.survey_file, self._setup.archive)
        return self._reader(file, (file and stamp_of(file), stamp_of(self._setup.archive)))

    def _read_site(self, file: Path | None, _stamp: object) -> Reader:
        source, path = self._setup.survey_file, self._setup.archive
        try:
            with open_archive(path) as archive:  # a merge may have brought a newer version
                site = site_at(self._setup.site_file, source, path, archive, _log.warning)
        except UserError:
            if not file:
                raise
            site = site_at(file, source, path, None, _log.warning)
        return Reader(self._name, self._metadata, site)


def run_office(
    setup: Setup, sockets: list[socket.socket], tls: ssl.SSLContext | None, on_ready: Callable[[], None]
) -> None:
    """Serve until SIGINT or SIGTERM. A kill at any instant loses nothing that was acknowledged."""
    declared, gatekeeper = _Declarations(setup), Gatekeeper(setup.survey_file.parent)
    survey, sinks = declared.survey(), [_Log(), *setup.sinks]
    begin_archive(setup.archive, survey)
    declared.reader(), gatekeeper.admitted()  # so that a slip in either file is told at once
    with closing(Store(setup.archive, survey)) as store:
        if store.repair:
            _log.error("%s. `frostline archive check` says whether any readings are lost", store.repair)
        if store.has_lost_its_memory():
            _log.error("damage has taken what the office knew of the motes, so earlier alarms get no ending")
        publishers: list[Publisher] = []

        def wake_publishers() -> None:
            for one in publishers:
                one.news.set()

        service = Service(
            Office(survey, store.memory()), store, setup.now_s, gatekeeper.admitted, wake_publishers
        )
        try:
            store.keep_layout(setup.places)
            destinations = store.use_destinations(list(map(_unused, sinks)))
        except sqlite3.Error as error:
            raise UserError(f"cannot write {store.path}: {error}; make room on its disk") from error
        for sink, done in zip(sinks, destinations, strict=True):
            own = Store(setup.archive, survey)
            publishers.append(
                Publisher(
                    sink, own, done, declared.reader, declared.plain, lambda: service.disk_alarm, service.turn
                )
            )
        jobs = [
            *(one.run for one in publishers),
            lambda: _keep_ticking(service, declared),
            lambda: _keep_marking(Store(setup.archive, survey)),
        ]
        asyncio.run(_serve(lambda: Server(service, gatekeeper, sockets, tls), jobs, on_ready))
        service.stop()


def _unused(sink: Sink) -> Destination:
    return Destination(
        sink.key, sink.name, 0 if sink.takes_values else None, 0 if sink.takes_notices else None
    )


async def _serve(
    make_server: Callable[[], Server], jobs: Sequence[Callable[[], None]], on_ready: Callable[[], None]
) -> None:
    """Run the server, and each job in a thread, until a signal comes or a job fails.

    A failed job stops the whole office, since half an office would seem to be well.
    """
    loop = asyncio.get_running_loop()
    ended: asyncio.Queue[BaseException | None] = asyncio.Queue()

    def run(job: Callable[[], None]) -> None:
        try:
            job()
        except BaseException as error:
            with suppress(RuntimeError):  # the office has stopped already
                loop.call_soon_threadsafe(ended.put_nowait, error)

    for number in signal.SIGINT, signal.SIGTERM:
        loop.add_signal_handler(number, ended.put_nowait, None)
    server = make_server()
    for job in jobs:
        threading.Thread(target=run, args=(job,), daemon=True).start()
    on_ready()
    error = await ended.get()
    server.stop()
    await server.close_all_connections()
    if error:
        raise error


def _keep_ticking(service: Service, declared: _Declarations) -> None:
    said = ""
    while True:
        with suppress(UserError):  # the file is being replaced, or is spoilt, and the last one stands
            if (survey := declared.survey()).master_key == service.office.survey.master_key:
                service.use(survey)
        try:
            service.tick()
        except (UserError, OSError) as error:
            if str(error) != said:
                _log.error("%s", said := str(error))
        time.sleep(_TICK_S)


def _keep_marking(store: Store) -> None:
    """For ever: after each flight or merge, mark the office's readings that the archive now has too.

    It first waits until the archive has stood still for a while.
    """
    seen = marked = object()
    while True:
        time.sleep(_LOOK_AT_ARCHIVE_S)
        before, seen = seen, stamp_of(store.archive)
        if before == seen != marked and len(seen) == 1:  # so it has no log, and no flight is using it
            with suppress(UserError, OSError, sqlite3.Error), open_archive(store.archive) as archive:
                store.mark_flown(archive)  # which only saves readers time
            marked = seen
