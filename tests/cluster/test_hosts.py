"""Whole runs on several hosts, which are killed, paused and restarted."""

import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import pytest

from frostline.audit.check import check_run
from frostline.audit.history import History
from frostline.audit.record import read_record
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.mote import Mote
from frostline.testbed.cluster import journal
from frostline.testbed.cluster.terms import make_secret
from frostline.testbed.scenario.schema import write_scenario
from tests.cluster.crew import Crew
from tests.testbed.puppets import GIVE_UP_S, wait_until
from tests.testbed.toys import RECORD_BYTES, Beacon, rows, scenario

FOR_EVER = 1_000  # hours


class Doomed(Beacon):
    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        raise ArithmeticError("a bug in the mote")


def appended_to(flash: Path) -> bytes:
    """A beacon's first readings, which lie between what deployment wrote at each end of the first block."""
    return flash.read_bytes()[RECORD_BYTES : BLOCK_BYTES - RECORD_BYTES].rstrip(b"\xff")


def test_one_keeper_has_the_whole_record_whatever_befell_the_hosts(tmp_path: Path) -> None:
    """Four motes that all hear each other, one on each host."""
    with Crew(tmp_path, 4, 2, Beacon, hours=FOR_EVER) as crew:
        crew.start(0, 1, 2, 3)
        wait_until(lambda: all(crew.entries(host, journal.Noticed, keeper=1) for host in (0, 2, 3)))
        crew.wait_for_hours(2, 0, 1, 2, 3)
        crew.kill(0, 2, 3)
        sealed = {one.reading for host in (0, 2, 3) for one in crew.entries(host, journal.Noticed, keeper=1)}
        [flash] = (tmp_path / "hosts/host-2/flash").glob("*.bin")
        written = appended_to(flash)
        for host in 0, 3:
            shutil.rmtree(tmp_path / f"hosts/host-{host}")
        crew.start(2, 3)
        crew.wait_for_hours(0.1, 2, 3)
        crew.signal(2, signal.SIGSTOP)
        crew.wait_for_hours(1, 1)
        paused_s = crew.last_look_s(1) - 1_200
        crew.signal(2, signal.SIGCONT)
        crew.wait_for_hours(1, 1, 2, 3)
        back_s = crew.last_look_s(1)
        wait_until(lambda: min(crew.last_look_s(host, keeper=1) for host in (2, 3)) > back_s)
    assert appended_to(flash).startswith(written) and written
    merged = crew.merge(1)
    befell = defaultdict(list)
    for outage in merged.outages:
        if (
            outage.kind != "freeze" and 0 < outage.at_s < back_s
        ):  # a busy machine adds stalls, and late starts
            befell[outage.kind] += outage.hosts
    assert (befell["destroy"], befell["crash"], befell["wipe"]) == ([0], [2], [3])
    history = History(read_record(tmp_path / "run"))
    assert not history.up[history.interval_at(paused_s / 3_600), int(flash.stem)]
    ledger = rows(tmp_path, "ledger.csv")
    assert sealed <= {row["reading"] for row in ledger if row["sealed_at"]}
    assert [int(float(row["at"])) for row in ledger].count(int(back_s // 3_600) - 1) in (3, 4, 5)
    assert "unknown" in {row["outcome"] for row in ledger}
    assert {row["mote"] for row in rows(tmp_path, "radio.csv") if int(row["rx_frames"])} == set("0123")
    assert all(int(row["tx_frames"]) <= 62 for row in rows(tmp_path, "radio.csv"))


def test_a_host_that_comes_back_has_had_each_fault_once(tmp_path: Path) -> None:
    faults = [
        {"at": 0.01, "kind": "wipe", "motes": [0], "until": 0.02},
        {"at": 0.01, "kind": "destroy", "motes": [1]},
        {"at": 0.01, "kind": "freeze", "motes": [2], "until": FOR_EVER},
    ]
    with Crew(tmp_path, 1, 1, Beacon, hours=FOR_EVER, fault=faults) as crew:
        crew.start(0)
        wait_until(lambda: any(one.mote == 0 for one in crew.entries(0, journal.Noticed)))
        crew.kill(0)
        written = (tmp_path / "hosts/host-0/flash/0.bin").read_bytes().rstrip(b"\xff")
        crew.start(0)
        crew.wait_for_hours(0.1, 0)
        crew.wait_for_hours(1, 0)
    assert (tmp_path / "hosts/host-0/flash/0.bin").read_bytes().startswith(written) and written
    assert not (tmp_path / "hosts/host-0/flash/1.bin").exists()
    assert {row.mote for look in crew.lives(0)[1].looks for row in look.radio if row.tx_bytes} == {0, 3}


def test_the_drone_flies_on_when_its_keeper_dies_and_each_keeper_can_check_its_own(tmp_path: Path) -> None:
    mesh = {"basin": {"motes": 60}, "radio": {"neighbours": 10, "loss": 0.1}, "readings_per_hour": 16}
    flights = [{"at": 1}, {"at": 2.5}]
    with Crew(tmp_path, 3, 6, Mote, hours=FOR_EVER, flight=flights, **mesh) as crew:
        gate = crew.hold_later_flights()
        crew.start(0, 1, 2)
        wait_until(lambda: any(crew.entries(host, journal.Flown, (host + 1) % 3) for host in range(3)))
        [first] = [
            host for host in range(3) if any(one.flight == 0 for one in crew.entries(host, journal.Flown))
        ]
        others = [host for host in range(3) if host != first]
        wait_until(lambda: all(crew.entries(first, journal.Flown, keeper) for keeper in others))
        crew.kill(first)
        gate.touch()
        wait_until(lambda: any(crew.entries(host, journal.Flown) for host in others))
        crew.wait_for_hours(0.1, *others)
    crew.merge(0, 1, 2)
    assert len(rows(tmp_path, "flights.csv")) == 2
    assert 0 < len(rows(tmp_path, "flights/1/answers.csv")) <= 40
    assert "is left out" in " ".join(crew.merge(*others, out="part").warnings)
    for run in "run", "part":
        findings = check_run(tmp_path / run)
        assert [findings[promise].breaches for promise in "12356"] == [[]] * 5
        assert findings["4"].figures["values"]
    whole, part = (History(read_record(tmp_path / run)) for run in ("run", "part"))
    assert whole.roster[-1].tolist() == part.roster[-1].tolist()


def test_a_keeper_with_an_old_disk_does_not_call_the_roll_again(tmp_path: Path) -> None:
    loss = [{"at": 0.1, "kind": "destroy", "motes": [0]}]
    with Crew(
        tmp_path, 1, 1, Mote, hours=FOR_EVER, basin={"motes": 8}, fault=loss, flight=[{"at": 3}]
    ) as crew:
        hangar = tmp_path / "hosts/host-0/hangar.json"
        crew.start(0)
        wait_until(hangar.exists)
        old = hangar.read_bytes()
        wait_until(lambda: crew.entries(0, journal.Flown))
        crew.wait_for_hours(2, 0)
        crew.kill(0)
        hangar.write_bytes(old)
        crew.start(0)
        wait_until(lambda: hangar.read_bytes() != old)
        crew.wait_for_hours(0.1, 0)
        crew.wait_for_hours(2, 0)
    assert len(crew.entries(0, journal.Flown)) == 1


def test_a_bug_in_the_mote_does_not_pass_for_a_dead_machine(tmp_path: Path) -> None:
    with Crew(tmp_path, 1, 1, Doomed, hours=FOR_EVER) as crew:
        crew.start(0)
        assert crew.running[0].wait(GIVE_UP_S) == 1
    assert "a bug in the mote" in crew.merge(0).warnings[0]


def test_hosts_of_one_machine_listen_on_loopback_only(tmp_path: Path) -> None:
    with Crew(tmp_path, 2, 1, Beacon, hours=FOR_EVER) as crew:
        crew.start(0)
        for protocol in "tcp", "udp":
            bound = {line.split()[1] for line in Path(f"/proc/net/{protocol}").read_text().splitlines()}
            assert {one for one in bound if one.endswith(f":{crew.ports[0]:04X}")} == {
                f"0100007F:{crew.ports[0]:04X}"
            }


@pytest.mark.skipif(not shutil.which("mpirun"), reason="MPI is not installed")
def test_the_example_for_mpi(tmp_path: Path) -> None:
    write_scenario(tmp_path / "toy.toml", scenario(hours=1, flight=[{"at": 1}]))
    (tmp_path / "hosts.txt").write_text(f"{socket.gethostname()}\n" * 2)
    example = Path(__file__).parents[2] / "examples/hosts/mpi.sh"
    settings = [f"PATH={Path(sys.executable).parent}:/usr/bin:/bin", "LEAD_SECONDS=6", "HOUR_SECONDS=20"]
    as_root = ["OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"]
    command = ["env", *settings, *as_root, example, "toy.toml", "hosts.txt", "run", "--patience", "1"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert json.loads((tmp_path / "run/merged/run.json").read_text())["hosts"] == 2
    assert [row["lives"] for row in rows(tmp_path, "merged/hosts.csv")] == ["1", "1"]


@pytest.mark.parametrize(
    ("change", "mend"),
    [
        ({"--index": "2"}, "hosts are 0 to 1"),
        ({"--start": "noon"}, "--start"),
        ({"--start": "1000"}, "the run is over"),
        ({"--key": "hosts.txt"}, "frostline key"),
    ],
)
def test_what_a_person_can_mend_gets_one_line(tmp_path: Path, change: dict[str, str], mend: str) -> None:
    write_scenario(tmp_path / "toy.toml", scenario())
    make_secret(tmp_path / "toy.key")
    (tmp_path / "hosts.txt").write_text("localhost\n" * 2)
    options = {"--hosts": "hosts.txt", "--index": "0", "--key": "toy.key", "--out": "hosts"}
    options |= {"--start": str(time.time()), "--hour-seconds": "100"} | change
    command = [sys.executable, "-m", "frostline", "host", "toy.toml", *map("=".join, options.items())]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    [line] = done.stderr.splitlines()
    assert (done.returncode, mend in line, (tmp_path / "hosts").exists()) == (2, True, False)
