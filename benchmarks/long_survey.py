"""Build the archive of a long survey, and time the commands that use it (journal/archive-speed.md).

    python benchmarks/long_survey.py FOLDER [--days 365] [--thin 1] [--by-flights] [ROW ...]

3,000 motes take 800 signed profiles an hour, and each reports to two flights a day. With `--thin N` only
every Nth mote does so before the last three weeks, which makes ten years of flights quick to build. The
borehole that is timed is always among them. A survey that FOLDER already has is used again.

With `--by-flights` it writes the archive as flights do, and not as a merge does.
"""

import argparse
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from datetime import UTC, datetime
from functools import partial
from multiprocessing import Process
from pathlib import Path
from unittest.mock import patch
from urllib.request import urlopen

from frostline.atomic_write import sync
from frostline.cli.main import frostline
from frostline.drone import archive as archives
from frostline.drone.archive import Health, HealthRow, open_archive
from frostline.drone.archive.saves import TWINS, Saved, Saves, text_of
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.drone.state import SurveyState
from frostline.drone.state.visit_names import SORTIE_BYTES
from frostline.formats.batch import BatchName
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.probe import ProbeLayout
from frostline.formats.reading import describe_reading, sign_reading
from frostline.formats.survey_file import read_survey

MOTES, PER_HOUR, PER_BATCH, BOREHOLE = 3_000, 800, 50, 17
FLIGHT_S, PER_FLIGHT, WINDOW_S = 12 * 3_600, 12 * PER_HOUR, 48 * 3_600
FULL_FLIGHTS = 42
SAVES = 100  # that are measured
PROBE = ProbeLayout([0, 0.1, 0.2, 0.5, 1])
PROGRAM = [sys.executable, "-m", "frostline"]


class Season:
    """What the motes give. Readings are numbered over the whole survey, and the motes take them in turn."""

    def __init__(self, home: Path, days: int, thin: int) -> None:
        self.survey = read_survey(home / "survey.toml")
        self.flights, self._thin, self._rng = 2 * days, thin, random.Random(1)
        self._keys = [self.survey.key_of(mote) for mote in range(MOTES)]
        self._salts = [self._rng.getrandbits(26) << 9 for _ in range(MOTES)]

    def first_flight(self, mote: int) -> int:
        return max(self.flights - FULL_FLIGHTS, 0) if (mote - BOREHOLE) % self._thin else 0

    def reading(self, number: int) -> Recovered:
        turn, mote = divmod(number, MOTES)
        at_s = 20 + number * 3_600 / PER_HOUR
        measured = datetime.fromtimestamp(self.survey.start_unix_s + at_s, UTC)
        payload = PROBE.pack([round(self._rng.gauss(-2, 1), 2) for _ in PROBE.depths_m], measured)
        raw = sign_reading(self._keys[mote], mote, self._salts[mote] + 2 * turn, at_s, payload)
        return Recovered(*describe_reading(raw), "sealed", str(batch_of(number)))

    def fly(self, archive: archives.Archive, flight: int) -> None:
        cover, is_last = cover_of(flight), flight == self.flights - 1
        motes = {mote for mote in range(MOTES) if self.first_flight(mote) <= flight}
        numbers = range(flight * PER_FLIGHT, (flight + 1) * PER_FLIGHT)
        with archive.saving():
            places_m = [(mote % 60 * 50.0, mote // 60 * 50.0) for mote in range(MOTES if is_last else 1)]
            number = archive.begin_flight(self.survey, places_m, cover.at_s)
            archive.add_readings([self.reading(one) for one in numbers if one % MOTES in motes])
            for name in map(batch_of, numbers[::PER_BATCH]):
                archive.add_batch(name, [])
                archive.seal_batch(name)
            for mote in sorted(motes):
                links = [Link((mote + step) % MOTES, 90, 90) for step in range(1, 1 + 10 * is_last)]
                report = report_of(mote, flight)._replace(flight=number)
                archive.note_health(report, links)
                if is_last:
                    archive.note_mote(mote, "current", Health(report.heard_s, 0, 700, 90_000, 10, 0, 0))
            archive.end_flight(cover, [], 0, False)

    def rosters(self) -> SurveyState:
        rosters = SurveyState.at_deployment(MOTES)
        for flight in range(self.flights):
            rosters.clocks.in_the_air_s[int(cover_of(flight).at_s)] = int(report_of(MOTES, flight).heard_s)
        rosters.clocks.set_s = {
            mote: int(report_of(mote, self.flights - 1).heard_s) for mote in range(1, MOTES)
        }
        rosters.devices.lives = {mote: 1 + self._rng.getrandbits(31) for mote in rosters.clocks.set_s}
        rosters.facts.numbered_s, rosters.facts.window_s = 0, WINDOW_S
        return rosters

    def saves(self) -> Saves:
        """Each flight is one sortie, which has saved the state at every visit."""
        take_offs_s = (cover_of(flight).at_s for flight in range(self.flights))
        return {self._rng.randbytes(SORTIE_BYTES).hex(): Saved(at_s, MOTES) for at_s in take_offs_s}

    def fill(self, path: Path, flights: int) -> None:
        """So many, one mote at a time, as a merge writes them."""

        from frostline.drone.archive.building import Contents, fill, new_archive

        def rows_of(table: str, mote: int) -> Iterator[tuple]:
            first = self.first_flight(mote)
            if table == "health":
                reports = (report_of(mote, flight) for flight in range(first, flights))
                return ((*one[:3], *one.battery, *one.vitals) for one in reports)
            numbers = (one for one in range(mote, flights * PER_FLIGHT, MOTES) if one >= first * PER_FLIGHT)
            return ((*self.reading(number)[:6], number // PER_FLIGHT) for number in numbers)

        names = (batch_of(number).pack() for number in range(0, flights * PER_FLIGHT, PER_BATCH))
        tables = {
            "flights": [(one, *cover_of(one), 1, 0.0, cover_of(one).at_s, 0, 0) for one in range(flights)],
            "frontiers": [
                (one, *batch_of(one * PER_FLIGHT + 50 * n)[:2]) for one in range(flights) for n in range(4)
            ],
            "batches": [(name, 1, 0, name[0]) for name in names],
            "rosters": [(text_of(self.rosters(), self.saves()),)],
        }
        with new_archive(path) as archive:
            fill(archive, Contents(tables, list(range(MOTES)), rows_of))


def batch_of(number: int) -> BatchName:
    batch = number // PER_BATCH
    return BatchName(batch * PER_BATCH * 180 // PER_HOUR, batch * 2_654_435_761 % 2**32, 0, 1)


def cover_of(flight: int) -> Cover:
    at_s = (flight + 1) * FLIGHT_S + 30.0
    return Cover(at_s, max(at_s - WINDOW_S, 0.0))


def report_of(mote: int, flight: int) -> HealthRow:
    at_s = cover_of(flight).at_s + mote
    vitals = Vitals(8 * flight, int(at_s), 0, 12 * flight, 1, 3, 0, 0, 0, 0, 0, 2)
    return HealthRow(mote, flight, at_s, Battery(3_600 - flight // 9, 99 - flight // 99), vitals)


def build(home: Path, days: int, thin: int, by_flights: bool) -> None:
    shutil.rmtree(home, ignore_errors=True)
    depths = ",".join(map(str, PROBE.depths_m))
    options = f"--motes {MOTES} --readings-per-hour {PER_HOUR} --window-hours 48 --depths {depths}".split()
    with patch("time.time", return_value=time.time() - days * 86_400 - 3_600):
        frostline(["survey", "new", str(home), *options], standalone_mode=False)
    provision = "provision", home / "survey.toml", "--motes", 0, "--out", home / "motes"
    frostline(list(map(str, provision)), standalone_mode=False)
    season, path = Season(home, days, thin), home / "drone" / "archive.sqlite"
    path.parent.mkdir()
    filled = 0 if by_flights else season.flights - 2
    if filled:
        season.fill(path, filled)
    with open_archive(path, create=True, scratch=True) as archive:
        archive._run("PRAGMA cache_size = -1000000")
        for flight in range(filled, season.flights):
            season.fly(archive, flight)
        with archive.saving():
            for table in TWINS:
                archive.tables.replace(table, [(text_of(season.rosters(), season.saves()),)])
        readings = sum(archive.reading_counts().values())
    (home / "readings").write_text(str(readings))


def show(row: str, began_s: float, process: subprocess.Popen | None = None) -> None:
    more = ""
    if process:
        _, status, used = os.wait4(process.pid, 0)
        if (code := os.waitstatus_to_exitcode(status)) > row.startswith("fly"):  # which hears no quorum
            sys.exit(f"{row} failed with exit code {code}")
        more = f"  processor {used.ru_utime + used.ru_stime:7.2f} s  {used.ru_maxrss / 1024:6.0f} MB"
    print(f"{row:22} {time.time() - began_s:8.2f} s{more}", flush=True)


def run(row: str, *command: object) -> None:
    show(row, time.time(), subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL))


def load(row: str, home: Path, motes: list[int] | None, table: str) -> None:
    script = f"from frostline.analysis import load; assert len(load({str(home)!r}, motes={motes}).{table})"
    run(row, sys.executable, "-W", "ignore", "-c", script)


def export(home: Path) -> None:
    shutil.rmtree(out := home / "exports", ignore_errors=True)
    run("export", *PROGRAM, "export", home, "--out", out)
    run("export again", *PROGRAM, "export", home, "--out", out)
    with (out / "readings.csv").open("rb") as file:
        assert sum(1 for _ in file) == 1 + int((home / "readings").read_text())
    shutil.rmtree(copy := home.with_name(f"{home.name}-flown"), ignore_errors=True)
    apart(fly_once_more, shutil.copytree(home, copy, ignore=shutil.ignore_patterns(out.name)))
    run("export after a flight", *PROGRAM, "export", copy, "--out", out)
    for folder in out, copy:
        shutil.rmtree(folder)


def fly_once_more(home: Path, missed: int = 0) -> None:
    """`missed` flights of another team come before it."""
    with open_archive(home / "drone/archive.sqlite", create=True, scratch=True) as archive:
        Season(home, 0, 1).fly(archive, len(archive.flights()) + missed)


def export_in_doubt(home: Path) -> None:
    """Every mote's clock is found five hours out, and may have been so ever since the first flight."""
    shutil.rmtree(copy := home.with_name(f"{home.name}-in-doubt"), ignore_errors=True)
    apart(put_in_doubt, shutil.copytree(home, copy, ignore=shutil.ignore_patterns("exports")))
    run("export, all in doubt", *PROGRAM, "export", copy, "--out", copy / "exports")
    shutil.rmtree(copy)


def put_in_doubt(home: Path) -> None:
    with open_archive(home / "drone/archive.sqlite", create=True, scratch=True) as archive:
        state, last = archive.rosters(), len(archive.flights()) - 1
        for mote in range(MOTES):
            set_s, found_s = (int(report_of(mote, flight).heard_s) for flight in (0, last))
            state.clocks.jumps[mote] = [(set_s, found_s, 5 * 3_600)]
        archive.keep_rosters(state)


def merge(home: Path) -> None:
    """Two teams' copies of the archive, of which each has one more flight."""
    teams = [home.with_name(f"{home.name}-team-{team}") for team in range(2)]
    for missed, team in enumerate(teams):
        shutil.rmtree(team, ignore_errors=True)
        apart(fly_once_more, shutil.copytree(home, team), missed)
    run("archive merge", *PROGRAM, "archive", "merge", teams[0], teams[1] / "drone")
    with open_archive(teams[0] / "drone/archive.sqlite") as archive:
        assert sum(archive.reading_counts().values()) == int((home / "readings").read_text()) + 2 * PER_FLIGHT
    for team in teams:
        shutil.rmtree(team)


def apart(work: Callable[..., None], *arguments: object) -> None:
    """Since a child's peak of memory begins at its parent's."""
    process = Process(target=work, args=arguments)
    process.start()
    process.join()
    if process.exitcode:
        sys.exit(f"{work.__name__} failed")


def watch(home: Path) -> None:
    began_s, port = time.time(), free_port()
    with subprocess.Popen(
        [*PROGRAM, "watch", home, "--port", str(port), "--no-token"], stdout=subprocess.PIPE
    ) as server:
        try:
            server.stdout.readline()
            for row, query in ("watch, first page", ""), ("a mote's page", f"?mote={BOREHOLE}"):
                assert json.load(urlopen(f"http://127.0.0.1:{port}/state{query}"))["figures"]["temperatures"]
                show(row, began_s)
                began_s = time.time()
        finally:
            server.terminate()


def fly(home: Path) -> None:
    """Over one daemon, with a copy of the survey."""
    with ExitStack() as stack:
        shutil.rmtree(copy := home.with_name(f"{home.name}-flown"), ignore_errors=True)
        survey, radio = shutil.copytree(home, copy) / "survey.toml", f"--radio=udp:{free_port()}"
        stack.callback(shutil.rmtree, copy)
        sync(copy / "drone/archive.sqlite")  # or the flight would pay for the copy
        mote = subprocess.Popen([*PROGRAM, "mote", copy / "motes/0", radio], stderr=subprocess.DEVNULL)
        stack.callback(stack.enter_context(mote).terminate)
        time.sleep(3)
        began_s, command = (
            time.time(),
            [*PROGRAM, "fly", survey, radio, "--wait=1", "--trust-clock", "--json"],
        )
        with (said := copy / "said.json").open("w") as file:
            show("fly, all of it", began_s, subprocess.Popen(command, stdout=file))
        heard_s = read_survey(survey).start_unix_s + json.loads(said.read_text())["at"] * 3_600
        print(f"{'fly, until it listens':22} {heard_s - began_s:8.2f} s", flush=True)


def saving(home: Path) -> None:
    """What a flight's saves of the survey state write: the one of each visit, and the one of its landing."""

    def written() -> int:
        return int(Path("/proc/self/io").read_text().split("wchar:")[1].split()[0])

    shutil.rmtree(copy := home.with_name(f"{home.name}-flown"), ignore_errors=True)
    with open_archive(shutil.copytree(home, copy) / "drone/archive.sqlite", create=True) as archive:
        state = archive.rosters()
        archive.keep_rosters(state)
        before, began_s = written(), time.process_time()
        for mote in range(SAVES):
            state.clocks.note_set(mote, max(state.clocks.in_the_air_s) + FLIGHT_S + mote, 0)
            archive.keep_rosters(state, may_stay_in_log=True)
        each_ms, landing = 1_000 * (time.process_time() - began_s) / SAVES, written()
        print(f"{'bytes saved a visit':22} {(landing - before) // SAVES:8,}    processor {each_ms:.0f} ms")
    print(f"{'bytes saved at landing':22} {written() - landing:8,}", flush=True)
    shutil.rmtree(copy)


def size(home: Path) -> None:
    total, readings = (home / "drone/archive.sqlite").stat().st_size, int((home / "readings").read_text())
    print(f"{'bytes a reading':22} {total / readings:8.1f}    of {readings:,}", flush=True)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


ROWS = {
    "fly": fly,
    "saving": saving,
    "health": lambda home: run("health", *PROGRAM, "health", home),
    "load-one": partial(load, "load, one borehole", motes=[BOREHOLE], table=f"borehole({BOREHOLE})"),
    "watch": watch,
    "load": partial(load, "load, everything", motes=None, table=f"borehole({BOREHOLE})"),
    "load-table": partial(load, "load, all as a table", motes=None, table="readings"),
    "export": export,
    "in-doubt": export_in_doubt,
    "merge": merge,
    "check": lambda home: run("archive check", *PROGRAM, "archive", "check", home),
    "size": size,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)}; all by default")
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--thin", type=int, default=1)
    parser.add_argument("--by-flights", action="store_true")
    options = parser.parse_intermixed_args()
    if unknown := set(options.rows) - ROWS.keys():
        parser.error(f"there is no row {min(unknown)}")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # or its idle threads count as processor time
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # an installed program has its bytecode
    subprocess.run([*PROGRAM, "--help"], stdout=subprocess.DEVNULL, check=True)
    home = options.folder / f"days-{options.days}-thin-{options.thin}"
    if not (home / "readings").exists():
        began_s = time.time()
        apart(build, home, options.days, options.thin, options.by_flights)
        show("build", began_s)
    for row in options.rows or ROWS:
        ROWS[row](home)


if __name__ == "__main__":
    main()
