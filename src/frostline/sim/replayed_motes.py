"""Replaying the motes of a finished run, as one of its flights found them, so that a drone can visit them
again.

The motes themselves are gone, and one booted from saved flash would rightly be `behind`. So each is played by
the mote's own `VisitServer`, from the *answer* that it gave that flight, and is judged as that flight judged
it. Time stands still, a mote that gave no answer is silent, and what the drone tells one changes nothing.
"""

import random
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path

import msgspec

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.drone.state import SurveyState
from frostline.drone.state.clocks import Clocks
from frostline.drone.state.members import Members
from frostline.drone.state.stored import from_json
from frostline.errors import Malformed, UserError
from frostline.formats import page_log
from frostline.formats.frames import RosterPart
from frostline.formats.health import Link
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.formats.version import FORMAT
from frostline.formats.visit import (
    HAS_COPIES,
    ArchivedNotice,
    BootReport,
    ErasedNotice,
    FreshnessReport,
    KeyGrant,
    KeyReport,
    OpenReply,
    TimeSync,
)
from frostline.inputs.layouts import layout_of_run
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S
from frostline.mote.view import last_page_by
from frostline.mote.visit import Visit, VisitServer
from frostline.record.run_folder import CLOCKS, ROSTERS, require_whole
from frostline.sim.drone_link import DroneLink
from frostline.sim.random_streams import stream
from frostline.upgrade.answers import parse_any_answer


def fly_again(run: Path, number: int, archive_path: Path) -> FlightResult:
    """Replay flight `number` of a finished run into a scratch archive, as `frostline fly RUN --flight N`
    does.

    That command exits 1 if the result has `gaps`.
    """
    motes = ReplayedMotes(run, number)
    ids = motes.setup.survey.motes
    route = stream(1, "route", motes.now_s()).sample(range(ids), ids)
    link = DroneLink(motes.serve, motes.now_s, 0.0, stream(1, "drone link"))
    with open_archive(archive_path, create=True, scratch=True) as archive:
        flight = Flight(motes.setup, link, archive)
        for _ in flight.fly(route):
            pass
        return flight.land()


def fly_all_again(run: Path, archive_path: Path) -> Iterator[FlightResult]:
    """Replay each of a run's flights in turn, and yield its result. The archive is closed at each yield."""
    for flight, _ in enumerate(_flights_of(run)):
        yield fly_again(run, flight, archive_path)


def _flights_of(run: Path) -> list[dict[str, str]]:
    require_whole(run, "flights.csv")
    return rows_of(run / "flights.csv")


def _clocks_in(folder: Path) -> Clocks:
    """What the run's own flights had found of the motes' clocks, read from `folder`.

    A replay cannot find all of that again, since it may stop before it meets a mote with a wrong clock.
    """
    path = folder / CLOCKS
    return msgspec.json.decode(path.read_bytes(), type=Clocks) if path.exists() else Clocks()


class ReplayedMotes:
    """Stands in for the motes of one recorded flight.

    Give its `setup` to a `Flight`, and its `serve` and `now_s` to a `DroneLink`.
    """

    def __init__(self, run: Path, flight: int | None = None) -> None:
        """Load the recorded answers to `flight` of `run`, which by default is the last flight."""
        self._survey = survey = read_survey(run / "survey.toml")
        positions_m, _, geography = layout_of_run(run)
        try:
            flights = _flights_of(run)
            if not flights:
                raise UserError(f"{run} had no flight; add a [[flight]] to its scenario and run it again")
            flight = len(flights) - 1 if flight is None else flight
            if not 0 <= flight < len(flights):
                raise UserError(f"{run} has no flight {flight}; give --flight from 0 to {len(flights) - 1}")
            self._folder = run / "flights" / str(flight)
            self._now_s = round(float(flights[flight]["at"]) * HOUR_S, 5)
            found = from_json((self._folder / ROSTERS).read_bytes()).members
            clocks = _clocks_in(self._folder)
            if len(positions_m) != survey.motes or not 0 <= self._now_s < LAST_S:
                raise ValueError("its files disagree")
        except (KeyError, IndexError, TypeError, ValueError, FileNotFoundError, msgspec.DecodeError) as error:
            raise UserError(f"{run} is damaged ({error!r}); run its scenario again") from error
        # What the older rosters meant for each mote is in its answer.
        rosters = SurveyState(
            Members(found.standing, retired=found.retired, added=found.added), clocks=clocks
        )
        self.setup = FlightSetup(survey, positions_m, rosters, lambda _: None, geography)
        self._serving = lru_cache(maxsize=1)(self._load)  # the drone talks to one mote at a time

    def now_s(self) -> float:
        return self._now_s

    def serve(self, mote: int, frame: bytes) -> bytes | None:
        serving = self._serving(mote)
        try:
            return b"".join(serving.serve(frame)) if serving else None
        except Malformed:
            return None

    def _load(self, mote: int) -> VisitServer | None:
        try:
            answer = parse_any_answer(self._survey, (self._folder / f"{mote}.bin").read_bytes())
            view = AnswerView(answer.roster_version, answer.page_items, answer.reading_items)
        except (Malformed, FileNotFoundError):
            return None
        if answer.on_rosters_s:
            self.setup.rosters.members.note_left_off(mote, answer.on_rosters_s)
        return VisitServer(self._survey.key_of(answer.mote), view, random.Random(answer.flight.nonce))


class AnswerView:
    """A `StoreView` that serves a mote's recorded answer in place of its flash. A position is an item's
    number.
    """

    def __init__(self, roster_version: int, page_items: bytes, reading_items: bytes) -> None:
        self._roster_version = roster_version
        # By stream. A file has its copies among its pages.
        pages, own = (list(page_log.parse_items(raw)) for raw in (page_items, reading_items))
        copies = [item for item in pages if page_log.is_copy(item[0])]  # a file has them before its pages
        if copies:
            copies.append((b"", 0))  # the stream's end
        self._items = [[item for item in pages if not page_log.is_copy(item[0])], own, copies]

    def report(self) -> OpenReply:
        return OpenReply(FORMAT, self._roster_version, False, 0, 0, 0, 0, b"")

    def freshness(self) -> FreshnessReport:
        own = self._items[page_log.READINGS]
        pending = sum(not marks & page_log.FLAGGED for record, marks in own if record)
        has_copies = bool(self._items[page_log.COPIES])
        return FreshnessReport(self._roster_version, pending=pending, marks=HAS_COPIES * has_copies)

    def boot_report(self) -> BootReport:
        raise Malformed("a recorded answer has no boot")

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        for position, (record, marks) in enumerate(self._items[stream][start:], start):
            one = Entry(position, record, bool(marks & page_log.FLAGGED), marks & page_log.BEFORE_BITS)
            one.is_sure = not marks & page_log.UNSURE
            yield one

    def start_since(self, stream: int, tick: int) -> int:
        return last_page_by(self.entries(stream, 0), tick) if stream == page_log.PAGES else 0

    def may_have_withheld(self) -> bool:
        return False

    def has_failed(self) -> bool:
        return False

    def erased(self, start: int) -> bytes:
        return b""

    def take_erased(self, notice: ErasedNotice) -> None:
        pass

    def take_archived(self, notice: ArchivedNotice) -> None:
        pass

    def refusals(self) -> list[tuple[int, int, int]]:
        return []

    def health(self) -> bytes:
        return b""

    def links(self) -> list[Link]:
        return []

    def note_refusal(self, drone_format: int) -> None:
        pass

    def note_opening(self, one: Visit) -> None:
        pass

    def begin_visit(self, one: Visit) -> None:
        pass

    def open_for_s(self, one: Visit) -> float:
        return 0

    def take_unproven(self, is_new: bool, is_probe: bool, is_latest: bool, is_due: bool) -> bool:
        return True

    def refund_unproven(self, frames: int) -> None:
        pass

    def take_time_sync(self, sync: TimeSync) -> None:
        pass

    def take_roster_part(self, part: RosterPart) -> None:
        pass

    def take_ids(self, ids: int) -> None:
        pass

    def take_key_grant(self, grant: KeyGrant) -> KeyReport:
        return KeyReport(grant.epoch, self._roster_version)
