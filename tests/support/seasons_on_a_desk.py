"""Days of steady readings and regular flights, on a `Desk`."""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest

from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from tests.support.desk import Desk
from tests.support.mote_host import PAYLOAD


def started(
    folder: Path, patch: pytest.MonkeyPatch, *options: object, motes: Iterable[int] = range(6)
) -> Desk:
    desk = Desk(folder, patch, options)
    desk.provision()
    desk.start(*motes)
    return desk


def offer_steadily(
    desk: Desk, k: int, hours: range, flies_every: int = 0, rng: Random | None = None
) -> list[str]:
    """Return the readings that were accepted, of k an hour. With `rng` no two share a byte of a batch."""
    readings = []
    for hour in hours:
        for number in range(k):
            desk.until(hour + number / k)
            hosts = list(desk.awake().values())
            with suppress(Refused):
                payload = rng.randbytes(len(PAYLOAD)) if rng else PAYLOAD
                readings.append(hosts[(hour * k + number) % len(hosts)].offer(payload))
        if flies_every and hour % flies_every == 0:
            desk.fly("--trust-clock")
    return readings


def fates(desk: Desk, readings: list[str]) -> Counter[str]:
    told = {reading: fate for host in desk.hosts.values() for reading, fate in host.notices}
    return Counter(told.get(reading, "pending") for reading in readings)


def share_sealed(desk: Desk, k: int, hours: range, flies_every: int = 0, rng: Random | None = None) -> float:
    """Of the k readings an hour that are offered in those hours, three hours after the last."""
    readings = offer_steadily(desk, k, hours, flies_every, rng)
    desk.wait(3 * HOUR_S)
    return fates(desk, readings)["sealed"] / (k * len(hours))
