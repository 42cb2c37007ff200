"""How long the drone waits for a mote."""

from collections import deque
from itertools import islice, repeat
from types import SimpleNamespace

from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneRadio, DroneTraffic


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


class SlowMote(DroneTraffic):
    """The link to mote 7, which takes 2 s over each request, and over each repeat of it."""

    def __init__(self) -> None:
        super().__init__()
        self.at_s = 0.0
        self.replies: deque[tuple[float, bytes]] = deque()

    def now_s(self) -> float:
        return self.at_s

    _link_s = now_s

    def _send(self, payload: bytes, to: int) -> None:
        begun_s = max(self.at_s, self.replies[-1][0] if self.replies else 0)
        if to == 7 and begun_s < self.at_s + 5:  # a request is valid for so long
            self.replies.append((begun_s + 2, payload))

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        if not self.replies or self.replies[0][0] > until_s:
            self.at_s = until_s
            return None
        self.at_s, payload = self.replies.popleft()
        return 7, payload

    def is_answered(self, mote: int, request: bytes) -> bool:
        return any(request in self.ask(mote, request) for _ in range(16))


def test_a_mote_that_replied_after_it_was_given_up_is_waited_for_the_next_time() -> None:
    link = SlowMote()
    assert not link.is_answered(7, b"first")
    while link.replies:
        link.call(())
    assert link.is_answered(7, b"second")


def test_silence_alone_does_not_lengthen_the_wait() -> None:
    link = SlowMote()
    assert not any(link.is_answered(8, b"request") for _ in range(3)) and link.now_s() < 5
