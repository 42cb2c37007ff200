"""Trains that several neighbours hear at once, by appointment.

At a fork of the backbone, a train for each peer would take more frames than the budget has. So the sender
first calls each with an *invitation*, which gives the schedule time of the part that it needs.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.frames import Coded
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import FOREVER, WAKE_TICKS, Listen, Send, Sleep, ticks
from frostline.rivals.polling.backlog import TRAIN_FRAMES, Entry
from frostline.rivals.polling.frame import Invitation, is_poll_frame
from frostline.rivals.polling.schedule_time import CYCLE
from frostline.rivals.polling.turns import TurnTaker, exact_air_ticks

CLEAR: Final = ticks(0.05)  # before an appointment, in which no call begins
_APPOINTMENTS_MAX: Final = 4
_NOTICE_MAX: Final = ticks(20)


class Appointment(NamedTuple):
    """To hear a train of that sender from one tick to another, or to send one."""

    begins: int
    ends: int
    sender: int


class Sharer(TurnTaker):
    """What waits for an invited neighbour is held until the train has gone, since it may ask about it."""

    shares_bursts = True

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.appointments: list[Appointment] = []  # in order of time
        self._train: list[bytes] = []
        self._invited: list[int] = []
        self._held: list[Entry] = []

    def can_share(self) -> bool:
        return not self._train

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        burst = burst[:TRAIN_FRAMES]
        peers = sorted({peer for _, to in burst for peer in to})
        if not peers:
            return
        begins = self.now + ticks(self.latency_s(peers[0]) * (len(peers) + 3) / 4)
        air = exact_air_ticks(len(burst[0][0]))
        for other in self.appointments:
            if other.begins - CLEAR < begins + len(burst) * air and begins < other.ends + CLEAR:
                begins = other.ends + CLEAR
        self._train = [frame for frame, _ in burst]
        self._invited = peers
        self._book(Appointment(begins, begins + int(len(burst) * air), self._mote))
        for peer in peers:
            places = [place for place, (_, to) in enumerate(burst) if peer in to]
            time = round(self.time.at(begins) + places[0] * air) % CYCLE
            invitation = Invitation(time, round((places[-1] + 1 - places[0]) * air))
            self.backlog.entries.insert(0, Entry(invitation.pack(), Invitation, peer))
        self.has_news = True

    def enqueue(self, entry: Entry) -> None:
        if entry.peer in self._invited and entry.kind is not Coded:
            self._held.append(entry)
        else:
            super().enqueue(entry)

    def take(self, sender: int, frame: bytes) -> None:
        if not (invitation := Invitation.opened(frame)):
            super().take(sender, frame)
            return
        guard = int(2 * self.time.latest.error(self.now))
        begins = self.now + int(self.time.offset(self.now, invitation.time))
        if 0 < begins - self.now < _NOTICE_MAX and len(self.appointments) < _APPOINTMENTS_MAX:
            self._book(Appointment(begins - guard, begins + invitation.ticks + guard, sender))

    def _book(self, appointment: Appointment) -> None:
        others = [other for other in self.appointments if other.sender != appointment.sender]
        self.appointments = sorted([*others, appointment])

    def keep_appointment(self) -> Steps:
        """Keep the first, which is due or nearly so. A sender that is late still serves in part."""
        begins, ends, sender = self.appointments.pop(0)
        channel = self.turn_channel(sender)
        if 0 < begins - WAKE_TICKS - self.now <= CLEAR:
            yield Sleep((), begins - WAKE_TICKS)
        if sender == self._mote:
            train = self._train[: self._budget.bulk_left()]
            if train and 0 < ends - self.now < TICKS_PER_S:
                yield Send(channel, 0, train, "trains")
            self._release()
            return
        while 0 < ends - self.now < TICKS_PER_S:
            result = yield Listen(channel, FOREVER, ends - self.now, "trains")
            if result.sender == sender and not is_poll_frame(result.frame):
                self.deliver(sender, result.frame)

    def _release(self) -> None:
        self.backlog.remove([entry for entry in self.backlog.entries if entry.kind is Invitation])
        self._train = []
        self._invited = []
        for entry in self._held:
            self.backlog.add(entry)
        self._held = []

    def forget_appointments(self) -> None:
        self.appointments = []
        self._release()
