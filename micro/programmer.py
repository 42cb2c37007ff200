"""Does for a process what a programmer does for a board: gives it its code, settings and first image."""

import json
import os
import shutil
from contextlib import closing
from dataclasses import asdict
from pathlib import Path
from typing import NoReturn

from frostline.device.coprocessor.line import BITS_PER_BYTE, DEFAULT_BAUD
from frostline.device.coprocessor.messages import VERSION
from frostline.device.coprocessor.port import LINK_LAYER
from frostline.device.eui64 import emulated_eui64, pack_eui64
from frostline.device.files import open_locked, write_private
from frostline.device.first_image import owner_record, prepare_flash
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from micro import interpreter

_START = "import sys, loading; loading.load(name := 'micro.host.board'); sys.modules[name].main(sys.argv[-1])"


def run(path: Path, radio: Path, heap_kb: int) -> NoReturn:
    """This process becomes the mote."""
    if not (micropython := interpreter.program()):
        raise UserError(interpreter.MISSING)
    folder, rom = MoteFolder(path), path / "rom"
    settings = read_settings(folder.settings)
    config = settings.config
    if config.link_layer != LINK_LAYER:
        raise UserError("a board runs only surveys made with --radio coprocessor")
    os.set_inheritable(open_locked(path, os.O_RDONLY, "another mote; stop that one first"), True)
    with closing(open_flash(folder.flash, config.flash_bytes)) as flash:
        prepare_flash(flash, config, folder.first_image)
    shutil.rmtree(rom, ignore_errors=True)
    interpreter.build(rom)
    values = asdict(settings) | {
        "fingerprint": owner_record(config).fingerprint,
        "eui64": pack_eui64(settings.eui64 or emulated_eui64(config.mote)),
        "flash": str(folder.flash),
        "radio": str(radio),
        "version": VERSION,
        "s_per_byte": BITS_PER_BYTE / DEFAULT_BAUD,
    }
    write_private(rom / "settings.json", json.dumps(values, default=bytes.hex).encode())
    command = [micropython, "-X", f"heapsize={heap_kb}K", "-c", _START, str(rom / "settings.json")]
    os.execve(micropython, command, {"MICROPYPATH": str(rom)})
