"""`survey.toml`: the keys and constants that a drone carries, and nothing about readings."""

import json
from collections.abc import Container
from dataclasses import replace
from math import inf
from pathlib import Path
from typing import Any

import msgspec

from frostline.coding.gf256 import POLYNOMIAL
from frostline.errors import UserError
from frostline.formats.probe import probe_at
from frostline.formats.reading import TICK_S
from frostline.formats.survey import (
    DIRECT,
    FLASH_BYTES,
    PAYLOAD_BYTES,
    SOURCES_MAX,
    Survey,
    ids_max,
    mac,
    quorum_of,
)
from frostline.formats.version import FORMAT, FORMER_FORMATS, refuse_newer

_KEY_BYTES_MAX = 32  # BLAKE2s takes no more
_OWNER_ONLY = 0o600
_MAC_BYTES = 8


def write_survey(path: Path, survey: Survey) -> None:
    """Write the survey's file so that only its owner can read it, since it has the master key."""
    path.touch(_OWNER_ONLY)
    path.chmod(_OWNER_ONLY)
    path.write_bytes(pack_survey(survey))


def pack_survey(survey: Survey) -> bytes:
    heading = b"# Keep this secret: every key of the survey derives from master_key. Do not edit it.\n"
    values = _constants(survey) | {"format": FORMAT, "master_key": survey.master_key.hex()}
    values["mac"] = _mac_of(survey)
    return heading + msgspec.toml.encode(values)


def read_survey(path: Path) -> Survey:
    try:
        with path.open("rb") as file:
            values = msgspec.toml.decode(file.read(1 << 20))  # far more than any has
        refuse_newer(str(path), values.get("format"))
        return _parse(values)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; give the survey.toml of a run") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise UserError(f"{path} is not a usable survey.toml: {error}") from error


def _parse(values: dict[str, Any]) -> Survey:
    master_key = bytes.fromhex(msgspec.convert(values.get("master_key", ""), str))
    implied = {"is_former": True} if values.get("format") in FORMER_FORMATS else {}
    values = values | implied
    survey = msgspec.convert(values | {"master_key": master_key, "lengthenings": ()}, Survey)
    if not 1 <= survey.deployed <= SOURCES_MAX or survey.readings_per_hour < 1:
        raise ValueError(f"deployed must be from 1 to {SOURCES_MAX}, and readings_per_hour at least 1")
    if not survey.deployed <= survey.motes <= ids_max(survey.deployed):
        raise ValueError(f"added must be from 0 to {ids_max(survey.deployed) - survey.deployed}")
    if min(survey.window_hours, survey.holders) < 1:
        raise ValueError("window_hours and holders must be at least 1")
    if not 0 < survey.clock_speed < inf:
        raise ValueError("clock_speed must be above 0")
    probe_at(survey.depths_m)
    if (quorum := values.get("quorum")) != quorum_of(survey.readings_per_hour):
        if not isinstance(quorum, int) or not 1 <= quorum <= survey.deployed:
            raise ValueError(f"quorum must be a whole number from 1 to {survey.deployed}")
        survey = replace(survey, chosen_quorum=quorum)
    if not 1 <= len(survey.master_key) <= _KEY_BYTES_MAX:
        raise ValueError(f"master_key must be at most {_KEY_BYTES_MAX} bytes in hex, and not empty")
    for key, expected in _constants(survey).items():
        if values.get(key) != expected:
            raise ValueError(f"{key} must be {expected}" if key in values else f"{key} is missing")
    if values.get("mac") != _mac_of(survey, implied):
        raise ValueError(
            "it does not match its mac, so it was edited, is damaged or is of an older release. The motes'"
            " settings, such as quorum and window_hours, cannot change by an edit; put the file back as it"
            " was, and see `frostline survey change`"
        )
    return survey


def _mac_of(survey: Survey, left_out: Container[str] = ()) -> str:
    """A MAC over the survey's settings, but those `left_out`, which shows whether the file was edited.

    With other settings than the motes were given, the drone would call hours complete that are not.
    """
    signed = {key: value for key, value in _constants(survey).items() if key not in left_out}
    settings = json.dumps(signed, sort_keys=True)
    return mac(survey.master_key, b"survey", settings.encode(), _MAC_BYTES).hex()


def _constants(survey: Survey) -> dict[str, object]:
    striped = {"stripes": survey.stripes, "stripe_quorum": survey.stripe_quorum}
    testbed_start = survey.testbed_start_unix_s
    return {
        "name": survey.name,
        "protocol": survey.protocol,
        "deployed": survey.deployed,
        **({"added": survey.added} if survey.added else {}),
        "readings_per_hour": survey.readings_per_hour,
        "window_hours": survey.window_hours,
        **({} if survey.first_window_hours is None else {"first_window_hours": survey.first_window_hours}),
        **({} if survey.link_layer == DIRECT else {"link_layer": survey.link_layer}),
        "quorum": survey.quorum,
        "holders": survey.holders,
        **({"shape": list(survey.shape)} if survey.shape else {}),
        **({} if survey.flash_bytes == FLASH_BYTES else {"flash_bytes": survey.flash_bytes}),
        **({} if survey.record_bytes == PAYLOAD_BYTES else {"record_bytes": survey.record_bytes}),
        **(striped if survey.stripes > 1 else {}),
        **({} if survey.start_unix_s is None else {"start_unix_s": survey.start_unix_s}),
        **({} if survey.clock_speed == 1 else {"clock_speed": float(survey.clock_speed)}),
        **({"depths_m": list(map(float, survey.depths_m))} if survey.depths_m else {}),
        **({} if testbed_start is None else {"testbed_start_unix_s": testbed_start}),
        **({"is_former": True} if survey.is_former else {}),
        # These are written for outside readers. A file that disagrees was made for other formats than these.
        "field_polynomial": POLYNOMIAL,
        "payload_bytes": PAYLOAD_BYTES,
        "tick_seconds": TICK_S,
    }
