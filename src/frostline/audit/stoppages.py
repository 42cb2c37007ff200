"""When a mote's clock all but stood still. It is its only timer, so promise 7 takes that for an outage."""

from collections import deque
from collections.abc import Iterator

import numpy as np

from frostline.audit.record import Fault, Record

_MOST_PER_STEP_HOURS = 2 / 60  # a mote notices a longer step back at its next heartbeat, and loses no more
_STOPPED_HOURS = 10 / 60  # lost in one hour


def stoppages(record: Record) -> Iterator[Fault]:
    """Each step back by which some motes have lost that much, with those motes alone."""
    lost_hours, recent = np.zeros(record.survey.deployed), deque[Fault]()
    for fault in sorted((fault for fault in record.faults if fault.hours < 0), key=lambda fault: fault.at):
        while recent and recent[0].at < fault.at - 1:
            old = recent.popleft()
            lost_hours[old.motes] -= min(-old.hours, _MOST_PER_STEP_HOURS)
        recent.append(fault)
        lost_hours[fault.motes] += min(-fault.hours, _MOST_PER_STEP_HOURS)
        if stopped := [mote for mote in fault.motes if lost_hours[mote] > _STOPPED_HOURS]:
            yield fault._replace(motes=stopped)
