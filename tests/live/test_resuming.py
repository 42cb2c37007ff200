"""What outlasts `down`, and the death of any or all of a live mesh's processes."""

import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from frostline.assessment.gaps import gaps_of_flights
from frostline.audit.record import read_record
from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.record.events import FaultBegan
from frostline.record.log import require_no_hole
from frostline.record.run_folder import RunFolder
from frostline.testbed.live import LiveMesh, NotAccepted
from frostline.testbed.live.control import socket_address
from frostline.testbed.live.folder import Checkpoint, read_checkpoint, save_checkpoint
from tests.support.commands import assert_one_line, frostline, program, told_in_json
from tests.support.live_mesh import kill, live_mesh, processes_of
from tests.support.process_rig import GIVE_UP_S, state_of, wait_until
from tests.support.small_mesh import contents
from tests.support.stub_motes import rows, write_toy

pytestmark = pytest.mark.slow


@pytest.mark.long
@pytest.mark.parametrize("stop", [LiveMesh.down, kill])
def test_time_flash_faults_and_meters_carry_on(tmp_path: Path, stop: Callable[[LiveMesh], object]) -> None:
    with live_mesh(tmp_path) as mesh:
        reading = mesh.submit(0, b"before")
        mesh.inject("destroy", motes=[3])
        frozen = mesh.inject("freeze", motes=[2], for_hours=1e5)
        mesh.inject("partition", motes=[1], for_hours=1e5)
        mesh.inject("skew", motes=[1], hours=1_000)
        mesh.wait_until(hour := int(mesh.status().hour) + 1.2)
        processes = processes_of(mesh)
        stop(mesh)
        assert not any(map(state_of, processes))
        assert mesh.reading(reading.id) == reading
        status = mesh.up()
        assert status.hour >= hour
        assert (status.motes_up, status.motes_destroyed, status.faults[0]) == (2, 1, frozen)
        assert b"before" in (mesh.run / "flash/0.bin").read_bytes()
        with pytest.raises(NotAccepted, match="frozen"):
            mesh.submit(2, b"")
        stamp_ticks = int(mesh.submit(1, b"").id.split("-")[1], 16)
        assert stamp_ticks * 20 / 3_600 > 1_000
        mesh.wait_until(status.hour + 2)
        end = mesh.down().hour
    radio = rows(tmp_path, "radio.csv")
    assert [int(row["hour"]) for row in radio if row["mote"] == "0"] == list(range(int(end)))
    heard_since = {(row["mote"], row["rx_frames"]) for row in radio if int(row["hour"]) > hour}
    assert heard_since == {("0", "0"), ("1", "0")}
    faults = sorted(rows(tmp_path, "faults.csv"), key=lambda row: int(row["fault"]))
    assert [row["kind"] for row in faults] == ["destroy", "freeze", "partition", "skew", *["crash"] * 3]
    assert float(faults[1]["at"]) == pytest.approx(frozen.at)
    assert [row["outcome"] for row in rows(tmp_path, "ledger.csv")] == ["accepted", "refused", "accepted"]


def test_a_fault_that_was_recorded_but_not_yet_applied_is_applied_on_resuming(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        mesh.inject("wipe", motes=[0], for_hours=0)
        for mote in 0, 1:
            mesh.submit(mote, b"written")
        kill(mesh)
        saved = read_checkpoint(mesh.run)
        RunFolder(mesh.run).add(FaultBegan(saved.horizon_s, 1, "wipe", (1,), saved.horizon_s, {}))
        mesh.up()
    assert [b"written" in (mesh.run / f"flash/{mote}.bin").read_bytes() for mote in (0, 1)] == [True, False]


@pytest.mark.long
def test_a_battery_is_not_refilled_by_a_restart(tmp_path: Path) -> None:
    """Idling alone would take mote 0's in ten hours."""
    (tmp_path / "motes.csv").write_text("id,x,y,battery_j\n0,0,0,4\n1,0,1,99\n2,1,0,99\n3,1,1,99\n")
    with live_mesh(tmp_path, basin={"layout": "motes.csv"}) as mesh:
        for hour in 2.5, 4.5:
            mesh.wait_until(hour)
            kill(mesh)
            mesh.up()
        wait_until(lambda: mesh.status().motes_destroyed)
        mesh.wait_until(mesh.status().hour + 1)
        mesh.down()
    [drained] = (float(row["at"]) for row in rows(tmp_path, "faults.csv") if row["kind"] == "drained")
    frames_mj = sum(float(row["energy_mj"]) for row in rows(tmp_path, "radio.csv") if row["mote"] == "0")
    assert frames_mj > 20
    assert drained == pytest.approx((4_000 - frames_mj) / 400, abs=0.02)


@pytest.mark.long
def test_the_ledger_and_the_flash_agree_after_kills_under_load(tmp_path: Path) -> None:
    rng, numbers, accepted = random.Random(1), count(), {}

    def submit_until_killed(mote: int) -> None:
        with suppress(UserError):
            while True:
                with suppress(NotAccepted):
                    payload = f"<reading {next(numbers)}>".encode()
                    accepted[mesh.submit(mote, payload).id] = mote, payload

    with live_mesh(tmp_path, hour_seconds=60) as mesh, ThreadPoolExecutor(4) as clients:
        for _ in range(4):
            mesh.up()
            enough = len(accepted) + rng.randrange(1, 40)
            running = clients.map(submit_until_killed, range(4))
            wait_until(lambda enough=enough: len(accepted) >= enough)
            kill(mesh)
            list(running)
        assert "killed" in mesh.status().failure
        assert not mesh.down().failure
    ledger = rows(tmp_path, "ledger.csv")
    assert accepted.keys() <= {row["reading"] for row in ledger}
    flashes = [(mesh.run / f"flash/{mote}.bin").read_bytes() for mote in range(4)]
    assert all(payload in flashes[mote] for mote, payload in accepted.values())
    offered = {bytes.fromhex(row["payload"]).rstrip(b"\0") for row in ledger}
    assert set(re.findall(rb"<reading \d+>", b"".join(flashes))) <= offered


def test_motes_that_are_killed_together_all_boot_again_even_with_no_flash_file(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        _daemon, fork_server, *motes, _shard = before = processes_of(mesh)
        os.kill(fork_server, signal.SIGSTOP)  # so that it finds them dead all at once
        for process in motes[:3]:
            os.kill(process, signal.SIGKILL)
        wait_until(lambda: not any(map(state_of, motes[:3])))
        (tmp_path / "run" / "flash" / "0.bin").unlink()
        os.kill(fork_server, signal.SIGCONT)
        wait_until(lambda: len(set(processes_of(mesh)) - set(before)) == 3)
        assert mesh.submit(0, b"again").id
        mesh.down()
    faults = sorted((row["mote"], row["kind"]) for row in rows(tmp_path, "faults.csv"))
    assert faults == [("0", "crash"), ("0", "wipe"), ("1", "crash"), ("2", "crash")]


@pytest.mark.long
@pytest.mark.parametrize("stop", [LiveMesh.down, kill])
def test_flash_that_is_away_is_not_given_up(tmp_path: Path, stop: Callable[[LiveMesh], object]) -> None:
    with live_mesh(tmp_path, hour_seconds=10) as mesh:
        mesh.submit(0, b"kept")
        stop(mesh)
        (mesh.run / "flash").rename(tmp_path / "away")
        before = contents(mesh.run)
        for command in [mesh.up, mesh.down] if stop is kill else [mesh.up]:
            with pytest.raises(UserError, match="flash of 4 of the motes is missing"):
                command()
        assert contents(mesh.run) == before
        (tmp_path / "away").rename(mesh.run / "flash")
        assert mesh.up().motes_up == 4 and b"kept" in (mesh.run / "flash/0.bin").read_bytes()


@pytest.mark.long
def test_flash_that_is_lost_is_wiped_on_the_operators_word(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=10) as mesh:
        mesh.submit(0, b"kept")
        mesh.inject("destroy", motes=[3])
        mesh.down()
        (mesh.run / "flash/1.bin").unlink()
        os.truncate(mesh.run / "flash/2.bin", 100)
        with pytest.raises(UserError, match=r"flash of 2 of the motes .* --wipe-lost"):
            mesh.up()
        assert told_in_json("up", mesh.run, "--wipe-lost")["motes_up"] == 3
        assert mesh.submit(2, b"anew").id and b"kept" in (mesh.run / "flash/0.bin").read_bytes()
        mesh.down()
    assert [row["mote"] for row in rows(tmp_path, "faults.csv") if row["kind"] == "wipe"] == ["1", "2"]
    assert frostline("check", mesh.run, "--jobs", 1).exit_code == 0


def test_a_dying_daemon_whose_socket_still_listens_is_not_taken_for_alive(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh, socket.socket(socket.AF_UNIX) as dying, ThreadPoolExecutor() as pool:
        kill(mesh)
        (mesh.run / "live/socket").unlink()
        with socket_address(mesh.run / "live") as address:
            dying.bind(address)
        dying.listen()
        resumed = pool.submit(mesh.up)
        select.select([dying], [], [], GIVE_UP_S)
        dying.close()
        resumed.result()
        assert mesh.submit(0, b"resumed").id


@pytest.mark.long
def test_a_mote_that_is_killed_boots_again_and_the_death_of_a_shard_is_told(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        before = processes_of(mesh)
        os.kill(before[2], signal.SIGKILL)
        wait_until(lambda: set(processes_of(mesh)) - set(before))
        mesh.submit(0, b"back")
        os.kill(before[-1], signal.SIGKILL)
        wait_until(lambda: not state_of(before[0]))
        assert mesh.status().failure == "the channel shard process was killed by SIGKILL"
        assert mesh.up().motes_up == 4
        mesh.down()
    assert [row["mote"] for row in rows(tmp_path, "faults.csv")] == ["0", "0", "1", "2", "3"]


def test_several_ups_at_once_start_one_daemon_and_sigterm_finishes_the_folder(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh, ThreadPoolExecutor(3) as operators:
        mesh.down()
        [daemon] = {status.process for status in operators.map(lambda _: mesh.up(), range(3))}
        assert not (mesh.run / "run.json").exists()
        os.kill(daemon, signal.SIGTERM)
        wait_until(lambda: not state_of(daemon))
        assert (mesh.run / "run.json").exists()
        assert not mesh.status().failure


def test_a_client_answers_for_the_mesh_that_is_now_in_its_folder(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as old:
        old.submit(0, b"old")
        old.down()
    shutil.rmtree(old.run)
    with live_mesh(tmp_path):
        assert not any(old.status().readings.values())
        assert old.submit(1, b"new").mote == 1


@pytest.mark.long
@pytest.mark.parametrize("is_from_before_the_first_boot", [False, True])
def test_a_checkpoint_that_is_older_than_the_log_turns_nothing_back(
    tmp_path: Path, is_from_before_the_first_boot: bool
) -> None:
    with live_mesh(tmp_path) as mesh:
        old = Checkpoint(1) if is_from_before_the_first_boot else read_checkpoint(mesh.run)
        mesh.inject("corrupt", motes=[1], blocks=64)
        mesh.wait_until(mesh.status().hour + 3)
        readings = [mesh.submit(mote, b"before") for mote in (0, 1)]
        kill(mesh)
        ended = read_checkpoint(mesh.run).now_s / 3_600
        save_checkpoint(mesh.run, old)
        assert mesh.status().hour >= readings[-1].at
        assert mesh.up().hour >= ended
        assert mesh.submit(0, b"after").at >= ended
        assert all(b"before" in (mesh.run / f"flash/{mote}.bin").read_bytes() for mote in (0, 1))
        end = mesh.down().hour
    radio = rows(tmp_path, "radio.csv")
    assert [int(row["hour"]) for row in radio if row["mote"] == "0"] == list(range(int(end)))


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_a_mote_that_is_paused_from_outside_does_not_fail_the_mesh(tmp_path: Path, radio: str) -> None:
    mesh = LiveMesh(tmp_path / "run")
    try:
        mesh.up(write_toy(tmp_path), hour_seconds=10, radio=radio)
        os.kill(processes_of(mesh)[2], signal.SIGSTOP)
        assert not mesh.down().failure
    finally:
        kill(mesh)
    assert not rows(tmp_path, "faults.csv")


def test_a_mesh_that_is_down_accepts_no_reading(tmp_path: Path) -> None:
    (tmp_path / "log.csv").write_text("time,0\n2026-08-01T00:00Z,1\n")
    with live_mesh(tmp_path) as mesh:
        mesh.down()
        one, file = (
            frostline("submit", mesh.run, 0, *words) for words in (["a"], ["--csv", tmp_path / "log.csv"])
        )
    assert one.exit_code == file.exit_code == 1
    assert "is down" in one.output and "took the first 0 of 1 rows" in file.output


@pytest.mark.long
@pytest.mark.parametrize("stop", [LiveMesh.down, kill])
def test_a_log_with_a_zeroed_sector_is_cut_only_by_its_owner(
    tmp_path: Path, stop: Callable[[LiveMesh], object]
) -> None:
    with live_mesh(tmp_path) as mesh:
        readings = [mesh.submit(1, payload) for payload in (b"before", b"hit", b"after")]
        stop(mesh)
        log = mesh.run / "events.jsonl"
        log.write_bytes(log.read_bytes().replace(readings[1].id.encode(), bytes(len(readings[1].id))))
        kept = {name: (mesh.run / name).read_bytes() for name in ("events.jsonl", "ledger.csv")}
        with suppress(UserError):  # it reads the log only if the run is unfinished
            frostline("report", mesh.run)
        for words in ["reading", readings[2].id], ["down"], ["up"]:
            with pytest.raises(UserError, match="has zeros at byte") as refusal:
                frostline(words[0], mesh.run, *words[1:])
        assert kept == {name: (mesh.run / name).read_bytes() for name in kept}
        subprocess.run(str(refusal.value).split("`")[1], shell=True, check=True)
        assert mesh.up().running and mesh.reading(readings[0].id).at == readings[0].at
        assert b"after" in (mesh.run / "flash/1.bin").read_bytes()


@pytest.mark.long
def test_a_backup_whose_log_lacks_a_roll_call_can_be_recovered(tmp_path: Path) -> None:
    with live_mesh(tmp_path, motes=8, neighbours=7, quorum=4, holders=3) as mesh:
        mesh.inject("destroy", motes=[7])
        old = (mesh.run / "events.jsonl").read_bytes()
        frostline("fly", mesh.run, "--roll-call")
        before = mesh.submit(0, b"before")
        mesh.wait(before.id, GIVE_UP_S)
        kill(mesh)
        (mesh.run / "events.jsonl").write_bytes(old)
        mesh.up()
        with pytest.raises(UserError, match="--recover"):
            frostline("fly", mesh.run, "--roll-call")
        assert "roll call: the roster is" in frostline("fly", mesh.run, "--recover", "0-6").output
        mesh.down()
        mesh.up()
        frostline("fly", mesh.run)
        mesh.wait_until(int(mesh.status().hour) + 2)
        after = mesh.submit(1, b"after")
        assert mesh.wait(after.id, GIVE_UP_S).state == "sealed"
        mesh.wait_until(int(after.at) + 1)
        assert "OLD ARCHIVE" not in frostline("fly", mesh.run, "--roll-call").output
    frostline("export", mesh.run, "--out", tmp_path / "exports")
    assert {before.id, after.id} <= {row["reading"] for row in rows_of(tmp_path / "exports/readings.csv")}
    verdicts = [row["verdict"] for row in rows_of(tmp_path / "exports/hours.csv")]
    assert (verdicts[int(before.at)], verdicts[int(after.at)]) == ("unconfirmed", "complete")


@pytest.mark.long
def test_a_mote_that_is_paused_from_outside_is_continued_with_no_command(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        paused = processes_of(mesh)[2]
        os.kill(paused, signal.SIGSTOP)
        hour = mesh.status().hour
        wait_until(lambda: mesh.status().hour > hour + 2)
        assert state_of(paused) != "T"


def test_the_printed_cut_harms_no_other_file_and_no_running_mesh(tmp_path: Path) -> None:
    (notes := tmp_path / "north").write_text("field notes")
    (folder := tmp_path / "north basin").mkdir()
    with live_mesh(folder) as mesh:
        readings = [mesh.submit(1, payload) for payload in (b"before", b"hit", b"after")]
        log = mesh.run / "events.jsonl"
        with log.open("r+b") as file:
            file.seek(log.read_bytes().index(readings[1].id.encode()))
            file.write(bytes(4))
        with pytest.raises(UserError, match="has zeros at byte") as refusal:
            LiveMesh(mesh.run).submit(2, b"refused")
        cut = str(refusal.value).split("`")[1]
        is_cut = not subprocess.run(cut, shell=True, cwd=tmp_path).returncode
        assert notes.read_text() == "field notes"
        assert not is_cut and readings[2].id.encode() in log.read_bytes()
        with suppress(UserError):
            mesh.down()
        assert b"refused" not in (mesh.run / "flash/2.bin").read_bytes()
        subprocess.run(cut, shell=True, cwd=tmp_path, check=True)
        assert mesh.up().running and mesh.reading(readings[0].id).at == readings[0].at


def test_no_cut_is_advised_once_the_log_is_restored(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        hit, _ = (mesh.submit(1, payload).id.encode() for payload in (b"hit", b"after"))
        with (mesh.run / "events.jsonl").open("r+b", buffering=0) as log:
            at = log.read().index(hit)
            os.pwrite(log.fileno(), bytes(len(hit)), at)
            with suppress(UserError):
                mesh.down()
            os.pwrite(log.fileno(), hit, at)
        assert "truncate" not in frostline("status", mesh.run).output


def test_a_reading_that_was_sent_is_named_though_the_log_then_proves_damaged(tmp_path: Path, monkeypatch):
    def refuse(_: LiveMesh, reading_id: str) -> None:
        asked.append(reading_id)
        raise UserError("the log is damaged")

    asked: list[str] = []
    with live_mesh(tmp_path) as mesh, pytest.raises(UserError) as refusal:
        monkeypatch.setattr(LiveMesh, "reading", refuse)
        mesh.submit(1, b"sent")
    assert asked[0] in str(refusal.value)


def test_no_cut_is_advised_that_would_leave_no_log(tmp_path: Path) -> None:
    (log := tmp_path / "events.jsonl").write_bytes(b"[\0]\n[]\n")
    with pytest.raises(UserError, match="has zeros at byte") as refusal:
        require_no_hole(log)
    assert "truncate" not in str(refusal.value)


@pytest.mark.long
@pytest.mark.parametrize("flies_again", [False, True])
def test_a_recovered_mesh_gets_no_verdict_but_its_archives(tmp_path: Path, flies_again: bool) -> None:
    with live_mesh(tmp_path, motes=8, neighbours=7, quorum=4, holders=3) as mesh:
        reading = mesh.submit(0, b"before").id
        mesh.wait(reading, GIVE_UP_S)
        assert not told_in_json("fly", mesh.run)["gaps"]
        mesh.down()
        assert frostline("check", mesh.run).exit_code == 0
        mesh.up()
        frostline("fly", mesh.run, "--recover", "0-7")
        if flies_again:
            frostline("fly", mesh.run)
        mesh.down()
    assert_one_line(program("check", mesh.run), "frostline export")
    frostline("export", mesh.run, "--out", tmp_path / "out")
    assert reading in (tmp_path / "out/readings.csv").read_text()
    assert "complete" not in {row["verdict"] for row in rows_of(tmp_path / "out/hours.csv")}
    told = told_in_json("report", mesh.run, "--jobs", 1)
    assert (told["promises"], told["readings"]) == ({}, {"home": 1})
    assert "Not judged" in (mesh.run / "report.html").read_text()


@pytest.mark.long
def test_a_recovery_leaves_a_gap_though_the_archive_is_away(tmp_path: Path) -> None:
    with live_mesh(tmp_path, motes=8, neighbours=7, quorum=4, holders=3) as mesh:
        mesh.wait(mesh.submit(0, b"before").id, GIVE_UP_S)
        frostline("fly", mesh.run)
        frostline("fly", mesh.run, "--recover", "0-7")
        mesh.down()
    shutil.rmtree(mesh.run / "drone")
    assert gaps_of_flights(read_record(mesh.run))[0][0] == 0
