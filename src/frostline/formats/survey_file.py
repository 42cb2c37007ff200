"""`survey.toml`: the keys and constants that a drone carries, and nothing about readings."""

import json
import tomllib
from pathlib import Path
from typing import Any, TypeVar

from frostline.coding.gf256 import POLYNOMIAL
from frostline.errors import UserError
from frostline.formats.reading import TICK_S
from frostline.formats.survey import DEFAULT_HOLDERS, MOTES_MAX, PAYLOAD_BYTES, Survey, quorum_of

_KEY_BYTES_MAX = 32  # BLAKE2s takes no more
# Written for outside readers. A file that disagrees was made for other formats than these.
_FIXED = {
    "field_polynomial": POLYNOMIAL,
    "payload_bytes": PAYLOAD_BYTES,
    "tick_seconds": TICK_S,
}

_Value = TypeVar("_Value", int, str)


def write_survey(path: Path, survey: Survey) -> None:
    values = {
        "name": survey.name,
        "protocol": survey.protocol,
        "deployed": survey.deployed,
        "readings_per_hour": survey.readings_per_hour,
        "window_hours": survey.window_hours,
        "quorum": survey.quorum,
        "holders": survey.holders,
        **_derived(survey),
        **_FIXED,
        "master_key": survey.master_key.hex(),
    }
    # JSON's strings and integers are also TOML's, but for the one control character that JSON leaves bare.
    lines = "".join(f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in values.items())
    heading = "# Keep this secret: every key of the survey derives from master_key.\n"
    path.write_text(heading + lines.replace("\x7f", "\\u007f"), encoding="utf-8")


def read_survey(path: Path) -> Survey:
    try:
        return _parse(tomllib.loads(path.read_text(encoding="utf-8")))
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; give the survey.toml of a run") from error
    except ValueError as error:
        raise UserError(f"{path} is not a usable survey.toml: {error}") from error


def _parse(values: dict[str, Any]) -> Survey:
    values.setdefault("holders", DEFAULT_HOLDERS)  # older files have none
    readings_per_hour = _take(values, "readings_per_hour", int)
    quorum = _take(values, "quorum", int)
    survey = Survey(
        name=_take(values, "name", str),
        deployed=_take(values, "deployed", int),
        readings_per_hour=readings_per_hour,
        protocol=_take(values, "protocol", str),
        master_key=bytes.fromhex(_take(values, "master_key", str)),
        window_hours=_take(values, "window_hours", int),
        chosen_quorum=None if quorum == quorum_of(readings_per_hour) else quorum,
        holders=_take(values, "holders", int),
    )
    if not 1 <= survey.deployed <= MOTES_MAX or survey.readings_per_hour < 1:
        raise ValueError(f"deployed must be from 1 to {MOTES_MAX}, and readings_per_hour at least 1")
    if min(survey.window_hours, quorum, survey.holders) < 1:
        raise ValueError("window_hours, quorum and holders must each be at least 1")
    if (survey.chosen_quorum or 0) > survey.deployed:
        raise ValueError("quorum must be at most deployed")
    if not 1 <= len(survey.master_key) <= _KEY_BYTES_MAX:
        raise ValueError(f"master_key must be at most {_KEY_BYTES_MAX} bytes in hex, and not empty")
    for key, expected in (_FIXED | _derived(survey)).items():
        if _take(values, key, int) != expected:
            raise ValueError(f"{key} must be {expected}")
    return survey


def _derived(survey: Survey) -> dict[str, int]:
    striped = {"stripes": survey.stripes, "stripe_quorum": survey.stripe_quorum}
    return striped if survey.stripes > 1 else {}


def _take(values: dict[str, Any], key: str, kind: type[_Value]) -> _Value:
    value = values.get(key)
    if not isinstance(value, kind):
        raise ValueError(f"{key} is missing or is not {'text' if kind is str else 'a whole number'}")
    return value
