"""A live mesh: mote processes that are kept running, stopped and resumed (docs/live.md)."""

from frostline.testbed.live.client import LiveMesh, NotAccepted
from frostline.testbed.live.status import Injected, Reading, Status

__all__ = ["Injected", "LiveMesh", "NotAccepted", "Reading", "Status"]
