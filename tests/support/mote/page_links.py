"""Seven motes on scripted links, for tests of one round."""

from random import Random

from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.mote_host import MoteHost

SURVEY = Survey("seven", 7, 30, DEFAULT_PROTOCOL, bytes(32), chosen_quorum=3, holders=3)


class Seven:
    """Motes that all hear each other, but where `passes` says not."""

    def __init__(self, ids=range(7)):
        self.hosts = [
            MoteHost(config=SURVEY.config_of(mote), protocol=DEFAULT_PROTOCOL, rng=Random(at))
            for at, mote in enumerate(ids)
        ]
        self.passes = lambda sender, receiver, frame: True
        self.now_s = self.delay_s = 0.0
        self._on_air = []

    def wait(self, seconds):
        until_s = self.now_s + seconds
        while self.now_s < until_s:
            while self._next_arrival_s() <= self.now_s:
                _, mote, frame = self._on_air.pop(0)
                for host in self.hosts:
                    if host.config.mote != mote and self.passes(mote, host.config.mote, frame):
                        host.call("receive_frame", mote, frame)
            first = min(self.hosts, key=lambda host: host.mote.wake_at_s)
            self.now_s = min(max(self.now_s, first.mote.wake_at_s), self._next_arrival_s(), until_s)
            for host in self.hosts:
                host.clock_s = self.now_s
            first.call("handle_timer")

    def _next_arrival_s(self):
        for host in self.hosts:
            self._on_air += [(self.now_s + self.delay_s, host.config.mote, frame) for frame in host.sent]
            host.sent.clear()
        return self._on_air[0][0] if self._on_air else float("inf")

    def sealed(self):
        return {reading for host in self.hosts for reading, state in host.notices if state == "sealed"}

    def count(self, kind):
        return [host.mote.telemetry.count(kind) for host in self.hosts]
