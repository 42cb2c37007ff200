"""Losses that a gateway leaves unsaid."""

import shutil
from contextlib import closing
from types import SimpleNamespace

from frostline.gateway.disk import Disk
from tests.support.known import known_bug, promised
from tests.support.office_rig import SURVEY
from tests.support.uploads import batch, signed


@known_bug("O22")
def test_a_gateway_counts_the_batches_that_a_restart_takes_from_its_ram(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    with closing(Disk(path := tmp_path / "gateway.db")) as disk:
        disk.keep([batch(SURVEY, [signed(SURVEY, 1, 0, b"frost")])._replace(content=bytes(2 << 20))], 0)
        assert disk.trouble and disk.waiting()[0]
    with closing(Disk(path)) as disk, promised():
        assert disk.waiting()[0] or disk.state().lost_batches
