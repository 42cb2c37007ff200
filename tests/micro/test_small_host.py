"""Motes that run under MicroPython, beside ordinary daemons, on the emulated co-processors."""

import signal
import subprocess
import sys
from random import Random

import pytest

from frostline.device.coprocessor import line
from frostline.device.coprocessor.messages import Burst, Reply
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import tick_of
from micro import sources
from micro.host import wire
from micro.interpreter import under_micropython
from tests.support.bench import wait_until
from tests.support.device.asleep import exported, seal
from tests.support.sleeping_bench import SleepingBench

pytestmark = pytest.mark.long

DAEMONS, BOARDS = range(3), range(3, 9)
CUT_UP = """
from micro.host import wire
message, parser, held = [[bytes(range(at, at + 116)) for at in range(64)]], wire.Parser(), [None] * 400
try:
    for at in range(400):
        held[at] = bytearray(1_000)
except MemoryError:
    for at in range(0, 400, 2):
        held[at] = None
print([one for piece in wire.frame_of(message) for one in parser.feed(piece)] == [message])
"""


class Board:
    """The bench kills it, as it does a daemon."""

    def __init__(self, bench, mote):
        self._output = bench.folder(mote) / "output"
        command = [sys.executable, "-m", "micro", "run", bench.folder(mote), bench.socket]
        with self._output.open("a") as file:
            self.process = bench.daemons[mote] = subprocess.Popen(
                command, cwd=sources.HERE.parent, stdin=subprocess.PIPE, stdout=file, stderr=file, bufsize=0
            )

    def said(self, word):
        text = self._output.read_text()
        assert self.process.poll() is None, text
        return [one.split()[1] for one in text.split("\n")[:-1] if one.startswith(word)]

    def submit(self, payload):
        before = len(self.said("accepted"))
        with self.process.stdin as sensor:
            sensor.write(b"no hex\n" + payload.hex().encode() + b"\n")
        wait_until(lambda: self.said("accepted")[before:], "a board accepts a reading")
        assert self.said("refused")
        return self.said("accepted")[-1]


@pytest.mark.usefixtures("micropython", "met_at_once")
def test_six_boards_seal_readings_beside_daemons_and_a_flight_brings_them_home(tmp_path):
    """A seal takes seven holders, so none is made without the boards."""
    options = "--motes", 9, "--readings-per-hour", 9, "--quorum", 4, "--holders", 7
    with SleepingBench(tmp_path, *options) as bench:
        bench.radios.send_signal(signal.SIGSTOP)
        boards = {mote: Board(bench, mote) for mote in BOARDS}
        wait_until(
            lambda: all((bench.folder(one) / "rom/settings.json").exists() for one in BOARDS), "they run"
        )
        bench.deploy(*DAEMONS)
        first = seal(bench, DAEMONS, "daemon")  # by the later seals, the boards have heard of these
        sent = {boards[mote].submit(b"board %d" % mote): b"board %d" % mote for mote in BOARDS}
        bench.kill(8)
        boards[8] = Board(bench, 8)
        sent[boards[8].submit(b"after the kill")] = b"after the kill"
        wait_until(
            lambda: {one for board in boards.values() for one in board.said("sealed")} == {*sent}, "seals"
        )
        bench.kill(*DAEMONS)
        bench.fly(tmp_path / "drone")

    assert len(sent) == 7 and exported(tmp_path) == first | sent


@pytest.mark.usefixtures("micropython")
def test_a_board_that_was_paused_dates_no_reading_before_its_offer(tmp_path):
    with SleepingBench(tmp_path) as bench:
        board = Board(bench, 1)
        bench.deploy(0)
        with board.process.stdin as sensor:
            sensor.write(b"01\n")
            wait_until(lambda: board.said("accepted"), "the board runs")
            for number in 1, 2, 3:  # not every pause leaves a report waiting
                board.process.send_signal(signal.SIGSTOP)
                bench.wait_hours(0.5)
                offered_s = bench.hour(0) * HOUR_S
                sensor.write(b"02\n")
                board.process.send_signal(signal.SIGCONT)
                wait_until(lambda at=number: board.said("accepted")[at:], "it accepts that")
                assert int(board.said("accepted")[number].split("-")[1], 16) >= tick_of(offered_s) - 1


def test_the_small_host_frames_messages_as_the_libraries_do():
    rng = Random(1)
    for size in range(100):
        frames = [bytes(rng.randrange(size % 2, 256) for _ in range(size)) for _ in range(size % 20)]
        alarm = rng.choice((-1, 1)) * rng.getrandbits(size % 50)
        message = [3, size, size**4, alarm, None, [size, frames], 0.5]
        reply = Reply(size, size**4, alarm, None, Burst(size, frames), 0.5)
        pieces, raw = list(wire.frame_of(message)), line.pack(reply)
        assert line.Parser().feed(b"".join(pieces)) == [reply] and max(map(len, pieces)) <= 512
        stream, step = raw[:-2] + raw + raw[:3] + raw[4:], 1 + size % 7 * 50
        parser = wire.Parser()
        assert [one for at in range(0, len(stream), step) for one in parser.feed(stream[at : at + step])] == [
            message
        ]


def test_the_longest_burst_and_train_need_no_long_stretch_of_the_heap(micropython, tmp_path):
    (script := tmp_path / "cut_up.py").write_text(CUT_UP)
    assert under_micropython(script, heap_kb=200) == "True\n"
