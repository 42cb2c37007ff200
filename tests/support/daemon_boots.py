"""Booting the real daemon in the test's own process, on a radio whose address the test chooses."""

import struct
from contextlib import contextmanager

import pytest

from frostline.device import daemon, radio
from frostline.device.clock import uptime_s
from frostline.device.eui64 import pack_eui64
from frostline.device.radio import RadioDown
from tests.support.bench import free_radio

MISSING = None  # in place of an address: the board has no radio


class Kernel:
    """Stands for a kernel whose only interface is wpan0, which is down."""

    def __init__(self, patch, eui64):
        self.eui64 = eui64
        patch.setattr(radio, "_ask_interface", self._ask)
        patch.setattr(radio, "WpanRadio", self._open)

    def _ask(self, _link, _interface, request):
        if self.eui64 is MISSING:
            raise OSError("No such device")
        assert request == 0x8927
        return struct.pack("H22s", 804, pack_eui64(self.eui64))

    def _open(self, *_):
        raise RadioDown("wpan0 is down")


def boot(folder, eui64, *steps, on="wpan"):
    """Boot a daemon and call each step with it. Return whether it then acts as its mote, and kill it."""
    acts = []

    def run(made):
        for step in steps:
            step(made)
        takes = "reading" in submit(made)
        assert takes != made._mote.state.is_on_another_board == bool(trouble_of(made))
        acts.append(takes)

    with _radio(eui64, on) as (patch, spec):
        patch.setattr(daemon.Daemon, "run", run)
        daemon.run_daemon(folder, spec, None, None)
    return acts[0]


@contextmanager
def _radio(eui64, on):
    with pytest.MonkeyPatch.context() as patch:
        if on == "udp":
            yield patch, free_radio() + f"@{eui64}" * bool(eui64)
        else:
            patch.setattr(daemon.Daemon, "kernel", Kernel(patch, eui64), raising=False)
            yield patch, "wpan:wpan0"


def plug_in(eui64):
    """A step that gives a running daemon this radio."""

    def step(made):
        made.kernel.eui64 = eui64
        made._radio._check()

    return step


def told(raw):
    """A step in which a drone sends a `BoardRequest`."""
    return lambda made: made._binding.answer_drone(raw)


def submit(made):
    return made._answer_sensor({"do": "submit", "payload": "01", "uptime_s": uptime_s()})


def trouble_of(made):
    return "".join(one for one in made._status()["troubles"] if " board: " in one)
