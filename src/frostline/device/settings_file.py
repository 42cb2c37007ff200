"""`mote.toml`: one mote's constants, the mesh key and its own key. It holds no other secret."""

import json
from dataclasses import dataclass, replace
from hashlib import blake2s
from pathlib import Path
from typing import Any

import msgspec

from frostline.device.clock import SurveyClock
from frostline.device.files import require_private, write_private
from frostline.errors import UserError
from frostline.formats.survey import MoteConfig
from frostline.formats.version import FORMAT, FORMER_FORMATS, refuse_newer
from frostline.upgrade.shape import reshaped

_HEADING = b"# Keep this secret, and do not edit it. `frostline provision` wrote it for one mote.\n"
_CHECKSUM_BYTES = 8


@dataclass(frozen=True, slots=True)
class MoteSettings:
    """What `frostline provision` gives a mote."""

    survey: str  # its name
    protocol: str
    start_unix_s: int
    clock_speed: float
    config: MoteConfig
    depths_m: tuple[float, ...] = ()  # only for its sensor to ask: to a mote a payload is just bytes
    eui64: str = ""  # of the radio that its id is bound to; a bench's mote may have none (binding.py)
    moved_between: tuple[str, ...] = ()  # the radios that `--moved-to` of 0.4.0 or 0.5.0 moved it from and to
    dismissal: str = ""  # drawn at random when a drone dismisses the board, so that drones can recognise it
    is_move_untold: bool = False  # no drone has met the mote since `--moved-to` moved it

    @property
    def clock(self) -> SurveyClock:
        return SurveyClock(self.start_unix_s, self.clock_speed)


def write_settings(path: Path, settings: MoteSettings) -> None:
    values = {"format": FORMAT} | msgspec.to_builtins(settings)
    values["config"] = {key: value for key, value in values["config"].items() if value is not None}
    write_private(path, _HEADING + msgspec.toml.encode({"checksum": _checksum(values)} | values))


def read_settings(path: Path) -> MoteSettings:
    try:
        require_private(path)
        values = msgspec.toml.decode(path.read_bytes())
        refuse_newer(str(path), values.get("format"))
        # With one wrong digit in its own key, a mote would seal readings that the drone takes for forgeries.
        if values.pop("checksum", None) != _checksum(values):
            raise ValueError("a key or another setting is wrong, since it does not match the checksum")
        values.setdefault("is_move_untold", values.get("word") == "given")  # as 0.4.0 and 0.5.0 wrote it
        settings = msgspec.convert(values, MoteSettings)
        is_former = values.get("format") in FORMER_FORMATS
        return replace(settings, config=reshaped(settings.config)) if is_former else settings
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; give a folder that `frostline provision` made") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise UserError(f"{path} is damaged or was edited: {error}; provision this mote --again") from error


def format_of(path: Path) -> int:
    """The format of the release that last wrote these settings, or today's if there are none."""
    return int(msgspec.toml.decode(path.read_bytes()).get("format", 0)) if path.exists() else FORMAT


def _checksum(values: dict[str, Any]) -> str:
    return blake2s(
        json.dumps(values, sort_keys=True, default=str).encode(), digest_size=_CHECKSUM_BYTES
    ).hexdigest()
