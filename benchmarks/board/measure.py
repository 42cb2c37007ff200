"""The heap and the CPU time of a replay. Each has replays of its own, since tracing the heap is slow."""

import gc
import tracemalloc
from collections import Counter
from collections.abc import Callable
from time import thread_time

from benchmarks.board.replay import Replay, empty_caches
from frostline.formats.survey import HOUR_S

PHASES = "boot", "running", "visit"
_TIMINGS = 3  # each call counts with the least of its times, which leaves out the machine's other work


def peak_heap_bytes(new_replay: Callable[[], Replay]) -> dict[str, int]:
    """By phase, and "at rest" after the boot. Garbage is collected between calls, as a full heap would do."""
    replay = new_replay()
    peaks = dict.fromkeys(PHASES, 0)
    empty_caches()
    gc.collect()
    gc.freeze()  # so that a collection need look only at the mote
    tracemalloc.start()
    try:
        for step in replay.steps():
            if step.phase == "boot":
                empty_caches()
            gc.collect()
            tracemalloc.reset_peak()
            step.play()
            peaks[step.phase] = max(peaks[step.phase], tracemalloc.get_traced_memory()[1])
        gc.collect()
        return peaks | {"at rest": tracemalloc.get_traced_memory()[0]}
    finally:
        tracemalloc.stop()
        gc.unfreeze()


def most_flash_read_bytes(new_replay: Callable[[], Replay]) -> dict[str, int]:
    """In one call, by phase. On a board the bus may take longer over these than the processor does."""
    replay = new_replay()
    most = dict.fromkeys(PHASES, 0)
    for step in replay.steps():
        replay.flash.bytes_read = 0
        step.play()
        most[step.phase] = max(most[step.phase], replay.flash.bytes_read)
    return most


def cpu_s(new_replay: Callable[[], Replay]) -> dict[str, float]:
    """The longest call of each phase, the "busiest hour" of the running, and the "whole visit"."""
    longest = dict.fromkeys(PHASES, 0.0)
    totals: Counter[tuple[str, int]] = Counter()
    for timings in zip(*(_time_calls(new_replay()) for _ in range(_TIMINGS)), strict=True):
        phase, hour, took_s = min(timings)
        longest[phase] = max(longest[phase], took_s)
        totals[phase, hour] += took_s
    most = {phase: max(total for (of, _), total in totals.items() if of == phase) for phase in PHASES}
    return longest | {"busiest hour": most["running"], "whole visit": most["visit"]}


def _time_calls(replay: Replay) -> list[tuple[str, int, float]]:
    timings = []
    gc.disable()  # a collection would look at all of this process
    try:
        for step in replay.steps():
            if step.phase == "boot":
                empty_caches()
            began_s = thread_time()
            step.play()
            timings.append((step.phase, int(step.clock_s // HOUR_S), thread_time() - began_s))
    finally:
        gc.enable()
    return timings
