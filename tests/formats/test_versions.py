"""A mote, the drone and the archive each refuse a format newer than their own, and change nothing."""

import gzip
import sqlite3
from contextlib import closing
from pathlib import Path
from zlib import crc32

import pytest

from frostline.cli.flight_report import facts_of
from frostline.cli.flight_warnings import warnings_of
from frostline.device.first_image import first_image, prepare_flash
from frostline.device.flash import open_flash
from frostline.drone import visit_client
from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.archive.tables import ARCHIVE_FORMAT
from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats import csl, frames, hops, records, visit, waves
from frostline.formats.packing import pack_integers
from frostline.formats.survey import BLOCK_BYTES
from frostline.formats.survey_file import read_survey, write_survey
from frostline.formats.version import FORMAT, NewerFormat
from frostline.mote.events import VisitRefused
from frostline.mote.store import entry
from frostline.mote.store.chip import _seed_at
from frostline.mote.visit import VisitServer
from tests.support.drone.flights import EARLIER, fly, served_by
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY

NEWER = FORMAT + 1
SAID = f"has format {NEWER}, and this program knows only up to {FORMAT}; upgrade"


def said_after_a_flight_over(server: VisitServer, folder: Path) -> str:
    flown = fly(served_by({0: server}, SURVEY, SurveyState.at_deployment(SURVEY.deployed), 5), folder, [0])
    with open_archive(folder / "archive.sqlite") as archive:
        return "\n".join(map(str, warnings_of(facts_of(flown.flight, flown.outcome, archive, SURVEY, 5))))


def test_a_mote_refuses_a_newer_drone_and_both_say_so(host: MoteHost, tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(visit_client, "FORMAT", NEWER)
    server = host.mote._visit_server
    assert "motes 0 refused this drone" in said_after_a_flight_over(server, tmp_path)
    assert VisitRefused(NEWER, FORMAT) in host.mote.events
    assert not server._challenge


def test_the_drone_refuses_a_newer_mote_whatever_else_its_reply_holds(host: MoteHost, tmp_path: Path) -> None:
    server = host.mote._visit_server
    server._reply = lambda _: [pack_integers([0, NEWER]) + b"\xff" * 20]
    assert f"refused motes 0: their format {NEWER} is newer" in said_after_a_flight_over(server, tmp_path)


@pytest.mark.parametrize("former", [3, 4, 5, 6])
def test_motes_whose_reports_have_a_former_layout_are_named_and_not_read(
    host: MoteHost, tmp_path: Path, monkeypatch, former: int
) -> None:
    for module in "view", "visit":
        monkeypatch.setattr(f"frostline.mote.{module}.FORMAT", former)
    server = host.mote._visit_server
    assert f"its format {FORMAT} is newer than their {former}" in said_after_a_flight_over(server, tmp_path)
    assert not server._challenge


def test_a_layout_does_not_change_under_one_number() -> None:
    """If this fails, raise `FORMAT` and the purposes of the mesh's MACs, unless nothing can be misread."""
    kinds = [kind for module in (frames, records, visit) for kind in vars(module).values()]
    layouts = sorted({f"{kind.__name__}{kind._fields}" for kind in kinds if hasattr(kind, "_fields")})
    assert (FORMAT, crc32(" ".join(layouts).encode())) == (10, 2119368870)


def test_a_frame_of_a_former_format_is_not_authentic() -> None:
    key, sender = bytes(16), 1
    body = frames.pack_frame(key, sender, 0, frames.NoCopy(0, 0, 0, 0, 0, 0))[: -frames.MAC_BYTES]
    for purpose, is_taken in (
        (b"between7", False),
        (b"between9", False),
        (b"frame10", True),
        (b"between4", False),
        (b"between5", False),
        (b"between6", False),
    ):
        frame = body + frames.mac(key, purpose, sender.to_bytes(4) + body, frames.MAC_BYTES)
        assert bool(frames.open_frame(key, sender, frame)) is is_taken


def test_the_drone_refuses_a_newer_survey_file(tmp_path: Path) -> None:
    path = tmp_path / "survey.toml"
    write_survey(path, SURVEY)
    written = path.read_text()
    path.write_text(written.replace(f"format = {FORMAT}\n", ""))
    assert read_survey(path) == SURVEY
    path.write_text(written.replace(f"format = {FORMAT}", f"format = {NEWER}").replace("deployed", "placed"))
    with pytest.raises(NewerFormat, match=SAID):
        read_survey(path)


def test_a_mote_refuses_a_flash_on_which_one_block_is_newer(tmp_path: Path) -> None:
    config, address = SURVEY.config_of(0), 7 * BLOCK_BYTES
    image = bytearray(first_image(config))
    header = b"\xff" + entry.pack(bytes([FORMAT, 0, 0, 0]), _seed_at(address))
    image[address : address + len(header)] = header
    path = tmp_path / "flash"
    path.write_bytes(image)
    with closing(open_flash(path)) as flash, pytest.raises(NewerFormat, match=f"format {FORMAT + 1}"):
        prepare_flash(flash, config, tmp_path / "no image")
    assert path.read_bytes() == image


def altered_archive(path: Path, script: str) -> None:
    with open_archive(path, create=True) as archive, archive.saving():
        archive.begin_flight(SURVEY, (), 5.0)
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def test_a_newer_archive_is_refused_and_left_alone(tmp_path: Path) -> None:
    path, newer = tmp_path / "archive.sqlite", ARCHIVE_FORMAT + 1
    altered_archive(path, f"PRAGMA user_version = {newer}; UPDATE head SET format = {newer}")
    before = path.read_bytes()
    said = f"has format {newer}, and this program knows only up to {ARCHIVE_FORMAT}; upgrade"
    with pytest.raises(NewerFormat, match=said), open_for_flight(path):
        pass
    assert path.read_bytes() == before


def test_an_archive_from_before_formats_were_numbered_is_brought_up_to_date(tmp_path: Path) -> None:
    path = tmp_path / "archive.sqlite"
    path.write_bytes(gzip.decompress((EARLIER / "0.2.0.sqlite.gz").read_bytes()))
    dropped = "".join(f"DROP TABLE {table};" for table in ("start", "rosters", "health", "links"))
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"{dropped} PRAGMA user_version = 0")
    with open_archive(path) as archive:
        assert archive.rosters() is None and len(archive.flights()) == 1 and not archive.damage()


def test_an_archive_of_the_first_release_gives_its_readings_and_confirms_nothing(tmp_path: Path) -> None:
    path = tmp_path / "archive.sqlite"
    path.write_bytes(gzip.decompress((EARLIER / "0.1.0.sqlite.gz").read_bytes()))
    with closing(sqlite3.connect(path)) as old:
        written = set(old.execute("SELECT reading, mote, at_s, payload, state FROM readings"))
    with open_archive(path) as archive:
        assert {one[:5] for one in archive.readings()} == written and len(written) == 9
        assert [hour.verdict for hour in archive.every_hour()] == ["unconfirmed"] * 3


def test_one_archive_takes_one_flight_at_a_time(tmp_path: Path) -> None:
    path = tmp_path / "archive.sqlite"
    with open_for_flight(path), pytest.raises(UserError, match="another flight"), open_for_flight(path):
        pass
    with open_for_flight(path):
        pass


def test_nor_does_a_mote_take_part_in_the_rounds_or_the_calls_of_release_0_4_0() -> None:
    """That release signed these, and would misread a page's gaps and its counts of receipts."""
    key, hop, beacon = (
        bytes(32),
        bytes.fromhex("1c20000200008420da17"),
        bytes.fromhex("6000000000000000001e2224a1"),
    )
    ours = hops.Hop(waves.Links, [1, 2], 0, bytes(2)).pack(key)
    assert ours[:-4] == hop[:-4] and hops.open_hop(key, 1, 2, ours)
    assert hops.open_hop(key, 1, 2, hop) is None and not csl.is_authentic(key, 1, 2, beacon)
