"""The messages between a mote's computer (the *host*) and its radio co-processor (docs/porting.md).

The two speak alternately. The co-processor sends a `Report` of what has happened, and repeats it until it has
the host's `Reply`. That may carry an *order*, which tells the radio what to send or listen for, and when. A
*session* lasts until either side restarts. The module also has the timing of a drone's visit.
"""

from typing import Annotated

from msgspec import Meta

from frostline.device.coprocessor.orders import (
    Address,
    Fields,
    Frame,
    Frames,
    Number,
    OrderFields,
    OutcomeFields,
    Tick,
)
from frostline.device.eui64 import EUI64_BYTES

VERSION = 4

# A radio that has heard the drone is *alert*: it samples often, so that a short train reaches it.
ALERT_S = 30.0  # after the drone's last wake-up frame. A drone that is silent for longer calls again
ALERT_PERIOD_S = 1 / 32  # on for 1.1% of the time
# All that it spends on the drone's frames comes out of a *credit*. The host adds to that, and so does time.
CREDIT_MAX_S = 4.0  # which an hour adds too. Twice this fits in what 1,500 frames leave of the 72 s


class Hello(Fields, frozen=True, tag=1):
    """The message by which the host begins a session, under a random number.

    `tick` is the time, for a co-processor that has none.
    """

    version: Number
    session: Number
    address: Address
    tick: Tick


class Ask(Fields, frozen=True, tag=2):
    """The host's request that the co-processor send a report now, so that the host learns the time."""

    session: Number


class Burst(Fields, frozen=True):
    """Frames of a drone's visit for the co-processor to send at once, from a mote to the drone or the other
    way.
    """

    to: Address
    frames: Frames


class Reply(Fields, frozen=True, tag=3):
    """The host's answer to the report with this serial number. If it carries an order, that gets the same
    number.
    """

    session: Number
    serial: Number
    alarm: Tick  # at which the host wants a report
    order: OrderFields | None
    burst: Burst | None
    credit_s: Annotated[float, Meta(ge=0, le=CREDIT_MAX_S)] = 0.0


class VisitFrame(Fields, frozen=True):
    """A frame from the drone to a mote, or from a mote to the drone."""

    sender: Address
    frame: Frame


class Report(Fields, frozen=True, tag=4):
    """The co-processor's message with its time and any events.

    Serial numbers count from 1 in each session.
    """

    session: Number
    serial: Number
    tick: Tick
    outcome: OutcomeFields | None
    visit_frame: VisitFrame | None
    wants_credit: bool = False
    eui64: Annotated[bytes, Meta(min_length=EUI64_BYTES, max_length=EUI64_BYTES)] | None = (
        None  # in the first
    )


class NoSession(Fields, frozen=True, tag=5):
    """The co-processor's notice that it has been reset, or does not know the host's session or version."""

    version: Number


Message = Hello | Ask | Reply | Report | NoSession
