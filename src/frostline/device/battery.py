"""The battery as the kernel's power supply class shows it. Only the drone's health report uses it."""

from pathlib import Path

from frostline.errors import UserError
from frostline.formats.health import Battery

_VOLTAGE_UV = "voltage_now"
_PERCENT = "capacity"
_FIGURE_MAX = 1 << 28  # so that the report fits its frame whatever a driver says


def check_battery(supply: Path) -> None:
    if not (supply / _VOLTAGE_UV).exists() and not (supply / _PERCENT).exists():
        raise UserError(f"{supply} has neither {_VOLTAGE_UV} nor {_PERCENT}; see /sys/class/power_supply")


def read_battery(supply: Path) -> Battery:
    """A gauge that fails must not cost the drone its visit, so this never raises."""
    voltage_uv = _figure(supply / _VOLTAGE_UV)
    return Battery(None if voltage_uv is None else voltage_uv // 1_000, _figure(supply / _PERCENT))


def _figure(path: Path) -> int | None:
    try:
        figure = int(path.read_text())
    except (OSError, ValueError):
        return None
    return figure if 0 <= figure < _FIGURE_MAX else None
