"""How long the drone waits for a mote."""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import count, islice, pairwise, repeat
from types import SimpleNamespace

import pytest

from frostline.device import drone_radio
from frostline.device.clock import SurveyClock
from frostline.device.coprocessor import drone
from frostline.device.drone_radio import DroneRadio, DroneTraffic
from frostline.formats.cc2420 import TICKS_PER_S


def expect(link: DroneTraffic, mote: int, request: bytes) -> None:
    """A reply has a valid MAC if it begins with its request."""
    link.expect(mote, SimpleNamespace(is_answered_by=lambda frame: frame.startswith(request)))


def link_hearing(frames: Iterator[bytes]) -> DroneRadio:
    radio = SimpleNamespace(send=lambda *_: None, receive=lambda: (7, next(frames)))
    link = DroneRadio(lambda: radio, SurveyClock(0))
    expect(link, 7, b"request")
    return link


def waits_s(frames: Iterable[bytes], tries: int) -> list[float]:
    """After each try, which ends at the first new frame."""
    link = link_hearing(iter(frames))
    return [link.quiet_s, *(link.quiet_s for _ in range(tries) if next(link.ask(7, b"request")))]


def replies(numbers: Iterable[int]) -> Iterator[bytes]:
    return (b"request %d" % number for number in numbers)


def test_replies_that_come_twice_lengthen_the_wait_and_others_shorten_it_again() -> None:
    least_s, *later_s = waits_s(replies([0, 0, 1, 1, 2, 2, 3, 3, *range(4, 104)]), 104)
    assert later_s[0] == later_s[-1] == least_s and later_s[4] > 4 * least_s


def test_frames_with_no_mac_do_not_lengthen_it() -> None:
    frames = (frame for reply in replies(count()) for frame in (b"xx", b"xx", reply))
    assert len(set(waits_s(frames, 10))) == 1


def test_nor_do_recordings_of_a_reply_that_was_asked_for_once() -> None:
    link = link_hearing(replies([0] * 9 + [1]))
    least_s = link.quiet_s
    assert len(list(islice(link.ask(7, b"request"), 2))) == 2 and link.quiet_s == least_s


def test_a_mote_that_never_stops_sending_does_not_keep_the_drone() -> None:
    for frames in repeat(b"noise"), repeat(b"request"), replies(count()):
        assert len(list(islice(link_hearing(frames).ask(7, b"request"), 1_000))) < 1_000


@pytest.mark.parametrize("has_waited", [False, True], ids=["real", "emulated, and waiting"])
def test_a_pause_shows_though_the_coprocessors_report_is_from_before_it(monkeypatch, has_waited) -> None:
    now = SimpleNamespace(uptime_s=0, tick=0)
    pauses_s = iter([0, 0, 40])

    def wait(*_: object) -> SimpleNamespace:
        report, pause_s = SimpleNamespace(tick=now.tick, visit_frame=None), next(pauses_s, 0)
        now.uptime_s += pause_s
        now.tick += 0 if has_waited else pause_s * TICKS_PER_S
        return report

    monkeypatch.setattr(drone_radio, "uptime_s", lambda: now.uptime_s)
    session = SimpleNamespace(wait=wait, reply=lambda *_: None, may_have_set_it_behind=lambda *_: False)
    monkeypatch.setattr(drone, "Session", lambda *_: session)
    link = drone.CoprocessorDrone(object, SurveyClock(0))
    link.take_off(bool, 0)
    for _ in range(4):
        link.now_s()
    assert link.may_have_missed_motes == ("stood still for 40 s" in link.trouble) == (not has_waited)


@pytest.mark.parametrize("takes_the_time", [False, True], ids=["for good", "but for each Hello"])
@pytest.mark.parametrize("crawls", [False, True])
def test_a_call_ends_though_the_coprocessors_clock_has_stopped(monkeypatch, takes_the_time, crawls) -> None:
    now = SimpleNamespace(uptime_s=0, tick=1)

    def wait(clock_s: float, due_in_s: float, *_: object) -> SimpleNamespace:
        now.uptime_s += due_in_s + 0.1
        now.tick = max(now.tick + crawls, int(clock_s * TICKS_PER_S) * takes_the_time)
        assert now.uptime_s < 600, "it waits for ever"
        return SimpleNamespace(tick=now.tick, visit_frame=None)

    monkeypatch.setattr("time.clock_gettime", lambda _: now.uptime_s)
    monkeypatch.setattr(SurveyClock, "now_s", lambda _: now.uptime_s)
    monkeypatch.setattr("time.sleep", lambda seconds: wait(0, seconds))
    session = SimpleNamespace(wait=wait, reply=lambda *_: None, may_have_set_it_behind=lambda *_: False)
    monkeypatch.setattr(drone, "Session", lambda *_: session)
    link = drone.CoprocessorDrone(lambda: SimpleNamespace(close=int), SurveyClock(0))
    link.take_off(bool, 10)
    assert not link.call([]) and link.may_have_missed_motes and "clock stands still" in link.trouble
    assert link.is_down


class SlowMote(DroneTraffic):
    """The link to mote 7, which takes 2 s over each request, and over each repeat of it."""

    def __init__(self) -> None:
        super().__init__(SurveyClock(0))
        self.at_s = 0.0
        self.replies: deque[tuple[float, bytes]] = deque()

    def now_s(self) -> float:
        return self.at_s

    _link_s = now_s
    close = _reopen = None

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
        expect(self, mote, request)
        return any(request in self.ask(mote, request) for _ in range(16))


def test_a_mote_that_replied_after_it_was_given_up_is_waited_for_the_next_time() -> None:
    link = SlowMote()
    assert not link.is_answered(7, b"first")
    while link.replies:
        link.call(())
    assert link.is_answered(7, b"second")


class QuickMote(SlowMote):
    """It replies within 4 ms, unless the request is one of the `lost`."""

    def __init__(self, lost: Iterable[int]) -> None:
        super().__init__()
        self.sent_s: list[float] = []
        self._lost = set(lost)

    def _send(self, payload: bytes, to: int) -> None:
        if len(self.sent_s) not in self._lost:
            self.replies.append((self.at_s + 0.004, payload))
        self.sent_s.append(self.at_s)


def test_a_lost_frame_costs_twice_what_replies_take_and_only_many_in_a_row_the_whole_wait() -> None:
    link = QuickMote(lost=range(40, 46))
    assert all(link.is_answered(7, b"request %d" % number) for number in range(41))
    waits_s = [later_s - at_s for at_s, later_s in pairwise(link.sent_s[40:])]
    assert waits_s == pytest.approx([0.008, 0.016, 0.032, 0.064, 0.1, 0.1])


def test_a_call_ends_with_its_answers_but_the_next_comes_no_sooner_for_that() -> None:
    link = QuickMote(lost=())
    assert all(link.is_answered(7, b"request %d" % number) for number in range(40))
    assert link.call(()) == {7} and link.now_s() - link.sent_s[-1] < 0.05
    assert link.call(()) == {7} and link.sent_s[-1] - link.sent_s[-2] == pytest.approx(0.25)


def test_silence_alone_does_not_lengthen_the_wait() -> None:
    link = SlowMote()
    assert not any(link.is_answered(8, b"request") for _ in range(3)) and link.now_s() < 5
