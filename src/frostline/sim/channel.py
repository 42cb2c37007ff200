"""The radio channel: who gets a frame, given the links and the faults in force.

It keeps no clock and no queue, and a frame's fate depends only on its sender. So senders may be shared out
among several `Channel`s, each with its own randomness, as long as all are told of every fault and every mote
that stops listening.
"""

import random
from collections.abc import Callable
from typing import Any, NamedTuple

from frostline.formats.survey import FRAME_BYTES

OutLinks = list[tuple[int, float]]  # of one sender: each receiver, and the chance of delivery
Tap = Callable[[float, int, bytes, list[int]], None]  # survey seconds, sender, frame, receivers


class OversizedFrame(Exception):
    """A mote handed its radio more than a frame holds. That is a bug in the mote, so the run stops."""

    def __init__(self, sender: int, size: int) -> None:
        super().__init__(f"mote {sender} sent a frame of {size} bytes; the radio takes {FRAME_BYTES}")


class Duplication(NamedTuple):
    """A frame of one of these senders is heard again with this chance, up to `delay_s` later."""

    senders: frozenset[int]
    chance: float
    delay_s: float


class _Fan:
    """A sender's links, and the same as two lists, for which a draw need not visit each link in memory."""

    def __init__(self, links: OutLinks, ids: list[Any]) -> None:
        alike: dict[object, object] = {}
        pairs: list[Any] = links
        self.links = links
        self.receivers: list[Any] = [ids[receiver] for receiver, _ in links]
        self.deliveries: list[Any] = [alike.setdefault(pair[1], pair[1]) for pair in pairs]


class Channel:
    """A fault impairs it under the fault's number, and takes that back with `remove`."""

    def __init__(self, links: list[OutLinks], rng: random.Random) -> None:
        # One object for each id: every reception looks ids up, and dicts compare by identity first.
        self._ids: list[Any] = list(range(len(links)))  # compiled code would make an `int` anew
        self._links = [list(out) for out in links]
        self._random = rng.random
        self._deaf: set[int] = set()
        self._link_filters: dict[int, Callable[[int, OutLinks], OutLinks]] = {}
        self._frame_filters: dict[int, Callable[[int, OutLinks, float], OutLinks]] = {}
        self._duplications: dict[int, Duplication] = {}
        self._links_now: dict[int, _Fan] = {}  # worked out on first use after a change

    def filter_links(self, number: int, change: Callable[[int, OutLinks], OutLinks]) -> None:
        """`change` takes a sender and its links. It is asked once, so it must not vary with time."""
        self._link_filters[number] = change
        self._links_now.clear()

    def filter_frames(self, number: int, change: Callable[[int, OutLinks, float], OutLinks]) -> None:
        """As `filter_links`, but it is asked for each frame, and also takes the time."""
        self._frame_filters[number] = change

    def duplicate(self, number: int, duplication: Duplication) -> None:
        self._duplications[number] = duplication

    def remove(self, number: int) -> None:
        self._link_filters.pop(number, None)
        self._frame_filters.pop(number, None)
        self._duplications.pop(number, None)
        self._links_now.clear()

    def set_listening(self, mote: int, listening: bool) -> None:
        if listening:
            self._deaf.discard(mote)
        else:
            self._deaf.add(mote)
        self._links_now.clear()

    def receivers(self, sender: int, now_s: float) -> list[int]:
        """Draw who gets one frame."""
        if self._frame_filters:
            return self.draw(self.links(sender, now_s))
        fan, draw = self._fan_of(sender), self._random
        deliveries: list[float] = fan.deliveries
        return [fan.receivers[at] for at in range(len(deliveries)) if draw() < deliveries[at]]

    def links(self, sender: int, now_s: float) -> OutLinks:
        """The sender's links as the faults in force leave them."""
        links = self._fan_of(sender).links
        for change in self._frame_filters.values():
            links = change(sender, links, now_s)
        return links

    def draw(self, links: OutLinks) -> list[int]:
        draw = self._random
        return [receiver for receiver, delivery in links if draw() < delivery]

    def duplicate_delays_s(self, sender: int) -> list[float]:
        """Draw how much later a frame just sent is heard again: by `receivers` of that time, and at no cost
        to the sender, which may be dead by then. A duplicate is not duplicated."""
        if not self._duplications:
            return []
        return [
            self._random() * delay_s
            for senders, chance, delay_s in self._duplications.values()
            if sender in senders and self._random() < chance
        ]

    def _fan_of(self, sender: int) -> _Fan:
        fan = self._links_now.get(sender)
        if fan is None:
            fan = self._links_now[sender] = _Fan(self._filtered_links(sender), self._ids)
        return fan

    def _filtered_links(self, sender: int) -> OutLinks:
        links = [link for link in self._links[sender] if link[0] not in self._deaf]
        for change in self._link_filters.values():
            links = change(sender, links)
        return links
