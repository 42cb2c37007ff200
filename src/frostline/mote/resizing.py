"""Changing a running mote's rate, record length and window, which together are its *sizing* (docs/design.md).

Only the drone hands out a sizing, under each mote's own key. A mote takes one only if it lowers nothing, so
its window never shrinks, whichever drone or recording comes next. It keeps the sizing on its flash, in a
*register*. Without that, as after a wipe, it has the settings that it was provisioned with. No seal's
arithmetic and no frame depends on a sizing, so motes with different ones work together.
"""

from contextlib import suppress

from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.visit import REQUESTS, Sizing
from frostline.mote.batch_shape import BatchShape

_SETTING_MAX = 1 << 20


def sizing_in(raw: bytes) -> Sizing | None:
    """Parse a sizing from a register or a reply. Return None if `raw` has none that makes sense."""
    with suppress(Malformed):
        one = REQUESTS.unpack(raw)
        if isinstance(one, Sizing) and Sizing(_SETTING_MAX, _SETTING_MAX, PAYLOAD_BYTES, b"").covers(one):
            return one
    return None


def raised(config: MoteConfig, shape: BatchShape, sizing: Sizing) -> MoteConfig:
    """The mote's settings, with each raised to the sizing's. The size of its batches of readings (`shape`)
    stays.
    """
    values = {name: getattr(config, name) for name in config._fields}  # type: ignore[attr-defined]
    values["shape"] = shape.generation_size, shape.symbol_bytes, shape.degree
    values["window_s"] = max(config.window_s, sizing.window_hours * HOUR_S)
    values["readings_per_hour"] = max(config.readings_per_hour, sizing.readings_per_hour)
    values["record_bytes"] = max(config.record_bytes, sizing.record_bytes)
    return MoteConfig(**values)
