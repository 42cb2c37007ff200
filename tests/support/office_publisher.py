"""The office's real publisher in this process, beside an archive whose flights find a wrong clock."""

import threading
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

from frostline.drone.archive import open_archive
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.survey import HOUR_S
from frostline.office.core import Memory, Outcome
from frostline.office.publisher import Publisher
from frostline.office.store import Destination, Store
from frostline.office.values import Reader
from tests.support.drone.archives import PROBE, SURVEY, add_flight, season
from tests.support.uploads import signed


class Collected(list):
    """A destination in this process, which keeps the values that the real publisher sends it."""

    takes_notices, keeps_points, at_once = False, False, 100

    def send(self, messages) -> None:
        self.extend(messages)

    def catch_up(self, archive: Path) -> "Collected":
        start = datetime.fromtimestamp(SURVEY.start_unix_s, UTC)
        reader = Reader(SURVEY.name, SurveyMetadata(start, None, PROBE), None)
        with closing(Store(archive, SURVEY)) as store:
            [done] = store.use_destinations([Destination("key", "collected", 0, None)])
            publisher = Publisher(self, store, done, lambda: reader, reader, lambda: None, threading.Lock())
            while publisher.step():
                pass
        return self


def arrive_by_a_wrong_clock(archive: Path) -> None:
    """Give the office an undated profile from motes 1 and 2, after a first flight."""
    season(archive, 1)
    profiles = [signed(SURVEY, mote, 15 * HOUR_S, PROBE.pack([1, 2, 3]), 9 << 20) for mote in (1, 2)]
    with closing(Store(archive, SURVEY)) as store:
        store.save(Outcome(profiles, [], []), Memory(at_s=20 * HOUR_S))


def find_the_clock_wrong(archive: Path) -> None:
    """Add a flight that finds the clock of mote 2 two hours slow."""
    add_flight(archive, 24)
    with open_archive(archive, create=True) as opened:
        state = opened.rosters()
        state.clocks.jumps[2] = [(12 * HOUR_S, 24 * HOUR_S, -2 * HOUR_S)]
        opened.keep_rosters(state)
