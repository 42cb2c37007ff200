"""*Timed orders*: instructions that a radio carries out alone, too quickly for the mote's own code to take
part.

A `TimedOrder` says: take these *samples* (brief listens to the channel), and at a given tick do one *action*,
`Transmit` or `Receive`. It ends with one `Outcome`, after which the radio is off until the next order. Times
are ticks of the mote's own clock, and everything is on the drone's channel unless an order says otherwise. A
*wake-up frame* is a short frame that tells a sampling neighbour when the real one will come.

An order may be replaced by another, which takes effect once the processor has got it to the radio. If the old
one has begun its action or a reception by then, or has ended, the new one is dropped. So every outcome names
its order, and cancels any other that was given before the mote learned of it.

These are plain classes because the simulator makes millions of them.
"""

from collections.abc import Sequence
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.limits import MOTES_MAX
from frostline.mote.link.orders import Order, Result, Sampling

ANYONE: Final = MOTES_MAX  # as a frame's destination address
ACK_BYTES_MAX: Final = 16
WAKE_UP_BYTES: Final = 4  # the callee, and the time left until the rendezvous in units of WAKE_UP_TICKS
WAKE_UP_TICKS: Final = 32  # from one wake-up frame to the next, which leaves a gap shorter than a sample
WOKEN_QUIET_TICKS: Final = 48  # so that one wake-up frame may be lost
HOP_TICKS: Final = 128  # from an action to its repeat on the next channel


class Action:
    """Something that the radio does at the tick `at`. If it cannot wake in time, the action is missed.

    It is then repeated `hops` times, each HOP_TICKS later and on the next channel, with the radio off in
    between. The outcome has all that was heard. The first repeat that cannot begin in time ends the order.
    """

    def __init__(self, at: int, purpose: str, channel: int, hops: int) -> None:
        self.at = at
        self.purpose = purpose
        self.channel = channel
        self.hops = hops


class Transmit(Action):
    """Send these frames to `to`, a turnaround apart. The first byte goes on the air at `at`.

    Before that come `wake_ups` wake-up frames, of which the first begins `lead` times WAKE_UP_TICKS before
    `at`. The radio sleeps between the last of them and `at`, if there is time.

    With `assess` it takes a sample just before it first sends, and sends nothing if it senses anything. With
    `wants_ack` the last frame asks for an acknowledgement, and the radio listens for as long as one may take.
    """

    def __init__(
        self,
        at: int,
        to: int,
        frames: Sequence[bytes],
        purpose: str,
        assess: bool = False,
        wants_ack: bool = False,
        wake_ups: int = 0,
        lead: int = 0,
        channel: int = DRONE_CHANNEL,
        hops: int = 0,
    ) -> None:
        super().__init__(at, purpose, channel, hops)
        self.to = to
        self.frames = frames
        self.assess = assess
        self.wants_ack = wants_ack
        self.wake_ups = wake_ups
        self.lead = lead


class Receive(Action):
    """An action: listen from `at` for frames of `sender` to this mote or to anyone, ignoring wake-up frames.

    It ends with the `count`-th frame, or at the tick `until`, or at `give_up` if it has sensed nothing by
    then. A frame for this mote that asks for it is answered with `ack`, unless that is None, and that ends it
    too.
    """

    def __init__(
        self,
        at: int,
        give_up: int,
        until: int,
        sender: int,
        purpose: str,
        count: int = 1,
        ack: bytes | None = None,
        channel: int = DRONE_CHANNEL,
        hops: int = 0,
    ) -> None:
        super().__init__(at, purpose, channel, hops)
        self.give_up = give_up
        self.until = until
        self.sender = sender
        self.count = count
        self.ack = ack


class TimedOrder(Order):
    """An order to take samples until the `action` is due, or until the tick `until` if there is no action.

    A sample that senses something keeps the radio on until a frame arrives, or the channel has been quiet for
    WOKEN_QUIET_TICKS, or two of the longest frames could have passed. Then:

    - A frame or a wake-up frame for this mote, or for anyone, ends the order, and its action is not begun. A
      frame that asks for an acknowledgement is first answered with `ack`, unless that is None.
    - After a frame for another mote, or no frame at all, the samples go on. But either ends an order that
      `tells_busy`.

    A sample that would run into the action is left out. If a reception does, the action is missed.
    """

    def __init__(
        self,
        sampling: Sampling | None,
        ack: bytes | None,
        action: Action | None,
        until: int,
        tells_busy: bool = False,
    ) -> None:
        self.sampling = sampling
        self.ack = ack
        self.action = action
        self.until = until
        self.tells_busy = tells_busy


class Heard:
    """A frame that the radio received, whose first byte came at `tick`.

    If it is a wake-up frame, `rendezvous` is the tick at which it says the real frame will come.
    """

    def __init__(self, sender: int, to: int, frame: bytes, tick: int, rendezvous: int | None = None) -> None:
        self.sender = sender
        self.to = to
        self.frame = frame
        self.tick = tick
        self.rendezvous = rendezvous


class Outcome(Result):
    """How a `TimedOrder` ended. After a pause or a jump of the clock the mote gets `orders.LATE` instead."""

    def __init__(self, order: TimedOrder) -> None:
        super().__init__()
        self.order = order
        self.has_acted = False  # the action was begun, and `heard` is of the action and not of a sample
        self.was_missed = False  # the action's time had passed before the radio could begin it
        self.was_busy = (
            False  # a `Transmit` assessed the channel and sent nothing, or a sample sensed in vain
        )
        self.heard: list[Heard] = []  # after a `Transmit`, the acknowledgement
        self.frames_sent = 0  # an acknowledgement is one, and a wake-up frame is not
        self.on_s = 0.0  # for which the radio has been on since the last outcome, whatever for
        self.celsius: int | None = None  # the board's temperature, if it has a thermometer
