"""A live mesh: mote processes that are kept running, stopped and resumed (docs/simulate.md).

A daemon runs the clock in segments of at most a survey minute. Before each it saves a checkpoint that names
the segment's end, so a later daemon never turns time back. `status` and `reading` read only that checkpoint
and the log of events, so they work while the mesh is down.
"""

from frostline.testbed.live.client import LiveMesh, MeshIsDown, NotAccepted
from frostline.testbed.live.status import Injected, Reading, Status

__all__ = ["Injected", "LiveMesh", "MeshIsDown", "NotAccepted", "Reading", "Status"]
