"""Boards with radios of their own, for the tests of one id on several."""

from dataclasses import replace

from frostline.device.binding import Binding
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings, write_settings
from frostline.drone.visit_client import VisitFailed

FIRST, SECOND, THIRD = (f"00:12:4b:00:00:00:00:0{number}" for number in (1, 2, 3))


def bind(folder, eui64):
    """Give a folder that has no address this one, as provisioning its id once more would."""
    settings = read_settings(folder / "mote.toml")
    write_settings(folder / "mote.toml", replace(settings, eui64=settings.eui64 or eui64))


def started(folder, eui64, host=None):
    """The binding of a daemon on that radio, for which the folder is provisioned unless it has an address."""
    bind(folder, eui64)
    binding = Binding(MoteFolder(folder), read_settings(folder / "mote.toml"))
    binding.check(eui64)
    if host:
        binding.attach(host.mote.state)
        host.mote.attach_board(binding.answer_drone)
    return binding


def break_off(*_, **__):
    raise VisitFailed
