"""The state of one radio that carries out timed orders, and of what it puts on the air.

A *timed order* tells the radio what to send or listen for, and when. An *emission* is what it then sends.
"""

import math
from typing import Final

from frostline.formats.cc2420 import CHANNELS, air_s
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.orders import Sampling
from frostline.mote.link.timed_orders import (
    ACK_BYTES_MAX,
    ANYONE,
    WAKE_UP_BYTES,
    Action,
    Heard,
    Receive,
    TimedOrder,
    Transmit,
)
from frostline.sim.air import ImpossibleOrder, Radio, check_channel, check_sampling
from frostline.sim.channel import OversizedFrame

# What a radio is doing. It listens in every state from WOKEN on.
OFF: Final = 0  # with no order, or between the last wake-up frame and the first frame
SAMPLING: Final = 1  # off but for the order's samples, if it has any
SENDING: Final = 2
WOKEN: Final = 3  # by a sample that sensed something
ASSESSING: Final = 4
RECEIVING: Final = 5
AWAITING_ACK: Final = 6

_LEAD_MAX: Final = 0xFFFF  # what two bytes of a wake-up frame hold


class CopiedOrder(TimedOrder):
    """The radio's own copy of an order. The outcome names the `original`."""

    def __init__(
        self, original: TimedOrder, sampling: Sampling | None, ack: bytes | None, action: Action | None
    ) -> None:
        super().__init__(sampling, ack, action, int(original.until), bool(original.tells_busy))
        self.original = original


class Emission:
    """One frame on the air, or `count` wake-up frames, whose `frame` is None.

    Whether one of them reaches a listener is drawn when that first matters, and kept in `reached`.
    """

    def __init__(self, sender: int, to: int, channel: int, frame: bytes | None, start_s: float) -> None:
        self.sender = sender
        self.to = to
        self.channel = channel
        self.frame = frame
        self.start_s = start_s
        self.frame_s = air_s(WAKE_UP_BYTES if frame is None else len(frame))
        self.period_s = self.frame_s
        self.end_s = start_s + self.frame_s
        self.count = 1
        self.lead = 0  # the time that the first wake-up frame names
        self.wants_ack = False
        self.is_ack = False
        self.reached: dict[int, bool] = {}  # by the frame's number and the listener
        self.takers: list[tuple[TimedRadio, int]] = []  # who is taking the frame in, and with which serial

    def start_of(self, number: int) -> float:
        return self.start_s + number * self.period_s

    def number_at(self, at_s: float) -> int:
        """The number of the emission's first frame that ends after `at_s`."""
        return max(math.floor((at_s - self.start_s - self.frame_s) / self.period_s) + 1, 0)

    def begun_by(self, at_s: float) -> int:
        return min(max(math.ceil((at_s - self.start_s) / self.period_s), 0), self.count)

    def air_s_by(self, at_s: float) -> float:
        since_s = max(min(at_s, self.end_s) - self.start_s, 0.0)
        whole = math.floor(since_s / self.period_s)
        return whole * self.frame_s + min(since_s - whole * self.period_s, self.frame_s)


class TimedRadio:
    """One radio's state for timed orders. Its `Radio` has the rest: the clock, and what decides
    collisions.
    """

    def __init__(self, radio: Radio) -> None:
        self.radio = radio
        self.mote = radio.mote
        self.hearers: list[TimedRadio] = []  # all to which it has a link, however faint
        self.interferers: list[TimedRadio] = []
        self.state = OFF
        self.serial = 0  # of the state, so that the events of an earlier one are ignored
        self.order: CopiedOrder | None = None
        self.purpose = ""
        self.channel = 0
        self.metered_s = 0.0
        self.emission: Emission | None = None
        self.frames_by_channel = [0] * CHANNELS  # that it has ever sent
        # For the outcome
        self.has_acted = False
        self.heard: list[Heard] = []
        self.frames_sent = 0
        self.on_s = 0.0
        # While it samples. Samples go by their numbers
        self.sampling: Sampling | None = None
        self.first_sample = 0
        self.end_sample = 0  # the first that is left out
        self.unmetered = 0
        self.next_sample = 0  # none before it is still to end
        self.next_sample_s = 0.0
        self.samples_to_noise = 0  # from `unmetered` on, so many are free of noise
        self.plan = 0  # counts the orders under which it has sampled, to tell their events apart
        # While it listens
        self.ready_s = 0.0
        self.received_s = -math.inf  # the end of the last frame, since it takes in one at a time
        self.has_sensed = False
        self.quiet_since_s = 0.0
        self.give_up_s = 0.0
        self.last_s = 0.0
        # While it transmits
        self.frames_at_s = 0.0


def checked_copy(radio: Radio, order: TimedOrder) -> CopiedOrder:
    """Copy `order` for the radio, or raise `ImpossibleOrder` if no radio could carry it out."""
    sampling = order.sampling
    if sampling:
        check_sampling(radio, sampling)
        sampling = Sampling(
            tuple(sampling.channels),
            sampling.first,
            sampling.period,
            sampling.purpose,
            sampling.window_s,
            tuple(sampling.slots),
        )
    action = _checked_action(radio, order.action) if order.action else None
    return CopiedOrder(order, sampling, _checked_ack(radio, order.ack), action)


def _checked_ack(radio: Radio, ack: bytes | None) -> bytes | None:
    if ack is not None and len(ack) > ACK_BYTES_MAX:
        raise ImpossibleOrder(f"mote {radio.mote} ordered an acknowledgement of {len(ack)} bytes")
    return None if ack is None else bytes(ack)


def _checked_action(radio: Radio, a: Action) -> Action:
    check_channel(radio, a.channel)
    check_channel(radio, a.channel + a.hops)
    if isinstance(a, Receive):
        ack = _checked_ack(radio, a.ack)
        at, give_up, until = int(a.at), int(a.give_up), int(a.until)
        return Receive(at, give_up, until, a.sender, a.purpose, a.count, ack, a.channel, int(a.hops))
    if not isinstance(a, Transmit):
        raise ImpossibleOrder(f"mote {radio.mote} ordered an action that the radio does not know")
    frames = [bytes(frame) for frame in a.frames]
    _check_transmit(radio, a, frames)
    return Transmit(
        int(a.at),
        int(a.to),
        frames,
        a.purpose,
        a.assess,
        a.wants_ack,
        int(a.wake_ups),
        int(a.lead),
        a.channel,
        int(a.hops),
    )


def _check_transmit(radio: Radio, action: Transmit, frames: list[bytes]) -> None:
    for frame in frames:
        if len(frame) > FRAME_BYTES:
            raise OversizedFrame(radio.mote, len(frame))
    if not 0 <= action.to <= ANYONE:
        raise ImpossibleOrder(f"mote {radio.mote} addressed a frame to {action.to}")
    if not 0 <= action.wake_ups <= action.lead <= _LEAD_MAX:
        raise ImpossibleOrder(
            f"mote {radio.mote} ordered {action.wake_ups} wake-up frames with a lead of {action.lead}"
        )
    if not frames and (action.wants_ack or not action.wake_ups):
        raise ImpossibleOrder(f"mote {radio.mote} ordered a transmission that lacks a frame")
