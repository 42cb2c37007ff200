"""The real `frostline office`, and what it lets in."""

import http.client
import random
import resource
import shutil
import signal
import socket
import sqlite3
import threading
import zlib
from contextlib import closing, suppress
from dataclasses import replace

import msgspec
import pytest

from frostline.drone.archive.office_file import office_file_of
from frostline.errors import UserError
from frostline.formats.reading import reading_id
from frostline.formats.survey_file import pack_survey
from frostline.formats.uplink import UPLOAD_BYTES_MAX
from frostline.gateway.client import Client, NotStored, read_credential
from frostline.office.store import memory_in
from tests.support.bench import wait_until
from tests.support.commands import assert_one_line, frostline, program
from tests.support.office_rig import Hook, OfficeRig
from tests.support.uploads import batch, news, signed, upload

pytestmark = pytest.mark.slow


@pytest.fixture
def office(tmp_path):
    with OfficeRig(tmp_path) as office:
        yield office


def held_by(office):
    with closing(sqlite3.connect(office_file_of(office.archive))) as file:
        rows = [file.execute(f"SELECT * FROM {table}").fetchall() for table in ("readings", "events")]
        return rows, memory_in(file).gateways


def test_a_reading_that_was_acknowledged_outlasts_a_kill_and_is_there_once(office):
    first, second = office.gateway(3), office.gateway(4)
    office.start()
    readings = [office.profile(mote, 600, -1.5, 0, None) for mote in range(24)]
    first.send(readings=readings[:16])
    office.kill()
    assert sorted(office.archived()) == sorted(map(reading_id, readings[:16]))
    office.start()
    first.send(readings=readings[:4])
    second.send(readings=readings[8:])
    assert sorted(office.archived()) == sorted(map(reading_id, readings))
    assert office.kill(signal.SIGTERM) == 0


def test_false_replayed_and_huge_uploads_are_refused_and_change_nothing(office):
    gateway, other = office.gateway(3), office.gateway(4)
    office.start()
    taken = upload(3, news(0, range(24)), batch(office.survey, [office.profile(1, 600, 1, 2, 3)]))
    gateway.client.send(taken)
    office.kill()
    office.start()
    before, fresh = held_by(office), batch(office.survey, [office.profile(2, 600, 1, 2, 3)])
    stranger = Client(msgspec.structs.replace(gateway.credential, token="0" * 32))
    for client, body, why in (
        (gateway.client, taken, "409"),
        (other.client, upload(3, fresh), "400.*another's"),
        (stranger, upload(3, fresh), "401"),
        (gateway.client, upload(3, fresh)[:-3], "400"),
        (gateway.client, b"\1" + zlib.compress(bytes(300 * UPLOAD_BYTES_MAX)), "400.*too long"),
        (gateway.client, bytes(UPLOAD_BYTES_MAX + 1), "413|cannot reach"),  # it may hang up before the end
    ):
        with pytest.raises(NotStored, match=why):
            client.send(body)
    assert held_by(office) == before
    gateway.send(fresh)
    assert len(office.archived()) == 2


def test_a_huge_upload_and_a_stranger_are_refused_before_any_of_the_body_is_sent(office):
    gateway = office.gateway(3, f"http://127.0.0.1:{office.port}")
    office.start("--plain")
    for token, length, status in (gateway.credential.token, 10**12, 413), ("guess", 100, 401):
        with closing(http.client.HTTPConnection("127.0.0.1", office.port, 60)) as connection:
            headers = {"Authorization": f"Bearer {token}", "Content-Length": str(length)}
            connection.request("POST", "/upload", headers=headers)
            assert connection.getresponse().status == status
    gateway.send()


def test_clients_that_say_nothing_hold_up_no_gateway(office):
    gateway = office.gateway(3)
    office.start()
    idle = [socket.create_connection(("127.0.0.1", office.port)) for _ in range(100)]
    idle[0].sendall(b"GET / HTTP/1.0\r\n\r\n")
    Client(gateway.credential, timeout_s=30).send(upload(3))
    for one in idle:
        one.close()


def test_a_withdrawn_or_replaced_credential_stops_working_at_once(office):
    office.start()
    old = office.gateway(3)
    old.send(news(0, range(24)), readings=[office.profile(1, 600, 1, 2, 3)])
    new = office.gateway(3)
    new.send()
    frostline("office", "withdraw", office.folder, 3)
    for gateway in old, new:
        with pytest.raises(NotStored, match="withdrawn"):
            gateway.send()
    wait_until(lambda: not held_by(office)[1], "its news is forgotten")
    assert len(office.archived()) == 1
    kept = b"".join(path.read_bytes() for path in (office.folder / "office").iterdir())
    assert new.credential.token.encode() not in kept
    for secret in "gateways/3.credential", "office/certificate.pem":
        assert (office.folder / secret).stat().st_mode & 0o077 == 0


def test_a_gateway_tells_nothing_to_an_office_with_another_certificate(office, tmp_path):
    with OfficeRig(tmp_path / "other") as impostor:
        impostor.start()
        with pytest.raises(NotStored, match="certificate is not the one"):
            office.gateway(3, impostor.url).send()


def test_a_call_takes_no_more_bytes_than_the_client_foretells(office):
    office.start()
    counts, listener = [], socket.create_server(("127.0.0.1", 0))

    def pass_on(source, sink):
        with suppress(OSError):
            while data := source.recv(65_536):
                counts.append(len(data))
                sink.sendall(data)

    def relay():
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", office.port))
        threading.Thread(target=pass_on, args=(far, near), daemon=True).start()
        with near, far, listener:
            pass_on(near, far)

    threading.Thread(target=relay, daemon=True).start()
    client = office.gateway(3, f"https://127.0.0.1:{listener.getsockname()[1]}").client
    for _ in range(3):
        counts.clear()
        body, foretold = upload(3, news(0, range(24))), client.overhead_bytes()
        client.send(body)
        assert foretold / 2 < sum(counts) - len(body) <= foretold


def test_a_full_disk_is_said_aloud_and_loses_nothing_that_was_acknowledged(office):
    gateway, rng, taken = office.gateway(3), random.Random(1), []
    with Hook() as hook:
        office.start("--webhook", hook.url)
        unlimited = resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, (400_000, unlimited[1]))
        with pytest.raises(NotStored, match=r"507.*disk is full"):
            for _ in range(100):
                readings = [signed(office.survey, at % 24, at, rng.randbytes(64)) for at in range(200)]
                gateway.send(readings=readings)
                taken += map(reading_id, readings)
        assert taken and sorted(office.archived()) == sorted(taken)
        wait_until(lambda: [one["kind"] for one in hook.posted] == ["office_disk_full"], "the alarm comes")
        assert "DISK FULL" in office.log.read_text()
        resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, unlimited)
        gateway.send(readings=readings)
    assert sorted(office.archived()) == sorted([*taken, *map(reading_id, readings)])


def test_nothing_is_acknowledged_into_a_file_that_has_been_replaced(office):
    gateway, file = office.start().gateway(3), office_file_of(office.archive)
    shutil.copyfile(file, copy := file.with_name("copy")).replace(file)
    with pytest.raises(NotStored, match="507"):
        gateway.send(readings=[office.profile(1, 600, 1, 2, 3)])
    assert "moved or replaced" in office.log.read_text() and not copy.exists()


def test_a_second_office_is_refused(office):
    office.start()
    assert_one_line(program("office", "run", office.folder, "--listen", "127.0.0.1:0"), "running for")


@pytest.mark.parametrize(
    ("words", "mend"),
    [
        ("run . --plain --listen 0.0.0.0:0", "loopback only"),
        ("run . --listen 8760", "a host and a port"),
        ("run . --mqtt localhost", "begins with mqtt://"),
        ("run . --influx http://127.0.0.1:1", "write.db="),
        ("run . --webhook file:///x", "begins with http://"),
        ("run office", "no survey.toml"),
        ("admit . 3 --url http://office.invalid", "loopback only"),
        ("admit . 3 --url office.invalid:8760", "no address such as"),
        ("admit . 24", "no mote 24"),
        ("admit . 3 --out survey.toml", "in the way"),
        ("withdraw . 3", "no admitted gateway"),
    ],
)
def test_a_slip_gets_one_line_that_says_how_to_mend_it(office, monkeypatch, words, mend):
    monkeypatch.chdir(office.folder)
    with pytest.raises(UserError, match=mend):
        frostline("office", *words.split())


def test_a_credential_that_would_send_its_token_in_the_clear_is_refused(office):
    office.gateway(3)
    path = office.folder / "gateways/3.credential"
    path.write_text(path.read_text().replace("https://127.0.0.1", "http://office.invalid"))
    with pytest.raises(UserError, match="loopback only"):
        read_credential(path)


def test_another_surveys_office_file_is_left_alone(office, tmp_path):
    office.start().kill()
    office.archive.unlink()
    (tmp_path / "survey.toml").write_bytes(pack_survey(replace(office.survey, master_key=b"x" * 32)))
    assert_one_line(program("office", "run", tmp_path, "--listen", "127.0.0.1:0"), "another survey")
