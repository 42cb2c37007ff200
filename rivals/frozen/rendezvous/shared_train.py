"""A *shared train*: long frames that are sent once for several neighbours, by appointment.

The sender calls each of them in turn, and tells it when the part that it needs will come. Then it sends the
train on its own channel, unannounced. A neighbour that it could not reach in time asks for its part later.
"""

from collections.abc import Sequence
from typing import NamedTuple

from frostline.formats.cc2420 import TICKS_PER_S, air_s


class Appointment(NamedTuple):
    """A train, or the part of one that a neighbour needs. `at` is a tick of this mote's clock."""

    at: int
    ticks: int
    frames: int
    sender: int


def parts_of(burst: list[tuple[bytes, Sequence[int]]], at: int, sender: int) -> dict[int, Appointment]:
    """By neighbour: from the first frame that is for it to the last."""
    parts: dict[int, Appointment] = {}
    firsts: dict[int, tuple[int, int]] = {}
    end = float(at)
    for place, (frame, to) in enumerate(burst):
        start = int(end)
        end += air_s(len(frame)) * TICKS_PER_S
        for mote in to:
            first_place, first_start = firsts.setdefault(mote, (place, start))
            parts[mote] = Appointment(
                first_start, int(end) + 1 - first_start, place + 1 - first_place, sender
            )
    return parts
