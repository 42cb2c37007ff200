"""Carries gateways' uploads to the office, in a run on many machines (*hosts*).

Each host keeps its events in an *outbox* until the *observer* collects them, and never waits for that. So an
upload counts as stored once it is in the outbox. When the logs are merged, all uploads are given to the
office's rules, each at its time. Only the fault `uplink` makes one fail.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from heapq import merge
from typing import Any

from frostline.formats.survey import Survey
from frostline.gateway.client import NotStored
from frostline.gateway.uploader import STEP_S, Line
from frostline.mote.gateway import GatewayMote
from frostline.mote.mote import Mote
from frostline.record.events import Event
from frostline.record.state import Recorder
from frostline.sim.gateways import DirectLine, RecordedOffice
from frostline.testbed.cluster.events import Uploaded
from frostline.testbed.cluster.outbox import Outbox
from frostline.testbed.cluster.patient_mote import made_patient


def patient_gateway(*arguments: Any) -> Mote:
    return made_patient(GatewayMote(*arguments))


class OutboxDestination:
    """A `Destination` that puts each upload in the host's outbox."""

    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._lines: dict[int, Line] = {}
        self._now_s = 0.0

    def line_from(self, gateway: int) -> Line:
        return self._lines.setdefault(gateway, DirectLine(partial(self._take, gateway)))

    def tend(self, now_s: float) -> None:
        self._now_s = now_s

    def _take(self, gateway: int, upload: bytes) -> None:
        self._outbox.add(Uploaded(self._now_s, gateway, upload))
        self._outbox.sync()


def play_office(survey: Survey, uploads: Sequence[Uploaded], end_s: float, record: Recorder) -> None:
    """Record what the office makes of these uploads, which are in order of time."""
    office = RecordedOffice(survey, record)
    steps = (Event(step * STEP_S) for step in range(1, 1 + int(end_s // STEP_S)))
    for event in merge(uploads, steps, key=lambda event: event.at_s):
        office.tend(event.at_s)
        if isinstance(event, Uploaded):
            with suppress(NotStored):  # so `check` finds that its readings never came home
                office.line_from(event.gateway).send(event.upload)
