"""A survey's folder with stand-ins for its daemons. The commands, the site file and the archive are real."""

import warnings
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

from frostline.analysis import SurveyWarning, load
from frostline.csv_files import rows_of
from frostline.device.row_list import add_row, rows_from
from frostline.device.sensor import Sensor, Untold
from frostline.drone.archive import Health, HealthRow, open_archive
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.drone.state import SurveyState
from frostline.formats import numbers
from frostline.formats.health import Battery, Vitals
from frostline.formats.reading import describe_reading, sign_reading
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.survey_file import pack_survey
from frostline.sites.stations import UNNAMED, Origin, Station
from tests.support.commands import frostline

START = datetime(2025, 8, 1, tzinfo=UTC)
ONE = """
[[borehole]]
name = "Ridge"
longitude = -145.58
latitude = 65.41
elevation_m = 706
every = "1h"

[[borehole.deployment]]
mote = 0
depths_m = [0, 0.5, 2]
"""
JOINED = ONE + "unnamed_rows = true\n"
ABOUT = """
name = "A test site"
institution = "An institute"
contact = "The data manager"
email = "data@example.org"
url = "https://example.org"
licence = "CC-BY-4.0"
acknowledgement = "Made-up values"
contributors = "The field team"
program = "GTN-P"
references = "https://example.org/methods"
"""


def at(hour: float) -> datetime:
    return START + timedelta(hours=hour)


def iso(hour: float) -> str:
    return f"{at(hour):%FT%TZ}"


def table(header: str, rows: dict[float, object]) -> str:
    """Its rows are by hour."""
    return f"time,{header}\n" + "".join(f"{iso(hour)},{cells}\n" for hour, cells in rows.items())


def list_rows_in(folder: Path, patch) -> None:
    """Stands in for the daemons' lists of submitted rows, with their own code."""

    def ask(client, request, _):
        path = folder / f"rows-{client.socket.name}.txt"
        reply = add_row(path, request["row"]) if "row" in request else rows_from(path, request["from"])
        if "error" in reply:
            raise Untold(reply["error"])
        return reply

    patch.setattr(Sensor, "_ask", ask)


class Killed(BaseException):
    """Nothing of the command runs after it."""


class Camp:
    def __init__(self, folder: Path, patch, depths_m=()) -> None:
        self.folder, self.site, self.out = folder, folder / "site.toml", folder / "out"
        self.survey = Survey(
            "basin",
            6,
            10,
            "guided",
            bytes(32),
            holders=2,
            chosen_quorum=3,
            start_unix_s=int(START.timestamp()),
            depths_m=depths_m,
        )
        (folder / "survey.toml").write_bytes(pack_survey(self.survey))
        self.hour, self._patch, self._is_0_5_0 = 0.0, patch, False
        self.taken: list[Recovered] = []
        self.killed_after: int | None = None  # so many readings. The last is taken, but gets no reply
        self.has_refused = False
        self.links = []  # that each mote reports
        self._counts: Counter[int] = Counter()
        patch.setattr(
            Sensor, "status", lambda client, *_: {"mote": int(client.socket.name), "depths_m": depths_m}
        )
        patch.setattr(
            Sensor, "submit", lambda client, payload, *_, **__: self.take(int(client.socket.name), payload)
        )
        patch.setattr(Sensor, "wait", lambda *_: "sealed")
        list_rows_in(folder, patch)

    def pack_as_0_5_0(self) -> None:
        """From now on, records name no logger and no revision, and flights leave no mark of their release."""
        self._is_0_5_0 = True

        def layout(station, deployment):
            origin = Origin(deployment.channels, None, UNNAMED)
            return next(layout for layout, one in station.origins.items() if one == origin)

        self._patch.setattr(Station, "layout", layout)

    def restart(self, mote: int, step: int = 1 << 20) -> None:
        """Its next readings have numbers that do not follow the last."""
        self._counts[mote] += step

    def take(self, mote: int, payload: bytes) -> str:
        salt = numbers.salt_of(numbers.BASE_STEP + self._counts[mote], self.has_refused)
        raw = sign_reading(self.survey.key_of(mote), mote, salt, self.hour * HOUR_S, payload.ljust(64, b"\0"))
        self.taken.append(Recovered(*describe_reading(raw), "sealed", ""))
        self._counts[mote] += 1
        self.has_refused = False
        if len(self.taken) == self.killed_after:
            raise Killed
        return self.taken[-1].reading

    def submit(self, mote: int, text: str, *options: object, hour: float = 24, site: bool = True):
        self.hour = hour
        (file := self.folder / "logger.csv").write_text(text)
        options += ("--site", self.site) * site
        return frostline("sensor", "submit", self.folder / str(mote), "--csv", file, *options)

    def fly(self, hour: float = 25, lost=(), dead=(), silent=()) -> None:
        """`lost` are places among the readings that were taken."""
        at_s, path = hour * HOUR_S, self.folder / "drone/archive.sqlite"
        path.parent.mkdir(exist_ok=True)
        vitals = Vitals(*[0] * len(Vitals._fields))._replace(up_s=int(at_s) + 60)
        rosters = SurveyState.at_deployment(self.survey.motes)
        rosters.facts.numbered_s = 0
        with open_archive(path, create=True, scratch=True) as archive, archive.saving():
            flight = archive.begin_flight(self.survey, [], at_s)
            if self._is_0_5_0:
                archive.tables.run("DELETE FROM flown_by")
            for mote in range(self.survey.motes):
                if mote in silent:
                    archive.note_mote(mote, "silent", None)
                elif mote not in dead:
                    archive.note_mote(mote, "current", Health(at_s + 60, 0, 0, 4_096, 1, 0, 0))
                    archive.note_health(HealthRow(mote, flight, at_s + 60, Battery(), vitals), self.links)
            archive.add_readings([one for place, one in enumerate(self.taken) if place not in lost])
            archive.end_flight(Cover(at_s, 0), [], 0, True)
        with open_archive(path, create=True, scratch=True) as archive:
            archive.keep_rosters(rosters)

    def export(self, *options: object) -> str:
        return frostline("export", self.folder, "--out", self.out, *options).stdout

    def rows(self, name: str) -> list[list[str]]:
        return [list(row.values()) for row in rows_of(self.out / "site" / name)]

    def load(self, **options):
        warnings.simplefilter("ignore", SurveyWarning)
        return load(self.folder, **options)

    def series(self, name: str = "Ridge") -> dict[float, list[float | None]]:
        """By hour."""
        frame = self.load().site.series(name)
        return {
            (time - START) / timedelta(hours=1): [None if one != one else one for one in row]
            for time, *row in frame.itertuples()
        }

    def gaps(self) -> list[tuple[float, float, int, str]]:
        """From which hour, until which, how many records, and why."""
        rows = self.load().site.gaps.iloc[:, 1:5].itertuples(index=False)
        return [(*((time - START) / timedelta(hours=1) for time in row[:2]), *row[2:]) for row in rows]
