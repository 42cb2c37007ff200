"""A survey's `quorum`, `holders` and `window_hours`, drawn among those that are not refused.

They come from a stream of their own, so a seed that is drawn without them keeps its scenario.
"""

from contextlib import suppress

from frostline.audit.torture.fault_schedule import Table
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings
from frostline.sim.random_streams import stream

_QUORUM_PER_READING = (0.25, 0.375, 0.375, 0.5, 0.75, 1.5, 2)  # of k; 0.375 is 300 at 800
_QUORUM_SHARE_MAX = 0.55  # of the motes, so that a quorum is left when 40% have died
_HOLDERS_SHARES = (0.01, 0.03, 0.1, 0.2, 0.3)  # of the motes
_WINDOWS_HOURS = (6, 12, 24, 48, 96, 168, 336, 720)


def draw_settings(
    seed: int, motes: int, k: int, window_hours: int | None = None, protocol: str = DEFAULT_PROTOCOL
) -> Table:
    """Keys of a scenario file. A `window_hours` that is given stays, and `UserError` says if none fits it."""
    rng = stream(seed, "settings")
    choices = [
        (min(round(per_reading * k), int(_QUORUM_SHARE_MAX * motes)), max(round(share * motes), 1), window)
        for per_reading in _QUORUM_PER_READING
        for share in _HOLDERS_SHARES
        for window in ((window_hours,) if window_hours else _WINDOWS_HOURS)
    ]
    rng.shuffle(choices)
    for quorum, holders, window in choices:
        with suppress(UserError):
            check_settings(Survey("", motes, k, protocol, b"", window, quorum, holders))
            return {"quorum": quorum, "window_hours": window, "holders": holders}
    raise UserError(f"no quorum lets {window_hours} hours fit the flash; give fewer --window-hours")
