"""`frostline watch` in this process or as a whole process, and made-up archives for it."""

import html
import re
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from prometheus_client.parser import text_string_to_metric_families

from frostline.assessment.motes import Thresholds
from frostline.assessment.watcher import Watcher, sources_at
from frostline.drone.archive import Health, HealthRow, open_archive
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.survey_file import pack_survey
from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent
from frostline.watch.server import application
from tests.support.commands import PROGRAM

PROBE = ProbeLayout([0, 0.5, 2])
SURVEY = Survey("basin", 6, 10, "guided", bytes(32), holders=2)
DEPTHS = "--depths", "0,0.5,2"
Series = tuple[str, frozenset[tuple[str, str]]]


def samples_in(text: str) -> dict[Series, float]:
    """As Prometheus keeps them: an empty label is no label."""
    return {
        (one.name, frozenset(pair for pair in one.labels.items() if pair[1])): one.value
        for family in text_string_to_metric_families(text)
        for one in family.samples
    }


class Watched:
    """The web application, with no socket and no browser."""

    def __init__(self, source: Path, probe: ProbeLayout | None = None, low_mv: int | None = None) -> None:
        self.watcher = Watcher(sources_at(source, None), SurveyMetadata(probe=probe), Thresholds(180, low_mv))
        self.client = application(self.watcher, None).test_client()

    def state(self, **chosen: object) -> Any:
        response = self.client.get("/state", query_string=chosen)
        assert response.status_code == 200, response.text
        return response.json

    def words(self, panel: str, **chosen: object) -> str:
        return html.unescape(" ".join(re.sub("<.*?>", " ", self.state(**chosen)["panels"][panel]).split()))

    def traces(self, figure: str, **chosen: object) -> dict[str, Any]:
        return {
            trace.get("name", trace.get("type")): trace
            for trace in self.state(**chosen)["figures"][figure]["data"]
        }

    def metric(self, name: str, by: str = "") -> Any:
        """Its one value, or its values by one label. None, or no values, if it is left out."""
        samples = samples_in(self.client.get("/metrics").text).items()
        values = {
            dict(labels).get(by): value for (one, labels), value in samples if one == f"frostline_{name}"
        }
        return values if by else values.get(None)


@contextmanager
def serving(*arguments: object) -> Iterator[tuple[str, subprocess.Popen[str]]]:
    """The real command, and its page's address."""
    command = [PROGRAM, "watch", "--port", "0", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield re.findall(r"http://\S+", process.stdout.readline())[0], process
        finally:
            process.kill()


def real_survey(folder: Path, hours_ago: int, holders: int = SURVEY.holders) -> Survey:
    start_unix_s = round(time.time()) - hours_ago * HOUR_S
    survey = replace(
        SURVEY, chosen_quorum=3, holders=holders, start_unix_s=start_unix_s, depths_m=PROBE.depths_m
    )
    (folder / "survey.toml").write_bytes(pack_survey(survey))
    return survey


def report(mote: int, battery: Battery, pending: int = 0, link_percent: int = 90, **vitals: int) -> Any:
    """What one mote tells a made-up flight."""
    return (
        battery,
        pending,
        Vitals(*[0] * len(Vitals._fields))._replace(**{"up_s": HOUR_S} | vitals),
        Link(mote + 1, 90, link_percent),
    )


def record_flight(
    path: Path,
    survey: Survey,
    hour: float,
    reports: Mapping[int, Any],
    *,
    since: float = 0,
    readings: Iterable[tuple[float, int, bytes]] = (),
    places_m: Iterable[Point] = (),
    geography: Geography = UNKNOWN,
) -> None:
    """It covers the hours from `since` on. A mote with no report was silent."""
    at_s = hour * HOUR_S
    path.parent.mkdir(exist_ok=True)
    with open_archive(path, create=True, scratch=True) as archive, archive.saving():
        flight = archive.begin_flight(survey, list(places_m), at_s)
        archive.keep_geography(geography)
        for mote in range(survey.motes):
            archive.note_mote(mote, "silent", None)
        for mote, (battery, pending, vitals, link) in reports.items():
            archive.note_mote(mote, "current", Health(at_s, pending, 0, 4_096, 1, 0, 0))
            archive.note_health(HealthRow(mote, flight, at_s, battery, vitals), [link])
        archive.add_readings(
            Recovered(f"{mote}-{at}", mote, at * HOUR_S, payload, "sealed", "")
            for at, mote, payload in readings
        )
        archive.end_flight(Cover(at_s, since * HOUR_S), [], max(int(at_s) - survey.window_s, 0), True)


def short_of_room(pending_max: int) -> type[Mote]:
    """Motes that tell of expiry as if so few pending readings filled their flash, which holds thousands."""

    class ShortOfRoom(Mote):
        def __init__(self, *arguments) -> None:
            self.taken_s, self.expired = {}, set()
            super().__init__(*arguments)

        def submit_reading(self, payload: bytes, clock_s: float) -> str:
            pending = [one for one in self.taken_s if one not in self.expired and self.source.is_pending(one)]
            if len(pending) >= pending_max and clock_s - self.taken_s[pending[0]] > self.config.window_s:
                self.expired.add(pending[0])
                self.notices.append(ReadingEvent(pending[0], "expired"))
            self.taken_s[reading := super().submit_reading(payload, clock_s)] = clock_s
            return reading

        def _end_call(self) -> None:
            super()._end_call()
            self.notices[:] = [
                one for one in self.notices if one[1] == "expired" or one[0] not in self.expired
            ]

    return ShortOfRoom
