"""The round on real daemons, by the commands that a person would use."""

import pytest

from frostline.csv_files import rows_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.bench import PATIENCE_S, SIX, Bench
from tests.support.commands import frostline
from tests.support.sleeping_bench import SleepingBench


def sealed_by(bench, *motes):
    readings = {bench.sensor(mote).submit(b"frost"): mote for mote in motes}
    assert all(bench.sensor(mote).wait(one, PATIENCE_S) == "sealed" for one, mote in readings.items())
    return set(readings)


@pytest.mark.long
@pytest.mark.parametrize("sleeps", [False, True], ids=["udp", "coprocessor"])
def test_readings_seal_across_a_restart_and_come_home_without_their_sources(tmp_path, sleeps):
    protocol = "--protocol", DEFAULT_PROTOCOL
    with (
        SleepingBench(tmp_path, *protocol)
        if sleeps
        else Bench(tmp_path, [*SIX, *protocol], speed=300) as bench
    ):
        (bench.deploy if sleeps else bench.start)(*range(6))
        readings = sealed_by(bench, 0, 1)
        bench.kill(2)
        bench.start(2)
        readings |= sealed_by(bench, 1, 2)
        bench.kill(0, 1, 2)
        frostline(
            "fly",
            bench.survey,
            "--radio",
            bench.radio,
            "--out",
            tmp_path / "drone",
            "--wait",
            10 if sleeps else 2,
        )
    frostline("export", tmp_path / "drone" / "archive.sqlite", "--out", tmp_path / "out")
    assert {row["reading"] for row in rows_of(tmp_path / "out" / "readings.csv")} == readings
