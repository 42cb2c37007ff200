"""From the plan to the pledge: launching this mote's batches, and putting a codeword of each on flash."""

from functools import partial
from math import sqrt

from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.frames import Assignment, RoundName
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.parts import Parts
from frostline.mote.round.collect import Gather
from frostline.mote.round.seating import Seating
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import STEP_S, Action, Timers

STALLED_S = 60 * STEP_S
_CROSSING_S = 2 * STEP_S  # for each mote across the basin: a batch is repaired at every hop, unlike a plan


class Holding:
    """Calls `finished` once every batch has come, or those still missing seem unlikely to."""

    def __init__(
        self,
        parts: Parts,
        spread: type[Disseminator],
        timers: Timers,
        tree: Tree,
        name: RoundName,
        seating: Seating,
        gather: Gather,
        crossing_s: float,
        finished: Action,
    ) -> None:
        plan = seating.plan
        self.stored = 0
        self.relay = spread(parts, timers, tree, plan, seating.sides, self._keep)
        self._parts, self._timers, self._finished = parts, timers, finished
        self._name, self._plan, self._gather = name, plan, gather
        self._born = parts.clock.timestamp()
        self._is_seated = seating.is_seated
        self._room = parts.store.room_bytes() // parts.shape.footprint if seating.is_seated else 0
        for number in seating.own_batches:
            timers.after((number + 1) * plan.slot_steps * STEP_S, partial(self._launch, number))
        crossing_s = max(crossing_s, _CROSSING_S * sqrt(parts.config.deployed))
        wait_s = plan.batches * plan.slot_steps * STEP_S + max(STALLED_S, crossing_s)
        self.ends_s = timers.now_s + wait_s
        timers.after(0 if self.relay.done == every_batch(plan) else wait_s, finished)

    def _batch_name(self, number: int) -> BatchName:
        return BatchName(*self._name, number, self._plan.reach_hours)

    def _launch(self, number: int) -> None:
        parts = self._parts
        readings = self._gather.readings_of(number - self._plan.first_batch)
        name = self._batch_name(number)
        self.relay.launch(
            number, pack_batch(parts.config.mesh_key, name, readings, parts.shape.coefficient_bytes)
        )

    def _keep(self, number: int, row: bytes) -> None:
        if self._room > 0 and self._parts.store.add_codeword(self._batch_name(number), self._born, row):
            self._room -= 1
            self.stored |= 1 << number
        if self.relay.done == every_batch(self._plan):
            self._timers.after(0, self._finished)
        elif self._timers.now_s + STALLED_S > self.ends_s:
            self._timers.after(STALLED_S, self._finished)


def every_batch(plan: Assignment) -> int:
    return (1 << plan.batches) - 1
