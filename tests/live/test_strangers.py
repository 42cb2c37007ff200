"""A live mesh runs no code from its socket or its folder, obeys only its owner, and outlasts an upgrade."""

import os
import pickle
import re
import signal
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from msgspec import msgpack

import frostline
from frostline.errors import UserError
from frostline.formats.version import NewerFormat
from frostline.testbed.live import LiveMesh, NotAccepted, control
from tests.support.commands import program, told_in_json
from tests.support.live.flying import assert_promises_kept
from tests.support.live_mesh import live_mesh
from tests.support.process_rig import GIVE_UP_S, state_of, wait_until
from tests.support.small_mesh import contents
from tests.support.stub_motes import rows, write_toy

pytestmark = pytest.mark.slow


def trap(mark: Path) -> bytes:
    """Whoever unpickles it makes that folder."""

    class Trap:
        def __reduce__(self) -> tuple[Any, ...]:
            return os.mkdir, (str(mark),)

    return pickle.dumps(Trap())


def rewrite_checkpoint(mesh: LiveMesh, **changes: object) -> None:
    """Unless `changes` give it one, it has no format, like that of 0.2.0."""
    path = mesh.run / "live/checkpoint"
    saved = msgpack.decode(path.read_bytes())
    saved.pop("format", None)
    path.write_bytes(msgpack.encode(saved | changes))


@pytest.fixture
def stopped(tmp_path: Path) -> Iterator[LiveMesh]:
    with live_mesh(tmp_path) as mesh:
        mesh.down()
        yield mesh


@pytest.fixture
def impostor(stopped: LiveMesh) -> Iterator[socket.socket]:
    (stopped.run / "live/socket").unlink()
    with socket.socket(socket.AF_UNIX) as listener, control.socket_address(stopped.run / "live") as address:
        listener.bind(address)
        listener.listen()
        listener.settimeout(GIVE_UP_S)
        yield listener


def test_no_module_imports_pickle_or_lets_a_connection_unpickle() -> None:
    unpickling = re.compile(r"(import|from) (pickle|shelve|marshal)\b|\.recv\(\)|allow_pickle")
    sources = Path(frostline.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if unpickling.search(path.read_text())] == []


def test_a_reply_runs_no_code(stopped: LiveMesh, impostor: socket.socket, tmp_path: Path) -> None:
    with ThreadPoolExecutor() as pool:
        submitted = pool.submit(stopped.submit, 0, b"frost")
        with impostor.accept()[0] as link:
            link.recv(1_000)
            link.sendall(trap(tmp_path / "mark"))
        failure = submitted.exception()
    assert not (tmp_path / "mark").exists() and isinstance(failure, NotAccepted)


def test_a_command_runs_no_code(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh, control.connect(mesh.run / "live") as link:
        link.sendall(trap(tmp_path / "mark"))
        assert b"does not understand" in link.recv(1_000) and not (tmp_path / "mark").exists()


def test_a_module_in_the_working_folder_is_not_run(stopped: LiveMesh, tmp_path: Path) -> None:
    for name in "msgspec", "ctypes":
        (stopped.run / f"{name}.py").write_text(f"open({str(tmp_path / 'mark')!r}, 'w')")
    assert program("up", ".", cwd=stopped.run).returncode == 0 and not (tmp_path / "mark").exists()


def test_another_users_folder_is_refused_untouched(stopped: LiveMesh, tmp_path: Path, monkeypatch) -> None:
    (tmp_path / "empty").mkdir()
    before, me = contents(stopped.run), os.geteuid()
    monkeypatch.setattr(os, "geteuid", lambda: me + 1)
    for command in stopped.up, stopped.down, stopped.snapshot, lambda: stopped.submit(0, b""):
        with pytest.raises(UserError, match="another user's"):
            command()
    with pytest.raises(UserError, match="another user's"):
        LiveMesh(tmp_path / "empty").up(write_toy(tmp_path))
    assert contents(stopped.run) == before and not any((tmp_path / "empty").iterdir())


@pytest.mark.long
@pytest.mark.parametrize("part", [".", "live"])
def test_a_folder_that_is_open_to_others_is_refused_until_it_is_closed(stopped: LiveMesh, part: str) -> None:
    (stopped.run / part).chmod(0o777)
    with pytest.raises(UserError, match="chmod 700"):
        stopped.up()
    (stopped.run / part).chmod(0o700)
    assert stopped.up().running


def test_a_client_tells_another_users_process_nothing(
    stopped: LiveMesh, impostor: socket.socket, monkeypatch
) -> None:
    monkeypatch.setattr(control, "is_own_user", lambda _: False)
    with pytest.raises(UserError, match="another user's process"):
        stopped.submit(0, b"frost")
    with impostor.accept()[0] as link:
        assert link.recv(1) == b""


def test_the_daemon_hangs_up_on_another_user(tmp_path: Path, monkeypatch) -> None:
    server, me = control.ControlServer(tmp_path), os.geteuid()
    monkeypatch.setattr(os, "geteuid", lambda: me + 1)
    with control.connect(tmp_path) as link, suppress(ConnectionError):
        link.settimeout(5)
        assert link.recv(1) == b""
    server.close()


@pytest.mark.long
def test_a_mesh_of_an_earlier_release_resumes_without_its_pickle(tmp_path: Path) -> None:
    """Idling alone would take the battery of mote 3 in five hours."""
    (tmp_path / "motes.csv").write_text("id,x,y,battery_j\n0,0,0,99\n1,0,1,99\n2,1,0,99\n3,1,1,2\n")
    with live_mesh(tmp_path, basin={"layout": "motes.csv"}, readings_per_hour=2, quorum=2, holders=2) as mesh:
        sealed = mesh.wait(mesh.submit(0, b"before").id, GIVE_UP_S)
        mesh.wait_until(2.2)
        mesh.down()
        rewrite_checkpoint(mesh, meter=trap(tmp_path / "mark"))
        mesh.up()
        wait_until(lambda: mesh.status().motes_destroyed)
        mesh.wait_until(mesh.status().hour + 1)
        told_in_json("fly", mesh.run)
        end = mesh.down().hour
        assert_promises_kept(mesh)
    told_in_json("export", mesh.run, "--out", tmp_path / "exports")
    assert f"\n{sealed.id}," in (tmp_path / "exports/readings.csv").read_text()
    assert not (tmp_path / "mark").exists()
    radio = rows(tmp_path, "radio.csv")
    assert [int(row["hour"]) for row in radio if row["mote"] == "0"] == list(range(int(end)))
    [drained] = (float(row["at"]) for row in rows(tmp_path, "faults.csv") if row["kind"] == "drained")
    frames_mj = sum(float(row["energy_mj"]) for row in radio if row["mote"] == "3")
    assert drained == pytest.approx((2_000 - frames_mj) / 400, abs=0.02)


def test_a_daemon_of_an_earlier_release_is_named_so_that_it_can_be_stopped(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        daemon = mesh.status().process
        os.kill(daemon, signal.SIGSTOP)
        wait_until(lambda: state_of(daemon) == "T")
        rewrite_checkpoint(mesh)
        told = program("down", mesh.run, timeout=GIVE_UP_S).stderr
        os.kill(daemon, signal.SIGTERM)
        os.kill(daemon, signal.SIGCONT)
        assert f"`kill {daemon}`" in told
        wait_until(lambda: not state_of(daemon))
        assert mesh.up().running


def test_a_mesh_of_a_later_release_is_refused_untouched(stopped: LiveMesh) -> None:
    checkpoint = (stopped.run / "live/checkpoint").read_bytes()
    rewrite_checkpoint(stopped, format=99, now_s="anything")
    before = contents(stopped.run)
    for command in stopped.up, stopped.down, stopped.status:
        with pytest.raises(NewerFormat):
            command()
    assert contents(stopped.run) == before
    (stopped.run / "live/checkpoint").write_bytes(checkpoint)
