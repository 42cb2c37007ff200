"""When a mote's clock all but stood still. It is its only timer, so promise 7 takes that for an outage."""

from collections import deque
from collections.abc import Iterator

import numpy as np

from frostline.audit.record import FaultRow, Record

_PER_STEP_HOURS_MAX = 2 / 60  # a mote notices a longer step back at its next heartbeat, and loses no more
_STOPPED_HOURS = 10 / 60  # lost in one hour


def stoppages(record: Record) -> Iterator[FaultRow]:
    """Each step back by which some motes have lost that much, with those motes alone."""
    lost_hours, recent = np.zeros(record.survey.deployed), deque[FaultRow]()
    for fault in sorted((fault for fault in record.faults if fault.hours < 0), key=lambda fault: fault.at):
        while recent and recent[0].at < fault.at - 1:
            old = recent.popleft()
            lost_hours[old.motes] -= min(-old.hours, _PER_STEP_HOURS_MAX)
        recent.append(fault)
        lost_hours[fault.motes] += min(-fault.hours, _PER_STEP_HOURS_MAX)
        if stopped := [mote for mote in fault.motes if lost_hours[mote] > _STOPPED_HOURS]:
            yield fault._replace(motes=stopped)
