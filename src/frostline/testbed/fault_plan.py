"""When each step of a season's faults is due. Both runners follow this plan, each with its own hand.

A crash would hardly ever meet a write. Half of a crash's motes therefore brown out: in the last
`BROWN_OUT_S` before it, one of their next writes is torn, and they are silent from then on. No flight or
other fault ever falls within a brown-out.
"""

import random
from bisect import bisect_left
from collections.abc import Callable

from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.scenario.resolved import Fault, ResolvedScenario, stream

BROWN_OUT_S = 30.0
BROWN_OUT_OPERATIONS = 4  # enough to reach the erase, the programs and the sync of one append

Step = Callable[[Fault], None]
Arm = Callable[[int, int, random.Random], None]  # a mote, its flash operation to tear, and how


def plan_faults(
    queue: EventQueue, season: ResolvedScenario, take_snapshots: Step, arm: Arm, begin: Step, end: Step
) -> None:
    def brown_out(fault: Fault) -> None:
        rng = stream(season.seed, "brown-out", fault.number)
        for mote in fault.motes:
            if rng.random() < 0.5:
                arm(mote, rng.randint(1, BROWN_OUT_OPERATIONS), rng)

    instants_s = {0.0, *(flight.at_s for flight in season.flights)}
    instants_s.update(at_s for fault in season.faults for at_s in (fault.at_s, fault.until_s) if at_s)
    in_order_s = sorted(instants_s)
    for fault in season.faults:
        queue.add(fault.at_s, Priority.FAULT, begin, fault)
        if fault.until_s is not None:
            queue.add(fault.until_s, Priority.FAULT_END, end, fault)
        if fault.kind == "rollback":
            queue.add(fault.to_s, Priority.SNAPSHOT, take_snapshots, fault)
        if fault.kind == "crash" and fault.at_s > 0:
            quiet_since_s = in_order_s[bisect_left(in_order_s, fault.at_s) - 1]
            queue.add(max(fault.at_s - BROWN_OUT_S, quiet_since_s), Priority.MOTE, brown_out, fault)
