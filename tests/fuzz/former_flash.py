"""A seeded fuzzer for the upgrade's reading of flash. A case is one damaged image of an earlier release.

The mote must boot from it, give the drone nothing that the image never had, and keep a new reading.
"""

import random
from collections import Counter
from contextlib import suppress
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.device.image_flash import ERASED
from frostline.device.settings_file import read_settings
from frostline.formats.config import MoteConfig
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.upgrade.former_mote import PENDING, FormerMote
from tests.fuzz.flash import _lost_blocks, _mutated, _truncated
from tests.support.hostile import run_cases
from tests.support.mote_host import MoteHost
from tests.support.upgrade.flashes import host_on
from tests.support.upgrade.seasons import unpack

SEASONS = "0.2.0-coded", "0.2.0-one-full", "0.3.0-coded"


@cache
def _former(season: str) -> tuple[bytes, MoteConfig, FormerMote]:
    with TemporaryDirectory() as folder:
        home = unpack(season, Path(folder)) / "motes" / "0"
        image = (home / "flash").read_bytes()
        return image, read_settings(home / "mote.toml").config, FormerMote(image)


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a wrong value or a lost reading. Return how far the cases got."""
    return run_cases(_try_image, seed, range(cases))


def _try_image(rng: random.Random, reached: Counter[str]) -> None:
    image, config, whole = _former(season := rng.choice(SEASONS))
    blocks = tuple(image[at : at + BLOCK_BYTES].rstrip(ERASED) for at in range(0, len(image), BLOCK_BYTES))
    for way in rng.choices([_mutated, _mutated, _truncated, _lost_blocks], k=rng.choice([1, 1, 3])):
        blocks = way(rng, blocks) if any(blocks) else blocks
    image = b"".join(block.ljust(BLOCK_BYTES, ERASED) for block in blocks)
    host = host_on(image, config, rng.choice([0, 100 * HOUR_S, 1e9]))
    reached[season] += 1
    pending = {one.raw for one in FormerMote(image).readings.values() if one.fate == PENDING}
    given = {one.raw for one in host.pull().readings}
    assert pending <= given <= {one.raw for one in whole.readings.values()}
    with suppress(Refused):
        accepted = host.offer(rng.randbytes(64))
        assert MoteHost(host.flash, host.clock_s, config).mote.source.is_pending(accepted)
        reached["accepted"] += 1
