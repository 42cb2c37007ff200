"""The air between the motes: who gets a frame, given the links and the faults in force.

It keeps no clock and no queue, and a frame's fate depends only on its sender. So senders may be shared out
among several `Channel`s, each with its own randomness, as long as all are told of every fault and every mote
that stops listening.
"""

import random

from frostline.formats.survey import FRAME_BYTES
from frostline.testbed.fading import Fading, FadingLinks
from frostline.testbed.scenario.resolved import Fault, Links

RADIO_FAULTS = ("partition", "loss", "fade", "echo")


class OversizedFrame(Exception):
    """A mote handed its radio more than a frame holds. That is a bug in the mote, so the run stops."""

    def __init__(self, sender: int, size: int) -> None:
        super().__init__(f"mote {sender} sent a frame of {size} bytes; the radio takes {FRAME_BYTES}")


class Channel:
    def __init__(self, links: Links, rng: random.Random) -> None:
        # One object for each id: every reception looks ids up, and dicts compare by identity first.
        ids = list(range(len(links)))
        self._links = [[(ids[receiver], delivery) for receiver, delivery in out] for out in links]
        self._random = rng.random
        self._deaf: set[int] = set()
        self._filters: dict[Fault, frozenset[int]] = {}
        self._echoes: list[tuple[Fault, frozenset[int]]] = []
        self._fades: dict[Fault, FadingLinks] = {}
        self._links_now: dict[int, list[tuple[int, float]]] = {}  # worked out on first use after a change

    def begin(self, fault: Fault) -> None:
        """Put one of `RADIO_FAULTS` in force."""
        if fault.kind == "echo":
            self._echoes.append((fault, frozenset(fault.motes)))
        elif fault.kind == "fade":
            fading = Fading(fault.chance, fault.spell_s, fault.seed)
            self._fades[fault] = FadingLinks(fading, frozenset(fault.motes))
        else:
            self._filters[fault] = frozenset(fault.motes)
            self._links_now.clear()

    def end(self, fault: Fault) -> None:
        self._echoes = [entry for entry in self._echoes if entry[0] != fault]
        self._filters.pop(fault, None)
        self._fades.pop(fault, None)
        self._links_now.clear()

    def set_listening(self, mote: int, listening: bool) -> None:
        if listening:
            self._deaf.discard(mote)
        else:
            self._deaf.add(mote)
        self._links_now.clear()

    def receivers(self, sender: int, now_s: float) -> list[int]:
        """Draw who gets one frame."""
        links = self._links_now.get(sender)
        if links is None:
            links = self._links_now[sender] = self._filter_links(sender)
        if self._fades:
            links = self._alive(sender, links, now_s)
        draw = self._random
        return [receiver for receiver, delivery in links if draw() < delivery]

    def echo_delays_s(self, sender: int) -> list[float]:
        """Draw how much later a frame just sent is heard again: by `receivers` of that time, and at no cost
        to the sender, which may be dead by then. An echo has no echo."""
        if not self._echoes:
            return []
        return [
            self._random() * fault.delay_s
            for fault, motes in self._echoes
            if sender in motes and self._random() < fault.chance
        ]

    def _alive(self, sender: int, links: list[tuple[int, float]], now_s: float) -> list[tuple[int, float]]:
        for fade in self._fades.values():
            links = [link for link in links if not fade.is_dead(sender, link[0], now_s)]
        return links

    def _filter_links(self, sender: int) -> list[tuple[int, float]]:
        links = [link for link in self._links[sender] if link[0] not in self._deaf]
        for fault, motes in self._filters.items():
            if fault.kind == "partition":
                links = [link for link in links if (link[0] in motes) == (sender in motes)]
            else:
                links = [
                    (
                        receiver,
                        delivery * (1 - fault.loss) if sender in motes or receiver in motes else delivery,
                    )
                    for receiver, delivery in links
                ]
        return links
