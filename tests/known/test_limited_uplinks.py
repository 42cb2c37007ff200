"""An uplink whose limit is said to suffice, under 200 readings an hour and a made-up clock."""

import random
from contextlib import closing

import pytest

from frostline.formats.batch import bodies_of
from frostline.formats.reading import URGENT
from frostline.formats.survey import HOUR_S
from frostline.formats.uplink import SEALED, UNDECIDED, parse_upload
from frostline.gateway.client import HANDSHAKE_BYTES, REQUEST_BYTES, NotStored
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import STEP_S, Uploader
from tests.support.known import known_bug, promised
from tests.support.office_rig import SURVEY
from tests.support.uploads import batch, news, signed

pytestmark = pytest.mark.slow

RATE = 200
HOURS = 8


class Line:
    """A network that forgets a connection after `idle_s`, which shows only when that is next used."""

    def __init__(self, idle_s: float) -> None:
        self.idle_s, self.now_s, self.used_s = idle_s, 0.0, None
        self.timely = 0

    def overhead_bytes(self) -> int:
        return REQUEST_BYTES + 25 + HANDSHAKE_BYTES * (self.used_s is None)

    def send(self, raw: bytes) -> None:
        if self.used_s is not None and self.now_s - self.used_s > self.idle_s:
            self.used_s = None
            raise NotStored("the connection was reset")
        self.used_s = self.now_s
        for one in parse_upload(raw).batches:
            is_owed = self.now_s - one.age_s < HOURS * HOUR_S
            self.timely += len(bodies_of(one.content)) * (is_owed and one.age_s <= HOUR_S)


def share_in_time(round_s: int, idle_s: float = HOUR_S, has_urgent: bool = False) -> float:
    """Each round brings its page, then its list of motes, and then its outcome."""
    rng, line, owed = random.Random(1), Line(idle_s), 0
    with closing(Disk()) as disk:
        uploader = Uploader(0, disk, line, 12_000 + 98 * RATE)
        for now_s in range(0, (HOURS + 1) * HOUR_S, int(STEP_S)):
            line.now_s, into_s = now_s, now_s % round_s
            if into_s == 0:
                salts = [at << 12 for at in range(RATE * round_s // HOUR_S)]
                salts[0] |= URGENT * has_urgent
                page = [signed(SURVEY, 1, now_s, rng.randbytes(64), salt) for salt in salts]
                disk.keep([batch(SURVEY, page[at : at + 8]) for at in range(0, len(page), 8)], now_s)
                owed += len(page) * (now_s < HOURS * HOUR_S)
            elif state := {20: [UNDECIDED], 40: [SEALED]}.get(into_s):
                disk.keep([news(now_s - into_s, range(8), into_s, *state)], now_s)
            passed_s = STEP_S
            while uploader.step(now_s, passed_s):
                passed_s = 0
    return line.timely / owed


@known_bug("O27")
def test_readings_come_in_time_though_the_network_forgets_idle_connections() -> None:
    assert share_in_time(1_620) >= 0.99
    with promised():
        assert share_in_time(1_620, idle_s=300) >= 0.99


@known_bug("O28")
def test_readings_come_in_time_though_urgent_ones_bring_rounds_sooner() -> None:
    assert share_in_time(1_620, has_urgent=True) >= 0.99
    with promised():
        assert share_in_time(180, has_urgent=True) >= 0.99
