"""Held readings and late seals on real daemons, and with the real drone."""

import re
from random import Random

import pytest

from frostline.csv_files import rows_of
from frostline.device.fates import Fates
from frostline.formats.limits import HOUR_S
from tests.support.bench import PATIENCE_S, Bench, wait_until
from tests.support.commands import frostline
from tests.support.known import known_bug, promised
from tests.support.seasons_on_a_desk import started
from tests.support.sleeping_bench import SleepingBench
from tests.support.stored import pending_on

NINE = "--motes", 9, "--readings-per-hour", 9, "--window-hours", 168, "--quorum", 3, "--holders", 3
SURVIVORS, BURIED = range(5), range(5, 9)

pytestmark = pytest.mark.long


def seals_heard_by(bench: Bench, mote: int) -> set[str]:
    return set(re.findall(r"RoundEnded: round (\d+), outcome SEALED", bench.log(mote)))


@pytest.mark.parametrize("sleeps", [False, True], ids=["udp", "coprocessor"])
def test_a_reading_is_held_after_a_landslide_and_seals_after_the_roll_call(tmp_path, sleeps):
    with SleepingBench(tmp_path, *NINE) if sleeps else Bench(tmp_path, NINE, speed=300) as bench:
        flight = (
            bench.survey,
            "--radio",
            bench.radio,
            "--out",
            tmp_path / "drone",
            "--wait",
            10 if sleeps else 2,
        )
        (bench.deploy if sleeps else bench.start)(*SURVIVORS, *BURIED)
        sensor = bench.sensor(0)
        first = sensor.submit(b"before")
        assert sensor.wait(first, PATIENCE_S) == "sealed"
        bench.kill(*BURIED)
        held = sensor.submit(b"after")
        wait_until(lambda: sensor.status()["held"] == 1, "the reading is held")
        bench.kill(0)
        bench.start(0)
        assert (sensor.fate(held), sensor.status()["held"]) == ("pending", 1)
        earlier = seals_heard_by(bench, 0)
        frostline("fly", *flight, "--roll-call")
        assert sensor.wait(held, PATIENCE_S) == "sealed"
        # If the source led that round, it is for some seconds the only mote that knows of the seal.
        wait_until(lambda: seals_heard_by(bench, 0) - earlier, "the source has logged the seal")
        seals = seals_heard_by(bench, 0) - earlier
        wait_until(lambda: all(seals <= seals_heard_by(bench, mote) for mote in (2, 3, 4)), "all have heard")
        bench.kill(0, 1)
        frostline("fly", *flight)
    frostline("export", tmp_path / "drone" / "archive.sqlite", "--out", tmp_path / "out")
    rows = {row["reading"]: row["state"] for row in rows_of(tmp_path / "out" / "readings.csv")}
    assert rows == {first: "sealed", held: "sealed"}


@pytest.mark.parametrize("wiped", [(), pytest.param((3, 4), marks=known_bug("S30"))], ids=["sound", "wiped"])
def test_readings_that_their_source_has_erased_come_home_and_seal_after_a_roll_call(
    tmp_path, monkeypatch, wiped
):
    """Mote 0 takes all of the survey's readings for most of a window, which its flash cannot keep.

    If too many motes were wiped, its pages cannot seal, and the others have no room for its readings again.
    """
    desk, rng, readings = started(tmp_path, monkeypatch, *NINE, motes=range(9)), Random(1), []
    desk.until(1)
    desk.fly("--trust-clock")
    desk.kill(*BURIED)
    for _ in range(9 * 164):
        desk.wait(HOUR_S / 9)
        readings.append(desk.awake()[0].offer(rng.randbytes(64)))
    assert len(pending_on(desk.hosts[0].mote)) < len(readings)
    desk.kill(*wiped)
    desk.wipe(*wiped)
    desk.start(*wiped)
    desk.fly("--roll-call")
    desk.wait(2 * HOUR_S)
    source, fates = desk.hosts[0].mote.source, Fates(tmp_path / "fates")
    fates.add(desk.hosts[0].notices)
    told = {fates.states[one] for one in readings}
    assert told <= {"sealed", "fetched"}
    desk.kill(0, 1)
    desk.forget_archives()
    desk.fly("--trust-clock", out="other")
    assert desk.export("other")[0] == set(readings)
    with promised():
        assert (source.pending_count, source.held_count) == (0, 0) and told == {"sealed"}
