"""The frames that wait to be sent to each neighbour, and how they are grouped into calls.

A *call* is the frame that opens an exchange with a sleeping neighbour, and can carry a few short messages. A
*parcel* is one message. If it is long, its fragments (*cars*) follow the call in a burst. A *bulk* frame
carries readings or shares.
"""

from math import inf
from typing import Final

from frostline.formats.csl import MESSAGES_BYTES
from frostline.formats.ordering import dict_in_order
from frostline.mote.link.mac import Parcel
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.aim import Aim

TRAIN_FRAMES: Final = 56  # so that a train is over within a quarter of a second
# Frames that wait, for all neighbours together. These are what the mote's RAM has room for.
MESSAGES_MAX: Final = 28
MESSAGES_BYTES_MAX: Final = 1_000  # in those
TRAIN_FRAMES_MAX: Final = 128  # that could be made again as they go
RELAYED_FRAMES_MAX: Final = 24  # that could not
_MESSAGES_EACH_MAX: Final = 6


class Queue:
    """The parcels that wait for one neighbour.

    A parcel is retransmitted until it is acknowledged, and its cars are then sent once.
    """

    def __init__(self) -> None:
        self.parcels: list[Parcel] = []
        self.sent = 0  # the first so many were in a call that has yet to be acknowledged
        self.is_keep_alive = False  # the call is due even if nothing waits
        self.tries = 0
        self.tries_max = 0  # of such a call, if it matters little. Failing then says nothing of the neighbour
        self.has_missed = False  # a try has failed, or found the channel busy
        self.aim: Aim | None = None  # of the next try at a sample
        self.call: Step | None = None  # that try, until anything changes
        self.missed_on = 0  # the channel of the last try that failed
        self.is_slow = False  # it is at a slow sample
        self.slow_try_at = -inf  # the last such that has failed, until its follow-up samples have been tried
        self.not_before = -inf

    def withdraw(self, parcel: Parcel) -> None:
        if parcel in self.parcels:
            self.sent -= self.parcels.index(parcel) < self.sent
            self.parcels.remove(parcel)
            self.call = None

    def next_parcels(self) -> list[Parcel]:
        """The parcels to put in the next call.

        A parcel with cars goes alone, since the call counts as lost if all its cars are.
        """
        parcels = self.parcels
        if self.sent or len(parcels) < 2:
            return parcels[: self.sent or 1]
        room, count = MESSAGES_BYTES, 0
        for parcel in parcels:
            room -= len(parcel.frame) + 1
            if room < 0 or parcel.cars:
                break
            count += 1
        return parcels[: count or 1]

    def note_sent(self, parcels: list[Parcel]) -> None:
        """Record that these `parcels` went in a call.

        A retransmission may carry no others, since the neighbour would take it for a repeat if the first had
        arrived.
        """
        self.sent = 0
        for parcel in parcels:
            self.sent += parcel in self.parcels

    def note_acknowledged(self, note: int = 0) -> None:
        for _ in range(self.sent):
            parcel = self.parcels.pop(0)
            parcel.ack_note, parcel.misses = note, self.tries
            parcel.end(True)
        self.sent = self.tries = 0
        self.is_keep_alive = self.has_missed = False
        self.aim = self.call = None
        self.not_before = self.slow_try_at = -inf


class Outbox:
    """A queue for each neighbour that is to be called."""

    def __init__(self) -> None:
        self.queues: dict[int, Queue] = dict_in_order()

    def queue_for(self, mote: int) -> Queue:
        """Return the queue for `mote`, new if need be. Its planned call is dropped, since it is about to
        change.
        """
        queue = self.queues[mote] = self.queues.get(mote) or Queue()
        queue.call = None
        return queue

    def add(self, mote: int, parcel: Parcel) -> None:
        """Queue `parcel` for `mote`, or drop it if the queue is full.

        A frame that is bulk or too long for a call is sent as a car, after an empty call.
        """
        queue = self.queue_for(mote)
        waiting = queue.parcels
        if parcel.is_bulk or len(parcel.frame) >= MESSAGES_BYTES:
            if not self._cars_free(parcel.is_relayed) or any(parcel.frame in one.cars for one in waiting):
                return
            last = waiting[-1] if len(waiting) > queue.sent else parcel
            if not last.frame and last.is_relayed == parcel.is_relayed and len(last.cars) < TRAIN_FRAMES:
                last.cars = list(last.cars) + [parcel.frame]
                return
            cars = [parcel.frame]
            parcel = Parcel(b"", parcel.kind, is_relayed=parcel.is_relayed)
            parcel.cars = cars
        elif parcel.cars:
            parcel.cars = parcel.cars[: min(self._cars_free(parcel.is_relayed), TRAIN_FRAMES)]
        elif waiting and not parcel.on_end and any(parcel.frame == one.frame for one in waiting):
            return
        count, size = 1, len(parcel.frame)
        for other in self.queues.values():
            for one in other.parcels:
                count, size = count + 1, size + len(one.frame)
        if count <= MESSAGES_MAX and size <= MESSAGES_BYTES_MAX and len(waiting) < _MESSAGES_EACH_MAX:
            waiting.append(parcel)
        else:
            parcel.end(False)

    def _cars_free(self, are_relayed: bool) -> int:
        free = RELAYED_FRAMES_MAX if are_relayed else TRAIN_FRAMES_MAX
        for queue in self.queues.values():
            for parcel in queue.parcels:
                if parcel.is_relayed or not are_relayed:
                    free -= len(parcel.cars)
        return max(free, 0)

    def give_up(self, mote: int) -> None:
        if queue := self.queues.pop(mote, None):
            for parcel in queue.parcels:
                parcel.end(False)
