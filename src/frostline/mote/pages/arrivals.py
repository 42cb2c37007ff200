"""The long messages of which a mote has some fragments (*cars*), and the room that it keeps for the rest.

A message is *admitted* once there is RAM for all of it. That RAM then counts as taken, so the fragments that
have come are not dropped to make room for those that follow. The room *lapses* if the sender falls silent.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.hops import FIRST_CAR, FRAGMENTS_MAX
from frostline.formats.limits import FRAME_BYTES
from frostline.mote.pages.parity import is_parity, recover

ARRIVALS_MAX: Final = 6
_LAPSE_S: Final = 30  # of silence, which outlasts the sender's tries of one link


class Arrival:
    """One message. A fragment that is empty has room, and has yet to come."""

    def __init__(self, sender: int, tag: bytes) -> None:
        self.sender = sender
        self.tag = tag
        self.cars: dict[int, bytes] = {}  # by number
        self.parities: list[bytes] = []  # each takes the room of a fragment that has yet to come
        self.heard_s = 0.0

    def frames_held(self) -> int:
        awaited = list(self.cars.values()).count(b"") if self.parities else 0
        return len(self.cars) + max(len(self.parities) - awaited, 0)

    def add_parity(self, parity: bytes) -> None:
        if self.frames_held() < FRAGMENTS_MAX and not any(one[2] == parity[2] for one in self.parities):
            self.parities.append(parity)

    def missing(self, count: int) -> int:
        """A bit for each of its `count` fragments that has not come, and for which no parity stands in.

        Once there are parities enough, the fragments are worked out from those.
        """
        lost = [at for at in range(count) if not self.cars.get(FIRST_CAR + at)]
        if 0 < len(lost) <= len(self.parities):
            recover(self.cars, count, self.parities)
            return self.missing(count)  # a false parity or fragment may have left some out
        return sum([1 << at for at in lost[len(self.parities) :]])

    def unadmitted(self, count: int) -> list[int]:
        """The numbers of the fragments that have no room."""
        return [number for number in range(FIRST_CAR, FIRST_CAR + count) if number not in self.cars]


class Arrivals:
    """All such messages at one mote."""

    def __init__(self, now_s: Callable[[], float]) -> None:
        self.messages: list[Arrival] = []  # the one that was heard last is last
        self._now_s = now_s

    def held_bytes(self) -> int:
        held = 0
        for one in self.messages:
            held += one.frames_held() * FRAME_BYTES
        return held

    def awaited_from(self, sender: int) -> int:
        """How many fragments from `sender` have room, and have yet to come."""
        return sum([list(one.cars.values()).count(b"") for one in self.messages if one.sender == sender])

    def add(self, sender: int, tag: bytes, train: list[bytes]) -> Arrival:
        """Store the fragments in `train` that have this `tag`, and return their message."""
        known = [one for one in self.messages if one.sender == sender and one.tag == tag]
        arrival = known[0] if known else Arrival(sender, tag)
        for car in train:
            if car[1:2] == tag and is_parity(car):
                arrival.add_parity(car)
            elif car[1:2] == tag and tag:
                arrival.cars[car[0]] = car[2:]
        if len(arrival.cars) > FRAGMENTS_MAX:  # so some are forged
            arrival.cars.clear()
        arrival.heard_s = self._now_s()
        self.messages = [one for one in self.messages if one is not arrival][1 - ARRIVALS_MAX :] + [arrival]
        return arrival

    def release_lapsed(self) -> bool:
        """Drop one message whose room has lapsed, and return whether there was one."""
        if has_lapsed := bool(self.messages) and self._now_s() > self.messages[0].heard_s + _LAPSE_S:
            self.messages.pop(0)
        return has_lapsed
