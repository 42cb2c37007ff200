"""How long the drone waits for a mote."""

from itertools import islice, repeat
from types import SimpleNamespace

from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneRadio


def link_hearing(frames) -> DroneRadio:
    radio = SimpleNamespace(send=lambda *_: None, receive=lambda: (7, next(frames)))
    return DroneRadio(radio, SurveyClock(0))


def test_replies_that_come_twice_lengthen_the_wait_and_others_shorten_it_again() -> None:
    link = link_hearing(iter([b"twice"] * 5 + [bytes([number]) * 5 for number in range(99)]))
    least_s = link.quiet_s
    waits_s = []
    for _ in range(104):
        next(link.ask(7, b"request"))
        waits_s.append(link.quiet_s)
    assert waits_s[0] == waits_s[-1] == least_s and waits_s[4] > 4 * least_s


def test_a_mote_that_never_stops_sending_does_not_keep_the_drone() -> None:
    assert len(list(islice(link_hearing(repeat(b"noise")).ask(7, b"request"), 1_000))) < 1_000
