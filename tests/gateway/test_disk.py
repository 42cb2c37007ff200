"""A gateway's disk: killed, full, damaged, and under a clock that goes back."""

import random
import sqlite3
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from frostline.errors import UserError
from frostline.formats.uplink import TakenBatch, parse_upload
from frostline.gateway import disk as disk_module
from frostline.gateway.disk import Disk
from frostline.gateway.service import GatewayOptions, GatewayService
from frostline.gateway.uploader import Uploader
from tests.support.uploads import news

_WRITER = """
import sys
from pathlib import Path
from frostline.formats.uplink import TakenBatch
from frostline.gateway.disk import Disk
disk = Disk(Path(sys.argv[1]))
for tick in range(int(sys.argv[2]), 1 << 24):
    disk.keep([TakenBatch(0, tick, 1, 0, 0, bytes(3000))], tick)
    print(tick, flush=True)
"""


class Line(list):
    """The uploads that it has taken."""

    def overhead_bytes(self):
        return 0

    def send(self, raw):
        self.append(parse_upload(raw))


def fill(disk, ticks):
    for tick in ticks:
        disk.keep([TakenBatch(0, tick, 1, 0, 0, b"\0" + random.Random(tick).randbytes(3_000))], tick)


def drain(disk):
    line = Line()
    uploader = Uploader(5, disk, line)
    while uploader.step(10_000, 0):
        pass
    assert not uploader.trouble
    return line, [one.tick for upload in line for one in upload.batches]


@pytest.mark.slow
def test_a_kill_loses_nothing_that_was_kept(tmp_path):
    kept = set()
    for life in range(6):
        command = [sys.executable, "-c", _WRITER, tmp_path / "disk", str(1_000 * life)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as writer:
            kept |= {int(writer.stdout.readline()) for _ in range(1 + 3 * life)}
            writer.kill()
    assert kept <= set(drain(Disk(tmp_path / "disk"))[1])


def test_a_full_disk_says_so_loses_nothing_that_it_has_and_empties_again(tmp_path, monkeypatch):
    disk = Disk(tmp_path / "disk")
    monkeypatch.setattr(disk_module.shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    monkeypatch.setattr(disk_module, "_RAM_BYTES_MAX", 31_000)
    size, stored = (tmp_path / "disk").stat().st_size, 0
    while not disk.trouble:
        fill(disk, [stored])
        stored += not disk.trouble
    fill(disk, range(stored + 1, stored + 30))
    disk.keep([news(9_000, [1])], 9_000)
    line, ticks = drain(disk)
    assert stored > 200 and (tmp_path / "disk").stat().st_size == size
    assert sorted(ticks) == [*range(stored), *range(stored + 20, stored + 30)]
    assert line[0].heartbeat.is_disk_full and line[1].news and not disk.trouble
    assert line[-1].heartbeat.lost_batches == Disk(tmp_path / "disk").state().lost_batches == 20


def test_emptying_a_disk_takes_no_new_space(tmp_path):
    disk = Disk(tmp_path / "disk")
    fill(disk, range(400))
    sizes = {path: path.stat().st_size for path in tmp_path.iterdir()}
    assert sorted(drain(disk)[1]) == list(range(400))
    assert {path: path.stat().st_size for path in tmp_path.iterdir()} == sizes


def test_an_item_that_has_rotted_holds_no_other_up(tmp_path):
    disk = Disk(tmp_path / "disk")
    fill(disk, range(3))
    with closing(sqlite3.connect(tmp_path / "disk")) as db, db:
        db.execute("UPDATE items SET item = x'ff' WHERE at_s = 1")
    assert drain(disk)[1] == [2, 0] and disk.waiting() == (0, None)


@pytest.fixture
def options(tmp_path):
    (tmp_path / "credential").write_text('gateway = 5\nurl = "http://127.0.0.1:1"\ntoken = "abc"\n')
    return GatewayOptions(tmp_path / "credential", tmp_path / "disk")


def test_an_item_never_grows_younger_when_the_clock_goes_back(options):
    clock = SimpleNamespace(wall_s=50_000, steady_s=0)

    def boot():
        return GatewayService(5, options, lambda: clock.wall_s, lambda: clock.steady_s, 1)

    service = boot()
    service.keep([TakenBatch(100, 1, 1, 0, 0, b"taken"), news(0, [1], age_s=50)])
    clock.wall_s, clock.steady_s = 10_000, 600
    assert service.status()["oldest_age_s"] == 700
    service.keep([news(700, [1])])
    clock.wall_s, clock.steady_s = -(10**9), 5  # it boots in 1970
    service = boot()
    assert service.status()["oldest_age_s"] == 700
    assert [type(one.item(0)) for one in service._disk.next_to_send(0, 999)] == [
        TakenBatch
    ]  # and no old news
    clock.wall_s = 60_000  # and learns the time
    assert service.status()["oldest_age_s"] == 10_100


def test_a_damaged_file_is_set_aside_and_the_gateway_goes_on(options, tmp_path):
    options.disk.write_bytes(b"no database" * 1_000)
    service = GatewayService(5, options, lambda: 0, lambda: 0, 1)
    service.keep([news(0, [1])])
    [aside], [trouble] = tmp_path.glob("disk.damaged-*"), service.troubles()
    assert aside.read_bytes() == b"no database" * 1_000 and str(aside) in trouble
    assert service.status()["waiting_bytes"]


def test_another_motes_credential_or_a_missing_folder_gets_one_clear_error(options, tmp_path):
    with pytest.raises(UserError, match="is mote 5's, and this is mote 6"):
        GatewayService(6, options, lambda: 0, lambda: 0, 1)
    with pytest.raises(UserError, match="cannot use its disk"):
        GatewayService(5, options._replace(disk=tmp_path / "no" / "disk"), lambda: 0, lambda: 0, 1)


def boot(options):
    return GatewayService(5, options, lambda: 10_000, lambda: 0, 1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_no_damage_stops_the_gateway_and_each_batch_is_sent_or_reported(options, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(disk_module, "_RESERVED_BYTES", 4_096)
    rng, disk = random.Random(seed), Disk(options.disk)
    batches = {
        TakenBatch(0, tick, 1, 0, 0, b"\0" + rng.randbytes(rng.choice([90, 5_000]))) for tick in range(12)
    }
    disk.keep(sorted(batches), 10_000)
    disk.close()
    raw = options.disk.read_bytes()
    heads = [page + at for page in range(0, len(raw), 4_096) for at in range(12)] + list(range(100))
    schema = range(raw.index(b"CREATE") - 40, 4_096)
    for turn in range(60):
        at, spoilt = rng.choice(rng.choice([heads, schema, range(len(raw))])), bytearray(raw)
        if turn % 6:
            spoilt[at] ^= 1 << rng.randrange(8)
        else:
            spoilt[at & ~4_095 : (at | 4_095) + 1] = bytes(4_096)
        for one in tmp_path.glob("disk*"):
            one.unlink()
        options.disk.write_bytes(spoilt)
        service = boot(options)
        service.keep([new := TakenBatch(0, 99, 1, 0, 0, b"\0new")])
        line = drain(service._disk)[0]
        if service._disk.is_damaged:
            service._disk.renew()
            line += drain(service._disk)[0]
        sent = {one for upload in line for one in upload.batches}
        intact = {
            one for one in batches if len(one.content) < 100 and one.content not in raw[at & ~4_095 :][:4_096]
        }
        assert new in sent <= {new, *batches} and not service.status()["waiting_bytes"], at
        assert len(batches - sent) <= 1 if turn % 6 else intact <= sent, at
        assert len(batches - sent) <= line[-1].heartbeat.lost_batches or "damaged" in str(service.troubles())
        service._disk.close()


def test_a_damaged_batch_is_counted_and_is_not_sent(tmp_path):
    fill(disk := Disk(tmp_path / "disk"), range(3))
    disk.close()
    content = random.Random(1).randbytes(3_000)
    (tmp_path / "disk").write_bytes((tmp_path / "disk").read_bytes().replace(content[:9], b"x" * 9))
    line, ticks = drain(disk := Disk(tmp_path / "disk"))
    assert ticks == [2, 0] and line[-1].heartbeat.lost_batches == 1 and "damaged" in disk.damage


@pytest.mark.parametrize("limit", [None, 50_000])
def test_a_disk_that_takes_no_writes_is_still_emptied_and_reported(tmp_path, monkeypatch, limit):
    fill(disk := Disk(tmp_path / "disk"), range(3))
    disk.close()
    connect = sqlite3.connect
    monkeypatch.setattr(
        sqlite3, "connect", lambda path, **how: connect(f"file:{path}?mode=ro", uri=True, **how)
    )
    fill(disk := Disk(tmp_path / "disk"), [3])
    uploader = Uploader(5, disk, line := Line(), limit)
    assert not (limit and uploader.step(10_000, 0))  # it cannot know what the last boot sent
    for _ in range(10):
        uploader.step(10_000, 600)
    assert sorted(one.tick for upload in line for one in upload.batches) == [0, 1, 2, 3]
    assert line[0].heartbeat.is_disk_full and disk.waiting() == (0, None)


def test_a_file_that_was_emptied_is_reported(options):
    assert not boot(options).troubles()
    options.disk.write_bytes(b"")
    assert "found empty" in boot(options).troubles()[0]
