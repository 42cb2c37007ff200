"""A live mesh: mote processes that are kept running, stopped and resumed (docs/live.md)."""

from frostline.testbed.live.client import LiveMesh, MeshIsDown, NotAccepted
from frostline.testbed.live.status import Injected, Reading, Status

__all__ = ["Injected", "LiveMesh", "MeshIsDown", "NotAccepted", "Reading", "Status"]
