"""The frames that wait for each neighbour, and how they are cut into exchanges."""

from math import inf
from typing import Final

from frostline.formats.csl import MESSAGES_BYTES
from frostline.formats.ordering import dict_in_order
from frostline.mote.link.mac import Parcel
from frostline.mote.link_layers.csl.aim import Aim

TRAIN_FRAMES: Final = 56  # so that a train is over within a quarter of a second
# Frames that wait, for all neighbours together. These are what the mote's RAM has room for.
MESSAGES_MAX: Final = 28
MESSAGES_BYTES_MAX: Final = 1_000  # in those
TRAIN_FRAMES_MAX: Final = 128  # that could be made again as they go
RELAYED_FRAMES_MAX: Final = 32  # that could not
_MESSAGES_EACH_MAX: Final = 6


class Queue:
    """For one neighbour. A message is retransmitted until it is acknowledged, and a train is sent once."""

    def __init__(self) -> None:
        self.train: list[Parcel] = []
        self.messages: list[Parcel] = []
        self.sent: list[Parcel] | None = None  # the messages of a call that has yet to be acknowledged
        self.is_brief = False  # what waits is worth only a try or two
        self.is_keep_alive = False  # the call is due even if nothing waits
        self.tries = 0
        self.has_clashed = False  # a try has failed, or found the channel busy
        self.aim: Aim | None = None  # of the next try
        self.is_slow = False  # that is at a slow sample
        self.slow_try_at = -inf  # the last such that has failed, until its follow-up samples have been tried
        self.not_before = -inf

    @property
    def is_empty(self) -> bool:
        return not (self.train or self.messages or self.sent)

    def add(self, parcel: Parcel) -> None:
        self.is_brief = False
        if is_long(parcel):
            if parcel not in self.train:
                self.train.append(parcel)
        elif parcel not in self.messages and parcel not in (self.sent or ()):
            kept = [other for other in self.messages if not (parcel.replaces and other.kind is parcel.kind)]
            self.messages = (kept + [parcel])[-_MESSAGES_EACH_MAX:]

    def holds(self, kind: type) -> bool:
        return any(parcel.kind is kind for parcel in self.messages + (self.sent or []))

    def discard(self, kinds: frozenset[type]) -> None:
        self.train = [parcel for parcel in self.train if parcel.kind not in kinds]
        self.messages = [parcel for parcel in self.messages if parcel.kind not in kinds]
        self.sent = [parcel for parcel in self.sent or () if parcel.kind not in kinds] or None

    def next_messages(self, train_frames: int) -> list[Parcel]:
        """For a call with so long a train. Messages ask about earlier frames, so never overtake them."""
        if self.sent is not None:
            return self.sent
        room = MESSAGES_BYTES if train_frames >= len(self.train) else 0
        messages = []
        for parcel in self.messages:
            room -= len(parcel.frame) + 1
            if room < 0:
                break
            messages.append(parcel)
        return messages

    def note_sent(self, messages: list[Parcel]) -> None:
        """They may have arrived, so every retransmission carries just these."""
        self.messages = [parcel for parcel in self.messages if parcel not in messages]
        self.sent = messages or None

    def note_acknowledged(self) -> None:
        for parcel in self.sent or ():
            parcel.is_acknowledged = True
        self.sent = None
        self.is_keep_alive = self.has_clashed = False
        self.tries = 0
        self.aim = None
        self.not_before = self.slow_try_at = -inf


def is_long(parcel: Parcel) -> bool:
    return parcel.is_bulk or len(parcel.frame) >= MESSAGES_BYTES


class Outbox:
    """A queue for each neighbour that is to be called."""

    def __init__(self) -> None:
        self.queues: dict[int, Queue] = dict_in_order()

    def queue_for(self, mote: int) -> Queue:
        if mote not in self.queues:
            self.queues[mote] = Queue()
        return self.queues[mote]

    def add(self, mote: int, parcel: Parcel) -> None:
        if self._has_room(parcel):
            self.queue_for(mote).add(parcel)

    def _has_room(self, parcel: Parcel) -> bool:
        queues = self.queues.values()
        if not is_long(parcel):
            sizes = [len(other.frame) for queue in queues for other in queue.messages + (queue.sent or [])]
            return len(sizes) < MESSAGES_MAX and sum(sizes) + len(parcel.frame) <= MESSAGES_BYTES_MAX
        if parcel.is_relayed:
            return sum([other.is_relayed for queue in queues for other in queue.train]) < RELAYED_FRAMES_MAX
        return sum([len(queue.train) for queue in queues]) < TRAIN_FRAMES_MAX
