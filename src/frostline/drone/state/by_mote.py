"""Helpers that update dicts keyed by mote, for the drone's records of rosters, keys, clocks and devices."""

from collections.abc import Mapping
from typing import TypeVar

from frostline.drone.coverage import date_of

_Key = TypeVar("_Key")


def keep_highest(known: dict[_Key, int], other: Mapping[_Key, int]) -> None:
    """Update `known`, so that each key has the higher of its two values."""
    known |= {key: max(value, known.get(key, value)) for key, value in other.items()}


def bring_back(times_s: dict[int, int], now_s: float) -> None:
    """Lower each time that is after `now_s` to `now_s`, in whole seconds."""
    times_s.update({mote: date_of(now_s) for mote, at_s in times_s.items() if at_s > now_s})
