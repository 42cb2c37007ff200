"""Which alarms about motes are open, and the events that open and end them.

The office keeps the open alarms in its memory. The webhook hears of each change in them, and `status` prints
them, so the two agree. Times are survey seconds by the office's clock.
"""

from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from frostline.formats.waves import REGION_MOTES
from frostline.office.alarms import Event, Kind
from frostline.office.presence import NEWS_LASTS_S, Mask, State


class Alarm(Struct, array_like=True):
    """An alarm that has been raised, with those of its motes that have not been heard since."""

    kind: Literal["silent_region", "cut_off"]
    motes: list[int]
    returned: list[int] = []  # those that have been heard, in parts too small for an ending


def region_motes(motes: int) -> int:
    """How many motes must fall silent together to raise an alarm. On a small site that is a fifth."""
    return min(REGION_MOTES, max(motes // 5, 1))


def motes_in(alarms: list[Alarm], motes: int, kind: str = "") -> Mask:
    """A mask of the motes in these alarms, or in those of one kind."""
    return np.isin(np.arange(motes), [mote for one in alarms if kind in ("", one.kind) for mote in one.motes])


def follow(
    alarms: list[Alarm],
    was_named: Mask,
    states: NDArray[np.uint8],
    is_cut_off: Mask,
    heard_s: NDArray[np.float64],
    now_s: float,
) -> tuple[list[Alarm], list[Event]]:
    """The alarms that are open in the motes' present `states`, and the events that lead there from `alarms`.

    `was_named` marks the motes that were silent or cut off before, and have not been heard since. A change
    in too few motes for an alarm is a notice. Endings come first, so that the last word is of what still
    stands.
    """
    motes, events = len(states), list[Event]()
    is_heard, is_silent, least = states == State.heard, states == State.silent, region_motes(len(states))

    def tell(kind: Kind, mask: Mask) -> list[int]:
        if ids := np.flatnonzero(mask).tolist():
            last_s = float(heard_s[ids].max())
            has_a_time = last_s > -np.inf and kind not in ("region_heard", "motes_heard")
            events.append(Event(kind, now_s, tuple(ids), last_s if has_a_time else None))
        return list(ids)

    is_ended = np.zeros(motes, bool)
    for alarm in alarms:
        is_its_own, is_back = (
            motes_in([alarm], motes),
            np.isin(np.arange(motes), alarm.motes + alarm.returned) & is_heard,
        )
        is_settled = is_heard | is_silent if alarm.kind == "cut_off" else is_heard
        if is_back.sum() >= least or is_settled[is_its_own].all():
            is_ended |= is_back
    tell("region_heard", is_ended)
    tell("motes_heard", was_named & is_heard & ~is_ended)

    # Of a mote that was noticed through a gateway which is now withdrawn, it is not known when it fell.
    is_undated = was_named & (heard_s == -np.inf) & ~motes_in(alarms, motes)
    is_fallen = _together(is_silent & ~is_undated & ~motes_in(alarms, motes, "silent_region"), heard_s, least)
    is_newly_cut_off = is_cut_off & ~was_named & ~motes_in(alarms, motes)
    raised = [
        Alarm("silent_region", tell("silent_region", is_fallen)),
        Alarm("cut_off", tell("cut_off", is_newly_cut_off)),
    ]
    tell("silent_motes", is_silent & ~was_named & ~is_fallen)
    # A mote that is in a new alarm ends with that one.
    is_kept = ~(is_ended | is_fallen | is_newly_cut_off)
    kept = []
    for alarm in alarms:
        lost, returned = (
            [mote for mote in its if mote < motes and is_kept[mote]] for its in (alarm.motes, alarm.returned)
        )
        returned += (mote for mote in lost if is_heard[mote])
        kept.append(Alarm(alarm.kind, [mote for mote in lost if not is_heard[mote]], returned))
    return [one for one in (*kept, *raised) if one.motes or one.returned], events


def _together(is_silent: Mask, heard_s: NDArray[np.float64], least: int) -> Mask:
    """The silent motes of each group of at least `least` that were last heard within 90 minutes.

    That span lets a mote count that had missed a round or two before it fell with the others.
    """
    ids = np.flatnonzero(is_silent)
    ids = ids[np.argsort(heard_s[ids])]
    ends = np.searchsorted(heard_s[ids], heard_s[ids] + NEWS_LASTS_S, "right")
    found = np.zeros(len(is_silent), bool)
    for first in np.flatnonzero(ends - np.arange(len(ids)) >= least):
        found[ids[first : ends[first]]] = True
    return found
