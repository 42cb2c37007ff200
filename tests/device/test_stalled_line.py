"""A co-processor that stops taking bytes, and goes on repeating its report, is given up in time."""

import socket
from contextlib import closing

import pytest

from frostline.device.coprocessor import session
from frostline.device.coprocessor.line import Line, pack
from frostline.device.coprocessor.messages import Report
from frostline.device.radio import RadioDown


def test_a_line_that_takes_no_bytes_is_given_up_in_time(monkeypatch: pytest.MonkeyPatch) -> None:
    """Time is counted by the waits that the host asks for."""
    near, far = socket.socketpair()
    line = Line(near.detach(), "stalled")
    host, waits_s = session.Session(line, 0), []
    report = pack(Report(host._number, 1, 0, None, None))

    def send(_message: object, patience_s: float = 0.0) -> None:
        waits_s.append(patience_s)
        far.send(report)

    monkeypatch.setattr(line, "send", send)
    monkeypatch.setattr(session.time, "monotonic", lambda: sum(waits_s) + len(waits_s))
    with far, closing(line):
        host.wait(0)
        host.reply(0)
        with pytest.raises(RadioDown):
            host.wait(0)
    assert sum(waits_s) <= 3 * session._PATIENCE_REAL_S


def test_a_line_that_takes_a_few_bytes_now_and_then_has_one_patience_for_a_message(monkeypatch) -> None:
    def write(_descriptor: int, left: bytes) -> int:
        if len(waits_s) > len(taken):
            taken.append(left[0])
            return 1
        raise BlockingIOError

    def select(_read: object, lines: list[Line], _errors: object, patience_s: float) -> object:
        waits_s.append(min(patience_s, 9))
        return [], lines if patience_s > 9 else [], []

    waits_s, taken = [], []
    line = Line(socket.socket().detach(), "slow")
    with closing(line), monkeypatch.context() as patch:
        patch.setattr("os.write", write)
        patch.setattr("select.select", select)
        patch.setattr("time.monotonic", lambda: sum(waits_s))
        line.send(Report(1, 1, 0, None, None), 10)
    assert sum(waits_s) <= 10
