"""What a former flash becomes: full ones, damaged ones, and logs that are written here by hand."""

import random
import tarfile
from pathlib import Path
from zlib import crc32

import pytest

from frostline.device.image_flash import ERASED, ImageFlash
from frostline.device.settings_file import read_settings
from frostline.formats.batch import BatchName
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.packing import pack_integers
from frostline.formats.reading import describe_reading, reading_id
from frostline.formats.records import LOST_ROSTER
from frostline.formats.roster import Roster
from frostline.formats.share import parse_share
from frostline.mote.roster import parts_of
from frostline.mote.store import entry
from frostline.upgrade.flash import write_store
from frostline.upgrade.former_mote import FormerMote
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY
from tests.support.upgrade.flashes import host_on
from tests.support.upgrade.seasons import UpgradedDesk, each_release, unpack


def ring_of(records: list[bytes], first_block: int = 0) -> bytes:
    """As release 0.2.0 wrote it."""
    flash, block, offset = ImageFlash(), first_block - 1, BLOCK_BYTES

    def put(position: int, record: bytes, marker: bytes) -> None:
        flash.program(position % len(flash.image), marker + entry.pack(record, crc32(position.to_bytes(8))))

    for record in records:
        if offset + len(record) + 6 > BLOCK_BYTES - 10:
            if block >= first_block:
                flash.program(block % 64 * BLOCK_BYTES + BLOCK_BYTES - 10, b"\0")
            block, offset = block + 1, 10
            assert block < first_block + 64
            for at in 0, BLOCK_BYTES - 10:
                put(block % 64 * BLOCK_BYTES + at, b"\1" + (block // 64).to_bytes(3), ERASED)
        put(block * BLOCK_BYTES + offset, record, b"\0")
        offset += len(record) + 6
    return bytes(flash.image)


def state(at_s: int, lost_until: int = 0, known_damage: int = 0) -> bytes:
    return pack_integers((4, at_s, 0, 14, lost_until, 0, 77, known_damage))


def doubts(host: MoteHost) -> set[bool]:
    return {host.mote.state.roster_version == LOST_ROSTER, host.mote.clock.is_in_doubt}


DEPLOYED, VISIT = pack_integers((7, 0)), pack_integers((6, 0, 300_000, 1_000))
AFTER_A_BOOT = state(500_000, 400_000)
FIRST_TIMESTAMP = 176_881  # of a boot on blank flash, with a window of 48 hours
HISTORIES = {  # the first block, the records, and whether that shows a loss
    "never visited": (0, [DEPLOYED, state(200_000), AFTER_A_BOOT], False),
    "wiped, and then visited": (0, [state(200_000), VISIT, AFTER_A_BOOT], False),
    "wiped": (0, [state(200_000), AFTER_A_BOOT], True),
    "only just wiped": (0, [state(200_000)], True),
    "damaged since": (0, [DEPLOYED, state(200_000), VISIT, state(400_000, 400_000, 9), AFTER_A_BOOT], True),
    "damaged before": (0, [DEPLOYED, state(200_000, 200_000, 9), VISIT, state(500_000, 200_000, 9)], False),
    "has evicted": (70, [VISIT, state(500_000, 310_000)], False),
    "has evicted, and knows of damage": (70, [VISIT, state(500_000, 310_000, 9)], True),
    "has evicted, and knew of damage": (
        70,
        [VISIT, state(450_000, 310_000, 9), state(500_000, 310_000)],
        True,
    ),
    "has evicted, and was never visited": (70, [state(500_000, 310_000)], False),
    "wiped, and has turned over since": (70, [state(500_000, FIRST_TIMESTAMP)], True),
    "has turned over, and restarted": (70, [VISIT, AFTER_A_BOOT], False),
}


@pytest.mark.parametrize("history", HISTORIES)
def test_a_mote_of_format_2_is_in_doubt_only_if_its_flash_shows_a_loss(history: str) -> None:
    first_block, records, has_lost = HISTORIES[history]
    host = host_on(ring_of(records, first_block))
    assert doubts(host) == {has_lost} and host.mote.clock.correction_s == 7


@pytest.mark.parametrize("is_lost", [False, True])
def test_so_it_is_if_the_block_of_its_roster_is_found_lost_at_the_upgrade(is_lost: bool) -> None:
    roster = [
        pack_integers((5, *part[:2])) + part[2] for part in parts_of(Roster.of(1, range(60), SURVEY.deployed))
    ]
    roster.append(pack_integers((5, 1, len(roster))))
    image = bytearray(ring_of([DEPLOYED, VISIT, *[state(400_000)] * 300, *roster, *[state(500_000)] * 300]))
    if is_lost:
        image[BLOCK_BYTES : 2 * BLOCK_BYTES] = ERASED * BLOCK_BYTES
    roster = host_on(bytes(image)).mote.roster
    assert (roster.version, roster.is_in_doubt) == (1 - is_lost, is_lost)


def test_a_doubt_and_a_twins_disowning_under_format_6_stay() -> None:
    record = pack_integers((13, 500_000, 0, 1 << 48, 2 * 20 * ((1 << 24) - 1), 0, 0, 0, LOST_ROSTER))
    host = host_on(ring_of([DEPLOYED, record]))
    assert doubts(host) == {True} and host.mote.state.is_disowned


@pytest.mark.slow
@pytest.mark.parametrize(("batches", "pending"), [(1, 0), (20, 0), (48, 0), (1, 960), (20, 960)])
def test_all_that_a_ring_could_pin_fits_though_every_block_is_in_use(batches: int, pending: int) -> None:
    """It pinned 231,768 bytes at most. The rest of the flash has rounds that it had evicted."""
    rng, round_bytes = random.Random(1), batches * 166 + 30

    def rounds(count: int, at_s: int) -> list[bytes]:
        names = [BatchName(at_s + tick, 1, number, 9) for tick in range(count) for number in range(batches)]
        return [pack_integers((0, name.start_tick)) + name.pack() + rng.randbytes(146) for name in names]

    readings = [pack_integers((2, 499_000, 0)) + rng.randbytes(78) for _ in range(pending)]
    pinned = rounds((231_768 - 91 * pending) // round_bytes, 490_000)
    evicted = rounds(300, 100_000)[: (63 - -(-pending // 45)) * 24 - len(pinned)]
    given = host_on(ring_of([*evicted, *pinned, *readings, state(500_000)], 70)).pull()
    assert {one.raw for one in given.readings} == {record[-78:] for record in readings}
    parts = {part for one in given.shares for part in parse_share(one.share).parts()}
    assert parts >= {record[-146:] for record in pinned}


def test_an_expired_reading_is_given_to_the_drone_and_is_not_pending(tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).parents[1] / "device/earlier/0.3.0-mote.tar.gz") as kept:
        kept.extractall(tmp_path, filter="tar")
    config = read_settings(tmp_path / "motes/0/mote.toml").config
    host = host_on((tmp_path / "motes/0/flash").read_bytes(), config, 9 * HOUR_S)
    raws = [own.raw for own in host.pull().readings]
    assert [describe_reading(raw)[3].rstrip(b"\0") for raw in raws] == [
        b"expired by its age",
        b"still pending",
    ]
    assert [host.mote.source.is_pending(reading_id(raw)) for raw in raws] == [False, True]


@pytest.mark.slow
@each_release
def test_damage_costs_only_what_it_hit_and_brings_doubt_if_that_may_be_the_last_state(tmp_path, release):
    home = unpack(f"{release}-coded", tmp_path) / "motes" / "2"
    image, config = (home / "flash").read_bytes(), read_settings(home / "mote.toml").config

    def held(image: bytes) -> set[bytes]:
        former = FormerMote(image)
        rows = {row for one in former.rounds.values() for row in one.codewords.values()}
        return rows | {one.raw for one in former.readings.values()}

    whole, end, rng = held(image), len(image.rstrip(ERASED)), random.Random(1)
    assert doubts(host_on(image, config)) == {False}
    for at in rng.sample(range(end), 40):
        assert held(image[:at] + bytes([image[at] ^ 1 << at % 8]) + image[at + 1 :]) == whole
        left = held(damaged := image[:at] + rng.randbytes(8) + image[at + 8 :])
        assert left <= whole and len(whole - left) <= 2
        host_on(damaged, config).pull()
    newest = (end - 1) // BLOCK_BYTES * BLOCK_BYTES
    assert doubts(host_on(image[:newest].ljust(len(image), ERASED), config)) == {True}
    last = len(image[: newest + BLOCK_BYTES - 10].rstrip(ERASED))
    assert doubts(host_on(image[: last - 4] + bytes(4) + image[last:], config)) == {True}


@pytest.mark.tour
@pytest.mark.slow
def test_sealing_goes_on_from_full_flashes_of_format_2_and_the_window_stays_whole(tmp_path, monkeypatch):
    """Six motes at 28 readings an hour, with the longest window that 0.2.0 allowed. No flight has come."""
    desk = UpgradedDesk("0.2.0-one-full", tmp_path, monkeypatch)
    former = FormerMote((tmp_path / "motes/0/flash").read_bytes())
    former.owner, former.readings = None, {}
    for home in (tmp_path / "motes" / str(mote) for mote in range(1, 6)):  # they hold what mote 0 does
        write_store(former, read_settings(home / "mote.toml").config, flash := ImageFlash())
        (home / "flash").write_bytes(flash.image)
    desk.start(*range(6))
    offered = []
    for number in range(28 * 18):
        desk.until(70 + number / 28)
        assert number < 42 or offered[number - 42] in desk.told_sealed(), "it took over 90 minutes"
        offered.append(desk.offer(number % 6))
    desk.kill(0, 1, 2)
    desk.fly("--trust-clock")
    of_the_window = {reading for reading, hour in desk.sealed.items() if hour >= 87 - 58}
    assert len(of_the_window) > 28 * 39 and desk.states().keys() >= {*of_the_window, *offered[:-42]}
