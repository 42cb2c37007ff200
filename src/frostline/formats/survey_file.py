"""`survey.toml`: the keys and constants that a drone carries, and nothing about readings."""

from dataclasses import replace
from math import inf
from pathlib import Path
from typing import Any
from zlib import crc32

import msgspec

from frostline.coding.gf256 import POLYNOMIAL
from frostline.errors import UserError
from frostline.formats.reading import TICK_S
from frostline.formats.survey import (
    DEFAULT_HOLDERS,
    DIRECT,
    MOTES_MAX,
    PAYLOAD_BYTES,
    Survey,
    ids_max,
    quorum_of,
)
from frostline.formats.version import FORMAT, refuse_newer

_KEY_BYTES_MAX = 32  # BLAKE2s takes no more


def write_survey(path: Path, survey: Survey) -> None:
    path.write_bytes(pack_survey(survey))


def pack_survey(survey: Survey) -> bytes:
    heading = b"# Keep this secret: every key of the survey derives from master_key.\n"
    values = _constants(survey) | {"quorum_check": _quorum_check(survey)}
    values |= {"format": FORMAT, "master_key": survey.master_key.hex()}
    return heading + msgspec.toml.encode(values)


def read_survey(path: Path) -> Survey:
    try:
        values = msgspec.toml.decode(path.read_bytes())
        refuse_newer(str(path), values.get("format"))
        return _parse(values)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; give the survey.toml of a run") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise UserError(f"{path} is not a usable survey.toml: {error}") from error


def _parse(values: dict[str, Any]) -> Survey:
    values.setdefault("holders", DEFAULT_HOLDERS)  # older files have none
    master_key = bytes.fromhex(msgspec.convert(values.get("master_key", ""), str))
    survey = msgspec.convert(values | {"master_key": master_key}, Survey)
    if not 1 <= survey.deployed <= MOTES_MAX or survey.readings_per_hour < 1:
        raise ValueError(f"deployed must be from 1 to {MOTES_MAX}, and readings_per_hour at least 1")
    if not survey.deployed <= survey.motes <= ids_max(survey.deployed):
        raise ValueError(f"added must be from 0 to {ids_max(survey.deployed) - survey.deployed}")
    if min(survey.window_hours, survey.holders) < 1:
        raise ValueError("window_hours and holders must be at least 1")
    if not 0 < survey.clock_speed < inf:
        raise ValueError("clock_speed must be above 0")
    if (quorum := values.get("quorum")) != quorum_of(survey.readings_per_hour):
        if not isinstance(quorum, int) or not 1 <= quorum <= survey.deployed:
            raise ValueError(f"quorum must be a whole number from 1 to {survey.deployed}")
        survey = replace(survey, chosen_quorum=quorum)
    if values.get("quorum_check", _quorum_check(survey)) != _quorum_check(survey):
        raise ValueError("quorum is not the one that the motes were given, and cannot change; put it back")
    if not 1 <= len(survey.master_key) <= _KEY_BYTES_MAX:
        raise ValueError(f"master_key must be at most {_KEY_BYTES_MAX} bytes in hex, and not empty")
    for key, expected in _constants(survey).items():
        if values.get(key) != expected:
            raise ValueError(f"{key} must be {expected}" if key in values else f"{key} is missing")
    return survey


def _quorum_check(survey: Survey) -> int:
    """Under a quorum that was lowered by hand, the drone would call hours complete on too few answers."""
    return crc32(b"%d" % survey.quorum)


def _constants(survey: Survey) -> dict[str, float | str]:
    striped = {"stripes": survey.stripes, "stripe_quorum": survey.stripe_quorum}
    return {
        "name": survey.name,
        "protocol": survey.protocol,
        "deployed": survey.deployed,
        **({"added": survey.added} if survey.added else {}),
        "readings_per_hour": survey.readings_per_hour,
        "window_hours": survey.window_hours,
        **({} if survey.link_layer == DIRECT else {"link_layer": survey.link_layer}),
        "quorum": survey.quorum,
        "holders": survey.holders,
        **(striped if survey.stripes > 1 else {}),
        **({} if survey.start_unix_s is None else {"start_unix_s": survey.start_unix_s}),
        **({} if survey.clock_speed == 1 else {"clock_speed": survey.clock_speed}),
        # These are written for outside readers. A file that disagrees was made for other formats than these.
        "field_polynomial": POLYNOMIAL,
        "payload_bytes": PAYLOAD_BYTES,
        "tick_seconds": TICK_S,
    }
