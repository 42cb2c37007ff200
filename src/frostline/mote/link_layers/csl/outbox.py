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
        self.misses = 0  # tries that have failed, or found the channel busy
        self.aim: Aim | None = None  # of the next try at a sample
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
            if parcel.replaces:
                self.messages = [other for other in self.messages if other.kind is not parcel.kind]
            self.messages.append(parcel)
            if len(self.messages) > _MESSAGES_EACH_MAX:
                self.messages.pop(0).end(False)

    def holds(self, kind: type) -> bool:
        return any(parcel.kind is kind for parcel in self.messages + (self.sent or []))

    def discard(self, kinds: frozenset[type]) -> None:
        self.train = [parcel for parcel in self.train if parcel.kind not in kinds]
        self.messages = [parcel for parcel in self.messages if parcel.kind not in kinds]
        self.sent = [parcel for parcel in self.sent or () if parcel.kind not in kinds] or None

    def withdraw(self, parcel: Parcel) -> None:
        self.messages = [other for other in self.messages if other is not parcel]
        self.sent = [other for other in self.sent or () if other is not parcel] or None

    def next_messages(self, train_frames: int) -> list[Parcel]:
        """For a call with so many bulk frames. Messages ask about those, so never overtake them.

        A message with cars goes alone, since it is lost if they all are.
        """
        if self.sent is not None:
            return self.sent
        room = MESSAGES_BYTES if train_frames >= len(self.train) else 0
        messages: list[Parcel] = []
        for parcel in self.messages:
            room -= len(parcel.frame) + 1
            if room < 0 or (parcel.cars and (train_frames or messages)):
                break
            messages.append(parcel)
            if parcel.cars:
                break
        return messages

    def note_sent(self, messages: list[Parcel]) -> None:
        """They may have arrived, so every retransmission carries just those that are still wanted."""
        if self.sent is None:
            sent = []
            for parcel in messages:
                if parcel in self.messages:
                    self.messages.remove(parcel)
                    sent.append(parcel)
            self.sent = sent or None

    def first(self) -> Parcel | None:
        waiting = self.sent or self.messages
        return waiting[0] if waiting else None

    def note_acknowledged(self, note: int = 0) -> None:
        for parcel in self.sent or ():
            parcel.ack_note, parcel.misses = note, self.tries
            parcel.end(True)
        self.sent = None
        self.is_keep_alive = False
        self.tries = self.misses = 0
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
        if is_long(parcel):
            has_room = self._frames_free(parcel.is_relayed) > 0
        else:
            count, size = 1, len(parcel.frame)
            for queue in self.queues.values():
                for other in queue.messages + (queue.sent or []):
                    count, size = count + 1, size + len(other.frame)
            has_room = count <= MESSAGES_MAX and size <= MESSAGES_BYTES_MAX
            if parcel.cars:
                parcel.cars = parcel.cars[: min(self._frames_free(parcel.is_relayed), TRAIN_FRAMES)]
        if has_room:
            self.queue_for(mote).add(parcel)
        else:
            parcel.end(False)

    def _frames_free(self, are_relayed: bool) -> int:
        free = RELAYED_FRAMES_MAX if are_relayed else TRAIN_FRAMES_MAX
        for queue in self.queues.values():
            free -= sum([other.is_relayed for other in queue.train]) if are_relayed else len(queue.train)
            for other in queue.messages + (queue.sent or []):
                if other.is_relayed or not are_relayed:
                    free -= len(other.cars)
        return max(free, 0)

    def give_up(self, mote: int) -> None:
        if queue := self.queues.pop(mote, None):
            for parcel in (queue.sent or []) + queue.messages:
                parcel.end(False)
