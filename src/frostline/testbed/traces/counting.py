"""Counts the bytecodes of traces, in processes that run the source, since compiled code has none."""

import os
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, BinaryIO, NamedTuple

from msgspec import msgpack

from frostline.compiled import environment_of_the_source
from frostline.formats.survey import MoteConfig
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.ports import MoteFactory
from frostline.sim.bytecodes import Bytecodes
from frostline.testbed.process.worker import name_of
from frostline.testbed.traces.replayer import Replayer

EVERY_HOUR = range(sys.maxsize)


class Count(NamedTuple):
    """Of one mote."""

    running: Counter[int]  # by the hour, with its boots
    visits: Counter[int]
    replies: list[int]  # of each call in which the radio brought a frame
    by_function: Counter[str]
    calls: Counter[str]


class _Counter(Replayer):
    def __init__(self, factory: MoteFactory, file: BinaryIO, hours: range) -> None:
        super().__init__(factory, MoteConfig, file)
        self.bytecodes = Bytecodes()
        self.count = Count(Counter(), Counter(), [], Counter(), Counter())
        self._counted_hours = hours

    def enter(self, method: str, call: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        if self.hours not in self._counted_hours:
            return call(*arguments)
        before = self.bytecodes.total
        try:
            with self.bytecodes:
                return call(*arguments)
        finally:
            bytecodes = self.bytecodes.total - before
            hourly = self.count.visits if method == "handle_request" else self.count.running
            hourly[self.hours] += bytecodes
            if arguments and isinstance(arguments[0], Outcome) and arguments[0].heard:
                self.count.replies.append(bytecodes)


def count_here(factory: MoteFactory, trace: Path, hours: range = EVERY_HOUR) -> Count:
    with trace.open("rb") as file:
        counter = _Counter(factory, file, hours)
        counter.play()
    counter.count.by_function.update(counter.bytecodes.by_function())
    counter.count.calls.update(counter.bytecodes.calls())
    return counter.count


def count_all(
    factory: MoteFactory, traces: Sequence[Path], jobs: int | None = None, hours: range = EVERY_HOUR
) -> list[Count]:
    """The factory must be a class or a function that another process can import."""
    jobs = min(jobs or os.cpu_count() or 1, len(traces))
    with ThreadPoolExecutor(jobs) as pool:
        dealt = list(
            pool.map(partial(_count_apart, factory, hours), [traces[job::jobs] for job in range(jobs)])
        )
    return [dealt[place % jobs][place // jobs] for place in range(len(traces))]


def _count_apart(factory: MoteFactory, hours: range, traces: Sequence[Path]) -> list[Count]:
    arguments = name_of(factory), hours.start, hours.stop, hours.step, *traces
    command = [sys.executable, "-m", __name__, *map(str, arguments)]
    printed = subprocess.check_output(command, env=environment_of_the_source())
    return [
        Count(Counter(running), Counter(visits), replies, Counter(by_function), Counter(calls))
        for running, visits, replies, by_function, calls in msgpack.decode(printed)
    ]


if __name__ == "__main__":
    wanted = range(*map(int, sys.argv[2:5]))
    counts = [count_here(resolve_name(sys.argv[1]), Path(trace), wanted) for trace in sys.argv[5:]]
    sys.stdout.buffer.write(msgpack.encode(counts))
