"""The host's loop and its adapters, each by itself. `make devices` tries those for the kernel's devices."""

import errno
import fcntl
import os
import socket
import struct
import time
from collections import deque
from contextlib import closing
from itertools import count
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import Mock

import pytest

from frostline.device import daemon, fates
from frostline.device.clock import SurveyClock
from frostline.device.fates import Fates
from frostline.device.first_image import first_image, owner_record, prepare_flash
from frostline.device.flash import ERASED, ImageFlash, MtdFlash, open_flash
from frostline.device.folder import MoteFolder
from frostline.device.host import Host
from frostline.device.radio import DRONE, WpanRadio, open_radio, radio_opener
from frostline.device.settings_file import MoteSettings
from frostline.errors import UserError
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, FRAME_BYTES
from frostline.mote.events import ClockGap
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent
from frostline.sim.flash import MemoryFlash
from tests.support.bench import free_radio
from tests.support.device.adapters import CONFIG


def test_a_frame_reaches_whom_it_is_for_and_not_its_sender() -> None:
    spec = free_radio()
    radios = one, two, drone = [open_radio(spec, address) for address in (1, 2, DRONE)]
    one.send(bytes(FRAME_BYTES))
    drone.send(b"request", 2)
    two.send(b"reply", DRONE)
    heard = [list(iter(radio.receive, None)) for radio in radios]
    for radio in radios:
        radio.close()
    mesh = 1, bytes(FRAME_BYTES)
    assert heard == [[], [mesh, (DRONE, b"request")], [mesh, (2, b"reply")]]


def test_it_reaches_a_twin_under_its_senders_address() -> None:
    spec = free_radio()
    with closing(open_radio(spec, 1)) as one, closing(open_radio(spec, 1)) as twin:
        one.send(b"hello")
        assert (one.receive(), twin.receive()) == (None, (1, b"hello"))


@pytest.mark.parametrize("spec", ["", "wpan0", "wpan:", "udp:", "udp:70000", "udp:bench:9", "tcp:9"])
def test_a_misspelt_radio_is_refused(spec: str) -> None:
    with pytest.raises(UserError, match="make it wpan:INTERFACE"):
        open_radio(spec, 0)


def test_a_file_behaves_as_the_simulators_chip(tmp_path: Path, rng: Random) -> None:
    chip = MemoryFlash()
    with closing(open_flash(tmp_path / "flash")) as file:
        for _ in range(1_000):
            offset = rng.randrange(3 * BLOCK_BYTES)
            calls = [("program", offset, rng.randbytes(rng.randint(1, 300)))] * 6
            name, *arguments = rng.choice([*calls, ("erase", offset // BLOCK_BYTES), ("sync",)])
            for flash in chip, file:
                getattr(flash, name)(*arguments)
            span = rng.randrange(3 * BLOCK_BYTES), rng.randrange(2 * BLOCK_BYTES)
            assert file.read(*span) == chip.read(*span)
    assert (tmp_path / "flash").read_bytes() == MemoryFlash(chip.snapshot()).read(0, FLASH_BYTES)


def test_what_a_failed_fsync_dropped_is_written_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(descriptor: int) -> None:
        os.pwrite(descriptor, ERASED * BLOCK_BYTES, 0)
        raise OSError(errno.EIO, "Input/output error")

    with closing(open_flash(tmp_path / "flash")) as flash:
        flash.program(0, b"first")
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(os, "fdatasync", fail)
            flash.sync()
        flash.program(BLOCK_BYTES, b"second")
        flash.sync()
    assert (tmp_path / "flash").read_bytes().replace(ERASED, b"") == b"firstsecond"


def test_what_is_no_flash_is_not_written_to(tmp_path: Path) -> None:
    path = tmp_path / "notes"
    image = tmp_path / "first-flash.img"
    image.write_bytes(first_image(CONFIG))
    for contents, mend in (b"notes", "give another file"), (b"n" * FLASH_BYTES, "is not blank"):
        path.write_bytes(contents)
        with pytest.raises(UserError, match=mend), closing(open_flash(path)) as flash:
            prepare_flash(flash, CONFIG, image)
        assert path.read_bytes() == contents
    with pytest.raises(UserError, match="not an MTD device"):
        open_flash(Path("/dev/zero"))
    with pytest.raises(FileNotFoundError):
        open_flash(Path("/dev/mtd-mistyped"))


def test_a_first_image_that_was_cut_short_is_finished(tmp_path: Path) -> None:
    image = first_image(CONFIG)
    (tmp_path / "image").write_bytes(image)
    (tmp_path / "flash").write_bytes(image[:20].ljust(FLASH_BYTES, ERASED))
    with closing(open_flash(tmp_path / "flash")) as flash:
        prepare_flash(flash, CONFIG, tmp_path / "image")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [image]


@pytest.mark.slow
def test_a_flash_keeps_its_owner_lap_after_lap(rng: Random) -> None:
    flash = ImageFlash(first_image(CONFIG))
    store = Mote(CONFIG, flash, rng, 0.0).state
    for _ in range(FLASH_BYTES // 8):  # a record takes more than 16 bytes
        store.save_state()
    store = Mote(CONFIG, flash, rng, 0.0).state
    assert (store.owner, store.is_first_boot) == (owner_record(CONFIG), False)


def test_fates_outlast_a_torn_line_and_are_capped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(fates, "KEPT", 3)
    path = tmp_path / "fates.txt"
    Fates(path).add([ReadingEvent("a", "expired")])
    path.write_bytes(path.read_bytes() + b"\nb sea")
    Fates(path).add([ReadingEvent("c", "sealed")])
    assert Fates(path).states == {"a": "expired", "c": "sealed"}
    capped = Fates(path)
    capped.add([ReadingEvent(name, "sealed") for name in "defg"])
    assert list(capped.states) == ["e", "f", "g"]
    assert [*map(Fates(path).state_of, "abcdefg")] == ["expired", None, *["sealed"] * 5]


class _Woken(Exception):
    """Ends the host's loop."""


class _Overdue:
    """A mote whose timer is always due, and outputs that take nothing."""

    def __init__(self, *_: object) -> None:
        self.outbox: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self.events: deque[Any] = deque()
        self.wake_at_s = 0.0

    def note_timer(self) -> None:
        raise _Woken


@pytest.mark.parametrize("waiting", [5, None])
def test_input_goes_before_a_timer_but_a_flood_cannot_stop_it(waiting: int | None) -> None:
    host = Host(_Overdue, CONFIG, "guided", ImageFlash(), SurveyClock(0))
    taken = []
    near, far = socket.socketpair()
    with near, far, pytest.raises(_Woken):
        far.send(bytes(waiting or 1))
        host.watch(near.fileno(), lambda: taken.append(near.recv(1, 0 if waiting else socket.MSG_PEEK)))
        host.run(_Overdue())
    assert len(taken) == (waiting or 1_000)


@pytest.mark.parametrize("pan", [7, 8], ids=["ours", "another"])
def test_a_flood_of_another_pans_frames_cannot_hold_the_kernels_radio(monkeypatch, pan: int) -> None:
    """A stand-in for the C library has a frame waiting at every call."""

    def recvfrom(_socket, _payload, _room, _flags, source, _source_bytes) -> int:
        assert next(calls) <= 1_024
        source.raw = struct.pack("HxxiHH6xxx", 36, 2, pan, 5)
        return 3

    calls = count(1)
    monkeypatch.setattr("ctypes.CDLL", lambda *_, **__: Mock(recvfrom=recvfrom, **{"bind.return_value": 0}))
    monkeypatch.setattr(socket, "socket", Mock())
    monkeypatch.setattr(WpanRadio, "_pan_of_interface", lambda _: 7)
    assert WpanRadio("wpan0", 0).receive() == ((5, bytes(3)) if pan == 7 else None)


def test_a_chip_that_fails_without_a_word_is_found_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A file stands in for the chip. It passes for NOR, and ignores erases."""
    nor = struct.pack("BIIIIIQ", 3, 0xC00, FLASH_BYTES, BLOCK_BYTES, 1, 0, 0)
    monkeypatch.setattr(fcntl, "ioctl", lambda *_: nor)
    path = tmp_path / "chip"
    path.write_bytes(ERASED * FLASH_BYTES)
    path.chmod(0o600)
    with closing(MtdFlash(path, os.open(path, os.O_RDWR))) as flash:
        flash.program(BLOCK_BYTES, b"kept")
        with pytest.raises(OSError, match="block 1 reads back wrong"):
            flash.erase(1)
        monkeypatch.setattr(os, "pwrite", lambda _, data, __: len(data))
        with pytest.raises(OSError, match="block 0 reads back wrong"):
            flash.program(0, b"lost")
        assert flash.last_error == f"cannot program {path}: block 0 reads back wrong"


def test_a_clock_that_is_set_back_does_not_put_the_mote_to_sleep(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def report(events: deque[Any]) -> None:
        if any(isinstance(event, ClockGap) for event in events):
            raise _Woken

    def give_up() -> None:
        pytest.fail("the mote slept on")

    monkeypatch.setattr(daemon, "_TEND_EVERY_REAL_S", 0.01)
    now_s = time.time()
    settings = MoteSettings("bench", "guided", int(now_s), 1.0, CONFIG)
    radio = radio_opener(free_radio(), CONFIG.mote)
    with closing(open_flash(tmp_path / "flash")) as flash, socket.socket() as unused:
        monkeypatch.setattr(daemon, "SensorServer", lambda host, *_: host.later(60, give_up))
        running = daemon.Daemon(settings, flash, radio, unused, MoteFolder(tmp_path))
        monkeypatch.setattr(running, "report", report)
        monkeypatch.setattr(time, "time", lambda: now_s - 86_400)
        with pytest.raises(_Woken):
            running.run()
