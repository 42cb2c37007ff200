"""Give orders to timed radios, and read their outcomes."""

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import FOREVER, Sampling
from frostline.mote.link.timed_orders import Action, Outcome, Receive, TimedOrder, Transmit
from tests.support.scripted_radios import Radios

SECOND = TICKS_PER_S
FRAME = bytes(range(40))


def act(action: Action) -> TimedOrder:
    return TimedOrder(None, None, action, FOREVER)


def send(at: int = SECOND, to: int = 1, frames: list[bytes] | None = None, **more) -> TimedOrder:
    return act(Transmit(at, to, [FRAME] if frames is None else frames, "sent", **more))


def receive(at: int = SECOND - 20, sender: int = 0, for_ticks: int = 1_000, **more) -> TimedOrder:
    return act(Receive(at, at + for_ticks, at + for_ticks, sender, "received", **more))


def sample(first: int = SECOND - 5, ack=None, action=None, until: int = FOREVER, period=SECOND) -> TimedOrder:
    return TimedOrder(Sampling((0,), first, period, "samples"), ack, action, until)


def outcome(radios: Radios, mote: int) -> Outcome:
    ((_, result),) = radios.told[mote]
    assert isinstance(result, Outcome)
    return result


def frames(radios: Radios, mote: int) -> list[bytes]:
    return [heard.frame for _, result in radios.told[mote] for heard in result.heard]
