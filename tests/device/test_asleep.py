"""Real daemons on emulated radio co-processors, by the commands that a person would use."""

import os
import pty
import random
import re
import select
import signal
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.device.coprocessor.messages import Burst
from frostline.device.coprocessor.session import Session
from frostline.formats.csl import CHANNELS_USED, SWEEPS
from tests.support.bench import PATIENCE_S, wait_until
from tests.support.commands import told_in_json
from tests.support.device.asleep import exported, seal
from tests.support.device.guide import script_of
from tests.support.shell import run_script
from tests.support.sleeping_bench import SleepingBench

PAGE = Path(__file__).parents[2] / "docs" / "porting.md"

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("met_at_once")]


def in_the_first_round(bench: SleepingBench, count: int) -> list[int]:
    """So many motes that heard its decision. No mote expects that round, and one that misses it is behind."""

    def heard() -> list[int]:
        ends = [
            re.findall(r"hour (\S+): RoundEnded: round (\d+), outcome SEALED", bench.log(m)) for m in range(6)
        ]
        _, first = min(((float(hour), name) for some in ends for hour, name in some), default=(0, ""))
        return [mote for mote, some in enumerate(ends) if first in [name for _, name in some]]

    wait_until(lambda: len(heard()) >= count, "the first round has ended")
    return heard()[:count]


@pytest.mark.long
def test_six_daemons_go_from_a_new_survey_to_its_export_and_sleep_over_99_percent(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.deploy(*range(6))
        sealed = seal(bench, range(6), "frost")

        outlived = bench.sensor(3).submit(b"before the kill")
        bench.kill(3)
        bench.wait_hours(0.5)
        bench.start(3)
        assert bench.sensor(3).wait(outlived, PATIENCE_S) == "sealed"
        sealed[outlived] = b"before the kill"

        bench.daemons[4].send_signal(signal.SIGSTOP)
        sealed |= seal(bench, [0], "while 4 is stopped")
        bench.daemons[4].send_signal(signal.SIGCONT)
        sealed |= seal(bench, range(6), "thaw")

        wait_until(lambda: bench.hour(0) > 8, "a working day has passed")
        flight = bench.fly(tmp_path / "drone")
        meter = bench.read_meter()

    assert flight["complete"] and exported(tmp_path) == sealed
    assert {row["verdict"] for row in rows_of(tmp_path / "exports/hours.csv")} == {"complete"}
    assert [radio["mote"] for radio in meter] == list(range(6))
    assert all(radio["frames"] and radio["rx_s"] and radio["visits_s"] for radio in meter)
    for radio in meter:
        others = radio["frames_by_channel"][1:CHANNELS_USED]  # than the drone's
        assert 2 * others.count(0) < len(others)
    print("emulated:", *(f"{radio['asleep']:.2%}" for radio in meter))
    assert min(radio["asleep"] for radio in meter) > 0.99


def test_daemons_measure_their_links_on_every_channel(tmp_path: Path) -> None:
    """They begin within an hour of their boot. This bench's channels are alike, so once a few motes have
    shown that, the rest need not. In two hours, calls alone put at most four frames on the quietest channel.
    """
    with SleepingBench(tmp_path) as bench:
        bench.deploy(*range(6))
        bench.wait_hours(2)
        meter = bench.read_meter()
    probes = [radio["frames_by_channel"][1:CHANNELS_USED] for radio in meter]
    assert any(min(its) >= SWEEPS // 2 and sum(its) > SWEEPS * len(its) for its in probes)


def test_readings_wait_for_coprocessors_that_are_down(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.start(*range(5))
        seal(bench, [0], "frost")
        bench.kill_radios()
        bench.start(5)
        bench.wait_for_log(0, "the radio is down")
        assert "start `frostline radios`" in bench.sensor(5).status()["troubles"][0]
        readings = {mote: bench.sensor(mote).submit(b"no radio") for mote in (0, 5)}
        hour = bench.hour(0)
        bench.start_radios()
        assert [bench.sensor(mote).wait(readings[mote], PATIENCE_S) for mote in readings] == ["sealed"] * 2
        assert bench.hour(0) > hour and not bench.sensor(0).status()["troubles"]
        assert "the radio is up again" in bench.log(0)


@pytest.mark.tour
def test_sorties_make_one_quorum_and_one_roll_call_over_coprocessors(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.deploy(*range(6))
        sealed = seal(bench, [0], "frost")
        near = in_the_first_round(bench, 3)
        far = [mote for mote in range(6) if mote not in near]
        bench.kill(*far)
        assert bench.fly(tmp_path / "drone", "--sortie", "1/2", "--roll-call")["met"] == 3
        bench.kill(*near)
        bench.start(*far[:2])
        last = bench.fly(tmp_path / "drone", "--sortie", "2/2")
    assert last["complete"] and exported(tmp_path) == sealed
    assert (last["flight"], last["roster"]) == (0, {"version": 1, "motes": 5, "called": True})


def test_a_flight_goes_on_when_its_coprocessor_is_back(tmp_path: Path) -> None:
    with SleepingBench(tmp_path) as bench:
        bench.deploy(*range(6))
        sealed = seal(bench, [0], "frost")
        reply, bursts = Session.reply, []

        def reset_once(session: Session, alarm: int, order: None, burst: Burst | None) -> None:
            bursts.extend([burst] if burst else [])
            if burst and len(bursts) == 25:
                session._number ^= 1  # which the co-processor does not know
            reply(session, alarm, order, burst)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Session, "reply", reset_once)
            options = "--radio", bench.radio, "--out", tmp_path / "drone", "--roll-call"
            facts = told_in_json("fly", bench.survey, *options)
    assert "reset" in facts["radio_trouble"] and facts["roster"]["motes"] == 6
    assert facts["roll_call"]["stands"] and exported(tmp_path) == sealed


@contextmanager
def noisy_serial_line(path: Path, damaged: list[int]) -> Iterator[str]:
    """A terminal that leads to that socket. One piece in 200 has a bit flipped; `damaged` has their ways."""
    far, near = pty.openpty()
    rng, is_over = random.Random(1), threading.Event()

    def relay(link: int) -> None:
        with suppress(OSError):
            while not is_over.is_set():
                for source in select.select([far, link], (), (), 0.1)[0]:
                    piece = bytearray(os.read(source, 4_096))
                    if piece and rng.randrange(200) == 0:
                        piece[rng.randrange(len(piece))] ^= 1 << rng.randrange(8)
                        damaged.append(source == far)
                    os.write(link if source == far else far, piece)

    with socket.socket(socket.AF_UNIX) as link:
        link.connect(str(path))
        thread = threading.Thread(target=relay, args=[link.fileno()])
        thread.start()
        try:
            yield f"serial:{os.ttyname(near)}"
        finally:
            is_over.set()
            os.close(near)
            thread.join()
            os.close(far)


def test_a_mote_on_a_serial_line_that_flips_bits_seals_and_is_visited(tmp_path: Path) -> None:
    damaged: list[int] = []
    with SleepingBench(tmp_path) as bench, noisy_serial_line(bench.socket, damaged) as serial:
        bench.start(*range(5))
        by_socket, bench.radio = bench.radio, serial
        bench.start(5)
        bench.radio = by_socket
        sealed = seal(bench, [5], "frost")
        wait_until(lambda: len(set(damaged)) == 2, "both ways have been damaged")
        bench.fly(tmp_path / "drone")
        assert not bench.sensor(5).status()["troubles"]
        bench.kill(5)
    assert exported(tmp_path) == sealed
    assert "5" in {row["mote"] for row in rows_of(tmp_path / "exports/health.csv")}


def test_the_try_works_as_it_is_written(tmp_path: Path) -> None:
    said = run_script(script_of(PAGE.read_text()), tmp_path, PATIENCE_S)
    assert list(exported(tmp_path / "bench").values()) == [b"frost at 0.4 m"]
    assert "2" in re.findall(r"^ +(\d) .* \d\d\.\d\d%$", said, re.MULTILINE)
