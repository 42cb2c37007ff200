"""What a stranger, a thief or a mistaken credential can do to a real office."""

import http.client
import resource
import socket
import threading
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from frostline.formats.reading import reading_id
from frostline.gateway import client as client_module
from frostline.gateway.client import Client, NotStored, read_credential
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import Uploader
from frostline.office.core import FALSE_BATCHES_PER_HOUR
from tests.support.commands import assert_one_line, frostline, program
from tests.support.office_rig import OfficeRig, unpack_0_6_0
from tests.support.uploads import batch, news, upload

pytestmark = pytest.mark.slow


@pytest.fixture
def office(tmp_path):
    with OfficeRig(tmp_path) as office:
        yield office


def test_thousands_of_strangers_hold_up_no_gateway_and_fill_no_log(office):
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    early, late = office.gateway(3), office.gateway(4)
    with ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, (soft, hard))
        resource.setrlimit(resource.RLIMIT_NOFILE, (1_024, hard))
        office.start()
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        early.send()
        slow = stack.enter_context(socket.create_connection(("127.0.0.1", office.port), 60, ("127.0.0.2", 0)))
        for number in range(min(5_000, hard - 500)):
            link = stack.enter_context(socket.create_connection(("127.0.0.1", office.port), 60))
            link.sendall(
                [b"", b"\x16\x03\x01\x20\x00", b"GET / HTTP/1.0\r\n\r\n"][number % 7 % 3 * (number % 2)]
            )
            if number % 100 == 99:  # which also keeps the queue of connections short
                early.send()
        late.send(readings=[office.profile(1, 600, 1, 2, 3)])
        slow.setblocking(False)
        with pytest.raises(BlockingIOError):  # so another address's connection was left open
            slow.recv(1)
    assert len(office.archived()) == 1 and office.log.stat().st_size < 1_000


def test_a_credential_works_only_for_its_own_survey_and_mote(office):
    credential = office.start().gateway(3).credential
    body = news(office.now_s(), range(24)), batch(office.survey, [office.profile(1, 600, 1, 2, 3)])
    for key in replace(office.survey, master_key=b"x" * 32).key_of(3), office.survey.key_of(4):
        for _ in range(20):
            with pytest.raises(NotStored, match=r"403.*another survey"):
                Client(credential, own_key=key).send(upload(3, *body))
    assert (
        not office.archived()
        and "heard" not in frostline("status", office.folder).stdout.split("motes:")[1][:9]
    )
    assert office.log.read_text().count("refused an upload") == 1
    with closing(Client(credential, own_key=office.survey.key_of(3))) as client:
        client.send(upload(3, *body))
    assert len(office.archived()) == 1


def test_the_credential_and_the_disk_of_a_gateway_of_0_6_0_go_on_working(office):
    told = unpack_0_6_0(office)
    office.start()
    credential = msgspec.structs.replace(
        read_credential(office.folder / "gateways/3.credential"), url=office.url
    )
    with closing(Client(credential, own_key=office.survey.key_of(3))) as client:
        uploader = Uploader(3, disk := Disk(office.folder / "gateway.db"), client)
        while uploader.step(5_000, 0):
            assert not uploader.trouble
    assert sorted(office.archived()) == sorted(told["acknowledged"] + told["waiting"]) and not disk.damage


@pytest.mark.parametrize("command", ["withdraw", "admit"])
def test_an_upload_that_began_before_its_credential_ended_is_not_stored(office, command):
    gateway = office.gateway(3, f"http://127.0.0.1:{office.port}")
    office.start("--plain")
    body = upload(3, batch(office.survey, [office.profile(1, 600, 1, 2, 3)]))
    with socket.create_connection(("127.0.0.1", office.port), 60) as link:
        head = f"Authorization: Bearer {gateway.credential.token}\r\nContent-Length: {len(body)}"
        link.sendall(f"POST /upload HTTP/1.1\r\nHost: x\r\n{head}\r\nExpect: 100-continue\r\n\r\n".encode())
        assert b" 100 " in link.recv(999)  # so the office has taken the head
        frostline("office", command, office.folder, 3)
        link.sendall(body)
        assert b" 401 " in link.recv(999)
    assert not office.archived()


def test_a_restart_of_the_office_renews_no_ration_of_guesses(office):
    gateway = office.start().gateway(3)
    false = batch(office.survey, [office.profile(1, 600, 1, 2, 3)])._replace(content=bytes(99))
    gateway.send(*[false] * (FALSE_BATCHES_PER_HOUR - 1))
    office.kill()
    office.start()
    with pytest.raises(NotStored, match="429"):
        gateway.send(*[false] * (FALSE_BATCHES_PER_HOUR // 2))


def test_a_slow_uplink_gets_the_time_that_its_bytes_need_and_short_uploads(office, monkeypatch):
    """The client's own patience is a tenth of a second, and the uplink takes longer each way."""
    office.start()
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink):
        with suppress(OSError):
            while data := source.recv(65_536):
                time.sleep(0.2)
                sink.sendall(data)

    def relay():
        with (
            listener,
            listener.accept()[0] as near,
            socket.create_connection(("127.0.0.1", office.port)) as far,
        ):
            threading.Thread(target=carry, args=(far, near), daemon=True).start()
            carry(near, far)

    threading.Thread(target=relay, daemon=True).start()
    credential = office.gateway(3, f"https://127.0.0.1:{listener.getsockname()[1]}").credential
    ticks = iter(range(0, 10**6, 160))  # so each call seems to take as long as at 15 bytes a second
    monkeypatch.setattr(client_module, "time", SimpleNamespace(monotonic=lambda: next(ticks)))
    readings, disk = [office.profile(1, at_s, 1, 2, 3) for at_s in range(100)], Disk()
    disk.keep([batch(office.survey, [one]) for one in readings], 0)
    with closing(Client(credential, 0.1)) as client:
        uploader = Uploader(3, disk, client, line_bytes=client.most_bytes)
        uploader.step(0, 0), uploader.step(0, 0)
        assert not uploader.trouble and 0 < len(office.archived()) < len(readings)
        while uploader.step(0, 0):
            pass
    assert sorted(office.archived()) == sorted(map(reading_id, readings))


def test_no_merge_moves_the_archive_away_from_a_running_office(office, tmp_path):
    office.start().gateway(3).send(readings=[office.profile(1, 600, 1, 2, 3)])
    words = "archive", "merge", office.folder, office.archive, "--out", tmp_path / "new"
    assert_one_line(program(*words), "stop that one first")
    office.kill()
    assert "gained 1 readings that came by gateways" in frostline(*words).stdout


def test_a_damaged_list_of_gateways_fills_no_log(office):
    office.gateway(3, f"http://127.0.0.1:{office.port}")
    office.start("--plain")
    (office.folder / "office/gateways.json").write_text("{")
    for _ in range(50):
        with closing(http.client.HTTPConnection("127.0.0.1", office.port, 60)) as connection:
            connection.request("POST", "/upload")
            assert connection.getresponse().status == 503
    assert office.log.stat().st_size < 1_000
