"""Taking faults out of a failing scenario for as long as it still fails, by delta debugging."""

from collections.abc import Callable
from itertools import groupby

from frostline.audit.torture.fault_schedule import Table

_TRIES_MAX = 60  # each plays the scenario, and a creeping clock has a thousand faults


def fewest_faults(faults: list[Table], still_fails: Callable[[list[Table]], bool]) -> list[Table]:
    """First whole runs of like faults go, such as a reboot loop, and then ever smaller pieces.

    Unless the tries run out, no one fault of those left can go.
    """
    tries = 0

    def without_needless(pieces: list[list[Table]]) -> list[Table]:
        nonlocal tries
        for place in reversed(range(len(pieces))):
            rest = pieces[:place] + pieces[place + 1 :]
            tries += 1
            if tries <= _TRIES_MAX and still_fails([fault for piece in rest for fault in piece]):
                pieces = rest
        return [fault for piece in pieces for fault in piece]

    runs = [list(run) for _, run in groupby(faults, lambda fault: (fault["kind"], fault.get("motes")))]
    faults = without_needless(runs)
    size = len(faults) // 2 if len(faults) > 8 else 1
    while faults and tries < _TRIES_MAX:
        fewer = without_needless([faults[at : at + size] for at in range(0, len(faults), size)])
        if size == 1 and fewer == faults:
            break
        faults = fewer
        size = max(size // 2, 1)
    return faults
