"""Whole runs on several hosts, which are killed, paused and restarted."""

import json
import os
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
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.mote import Mote
from frostline.record.events import Drained, Finalised
from frostline.record.log import read_events
from frostline.testbed.cluster.config import make_secret
from frostline.testbed.cluster.events import AnswersStored, Incarnation, Landed, Metered, OutboxEntry
from tests.support.cluster.local_cluster import OBSERVER, LocalCluster
from tests.support.commands import assert_one_line, frostline, program
from tests.support.process_rig import GIVE_UP_S, descendants, wait_until
from tests.support.stub_motes import RECORD_BYTES, Beacon, Doomed, rows, write_toy

pytestmark = pytest.mark.slow

FLIGHTS = "frostline.testbed.cluster.flights"


def appended_to(flash: Path) -> bytes:
    """A beacon's first readings, which lie between what deployment wrote at each end of the first block."""
    return flash.read_bytes()[RECORD_BYTES : BLOCK_BYTES - RECORD_BYTES].rstrip(b"\xff")


def senders(incarnation: Incarnation) -> set[int]:
    return {mote for one in incarnation.of_kind(Metered) for mote, (sent, *_) in one.radio.items() if sent}


@pytest.mark.long
def test_the_observer_has_the_whole_record_whatever_befell_the_hosts(tmp_path: Path) -> None:
    """Four motes that all hear each other, one on each host."""
    with LocalCluster(tmp_path, 4, 2, Beacon) as cluster:
        cluster.start(OBSERVER, 0, 1, 2, 3)
        wait_until(lambda: all(cluster.events(host, Finalised) for host in (0, 2, 3)))
        cluster.wait_for_hours(2, 0, 1, 2, 3)
        cluster.kill(0, 2, 3)
        sealed = {one.reading for host in (0, 2, 3) for one in cluster.events(host, Finalised)}
        [flash] = (tmp_path / "hosts/host-2/flash").glob("*.bin")
        written = appended_to(flash)
        for host in 0, 3:
            shutil.rmtree(tmp_path / f"hosts/host-{host}")
        cluster.start(2, 3)
        cluster.wait_for_hours(0.1, 2, 3)
        cluster.running[2].send_signal(signal.SIGSTOP)
        cluster.wait_for_hours(1, 1)
        paused_s = cluster.last_poll_s(1) - 1_200
        cluster.running[2].send_signal(signal.SIGCONT)
        cluster.wait_for_hours(1, 1, 2, 3)
        back_s = cluster.last_poll_s(1)
        wait_until(lambda: min(map(cluster.last_poll_s, (2, 3))) > back_s)
    assert appended_to(flash).startswith(written) and written
    merged = cluster.merge()
    befell = defaultdict(list)
    for outage in merged.outages:
        # A busy machine adds stalls, and late starts.
        if outage.kind != "freeze" and 0 < outage.at_s < back_s:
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
    for metered in cluster.events(1, Metered):
        assert all(at_s <= (metered.hour + 1) * 3_600 for sent, *_ in metered.radio.values() for at_s in sent)


@pytest.mark.tour
def test_a_host_that_comes_back_has_had_each_fault_once(tmp_path: Path) -> None:
    faults = [
        {"at": 0.01, "kind": "wipe", "motes": [0], "until": 0.02},
        {"at": 0.01, "kind": "destroy", "motes": [1]},
        {"at": 0.01, "kind": "freeze", "motes": [2], "until": 1_000},
    ]
    with LocalCluster(tmp_path, 1, 1, Beacon, fault=faults) as cluster:
        cluster.start(OBSERVER, 0)
        wait_until(lambda: any(one.mote == 0 for one in cluster.events(0, Finalised)))
        cluster.kill(0)
        written = (tmp_path / "hosts/host-0/flash/0.bin").read_bytes().rstrip(b"\xff")
        cluster.start(0)
        cluster.wait_for_hours(0.1, 0)
        cluster.wait_for_hours(1, 0)
    assert (tmp_path / "hosts/host-0/flash/0.bin").read_bytes().startswith(written) and written
    assert not (tmp_path / "hosts/host-0/flash/1.bin").exists()
    assert senders(cluster.incarnations(0)[1]) == {0, 3}


@pytest.mark.long
def test_a_drained_mote_stays_dead_when_its_host_comes_back(tmp_path: Path) -> None:
    (tmp_path / "motes.csv").write_text("id,x,y,battery_j\n0,0,0,0.5\n1,0,1,\n2,1,0,\n3,1,1,\n")
    with LocalCluster(tmp_path, 1, 1, Beacon, basin={"layout": "motes.csv"}) as cluster:
        cluster.start(OBSERVER, 0)
        wait_until(lambda: cluster.events(0, Drained))
        cluster.wait_for_hours(0.1, 0)
        cluster.kill(0)
        cluster.start(0)
        cluster.wait_for_hours(0.1, 0)
        cluster.wait_for_hours(1, 0)
    assert len(cluster.events(0, Drained)) == 1
    assert senders(cluster.incarnations(0)[1]) == {1, 2, 3}


@pytest.mark.long
def test_no_event_is_lost_when_the_observer_loses_power_and_a_host_dies_meanwhile(tmp_path: Path) -> None:
    def waiting(host: int) -> list[OutboxEntry]:
        [outbox] = (tmp_path / f"hosts/host-{host}").glob("outbox-*")
        return read_events(outbox, OutboxEntry)[0]

    with LocalCluster(tmp_path, 2, 2, Beacon) as cluster:
        cluster.start(OBSERVER, 0, 1)
        cluster.wait_for_hours(1, 0, 1)
        cluster.kill(OBSERVER)
        cluster.observe_until_power_cut("frostline.testbed.cluster.rpc:RpcChannel.ask", 40)
        cluster.observe_until_power_cut("frostline.record.log:EventLog.append", 40)
        wait_until(lambda: sum(isinstance(one.event, Finalised) for one in waiting(1)) >= 3)
        cluster.kill(1)
        unfetched = waiting(1)
        cluster.merge(".", out="from-outboxes")
        cluster.start(OBSERVER, 1)
        cluster.wait_for_hours(1, 0, 1)
        wait_until(lambda: unfetched[-1] not in waiting(1))
    numbers = defaultdict(set)
    for one in cluster.logged(OutboxEntry):
        numbers[one.host, one.incarnation].add(one.number)
    assert [max(some) + 1 - len(some) for some in numbers.values()] == [0, 0, 0]
    assert all(one in cluster.logged(OutboxEntry) for one in unfetched)
    cluster.merge()
    for ledger in "ledger.csv", "../from-outboxes/ledger.csv":
        sealed = [row["reading"] for row in rows(tmp_path, ledger) if row["sealed_at"]]
        assert len(sealed) == len(set(sealed))
        assert {one.event.reading for one in unfetched if isinstance(one.event, Finalised)} <= set(sealed)


@pytest.mark.long
def test_a_roll_is_called_once_wherever_in_a_flight_the_observer_loses_power(tmp_path: Path) -> None:
    mesh = {"motes": 60, "k": 16, "neighbours": 10, "loss": 0.1}
    loss = [{"at": 0.5, "kind": "destroy", "motes": [0, 1]}]
    with LocalCluster(tmp_path, 3, 6, Mote, fault=loss, flight=[{"at": 1}, {"at": 2.5}], **mesh) as cluster:
        cluster.start_unobserved(0, 1, 2)
        cluster.observe_until_power_cut(f"{FLIGHTS}:ClusterTransport.exchange", 3)  # while it takes answers
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator._record", 1)  # when they are written
        assert not cluster.logged(AnswersStored)
        cluster.observe_until_power_cut(f"{FLIGHTS}:Drone.call_roll", 1)
        cluster.observe_until_power_cut(f"{FLIGHTS}:ClusterTransport.exchange", 2)  # as it briefs motes
        assert "never landed" in " ".join(cluster.merge(out="cut-short").warnings)
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 2)  # between the flights
        cluster.kill(2)
        cluster.start(OBSERVER)
        wait_until(lambda: len(cluster.logged(Landed)) == 2)
        cluster.wait_for_hours(0.1, 0, 1)
    first, second = cluster.logged(AnswersStored)
    assert second.at_take_off.members.standing == Roster.of(1, first.answered, 60)
    assert not second.at_take_off.members.open  # so most motes have said that they hold it
    cluster.merge()
    assert len(rows(tmp_path, "flights.csv")) == 2
    assert 0 < len(rows(tmp_path, "flights/1/answers.csv")) <= 40
    for run in "run", "cut-short":
        findings = check_run(tmp_path / run)
        assert [findings[promise].breaches for promise in "12356"] == [[]] * 5
        assert findings["4"].figures["values"]


@pytest.mark.long
def test_what_a_gateway_took_comes_home_though_its_host_was_killed_meanwhile(tmp_path: Path) -> None:
    outage = [{"at": 0, "kind": "uplink", "until": 4, "motes": [1]}]
    mesh = {"motes": 8, "k": 6, "quorum": 4, "holders": 3, "gateway": [{"mote": 1}], "fault": outage}
    with LocalCluster(tmp_path, 2, 6, Mote, **mesh) as cluster:
        cluster.start(OBSERVER, 0, 1)
        wait_until(lambda: cluster.events(0, Finalised) and cluster.events(1, Finalised))
        sealed = {one.reading for host in (0, 1) for one in cluster.events(host, Finalised)}
        cluster.wait_for_hours(0.2, 0, 1)
        cluster.kill(0, 1)
        cluster.start(0, 1)
        wait_until(lambda: min(map(cluster.last_poll_s, (0, 1))) > 4 * 3_600)
        cluster.wait_for_hours(1, 0, 1)
    cluster.merge()
    home_at = {row["reading"]: float(row["home_at"]) for row in rows(tmp_path, "home.csv")}
    assert sealed <= home_at.keys() and min(home_at.values()) >= 4
    assert {row["mote"] for row in rows(tmp_path, "silences.csv") if row["state"] == "heard"} == set(
        "01234567"
    )
    assert not check_run(tmp_path / "run")["8"].breaches


@pytest.mark.long
def test_an_observer_with_an_old_disk_does_not_call_the_roll_again(tmp_path: Path) -> None:
    loss = [{"at": 0.1, "kind": "destroy", "motes": [0]}]
    with LocalCluster(tmp_path, 1, 1, Mote, motes=8, fault=loss, flight=[{"at": 3}, {"at": 5}]) as cluster:
        cluster.start_unobserved(0)
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 1)
        old = cluster.log_path.read_bytes()
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 2)
        assert cluster.logged(Landed)
        cluster.log_path.write_bytes(old)
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 2)
    assert not cluster.logged(AnswersStored | Landed)


@pytest.mark.long
@pytest.mark.parametrize("kind", ["OfferMade", "Finalised"])
def test_a_record_with_a_hole_is_not_judged(tmp_path: Path, kind: str) -> None:
    with LocalCluster(tmp_path, 1, 5, Beacon, motes=8, k=4, quorum=5, holders=2) as cluster:
        cluster.start(OBSERVER, 0)
        wait_until(lambda: cluster.events(0, Finalised))
        cluster.wait_for_hours(0.1, 0)
    lines = cluster.log_path.read_bytes().splitlines(keepends=True)
    lines.remove(next(line for line in lines if kind.encode() in line))
    cluster.log_path.write_bytes(b"".join(lines))
    with pytest.raises(UserError, match="lacks at least 1 events"):
        cluster.merge()
    with pytest.raises(UserError, match="no finished run"):
        frostline("check", tmp_path / "run")
    frostline("report", tmp_path / "run")
    assert (tmp_path / "run/report.html").exists()


@pytest.mark.long
def test_a_log_that_lacks_its_end_its_beginning_or_a_sector_is_no_shorter_run(tmp_path: Path) -> None:
    def merge(log: bytes, out: str, *words: str) -> float:
        cluster.log_path.write_bytes(log)
        given = tmp_path / "toy.toml", cluster.log_path.parent, "--key", tmp_path / "toy.key"
        frostline("merge", *given, "--out", tmp_path / out, *words)
        return read_record(tmp_path / out).hours

    with LocalCluster(tmp_path, 1, 3, Beacon, hours=3) as cluster:
        cluster.start(OBSERVER, 0)
        assert cluster.running[OBSERVER].wait(GIVE_UP_S) == 0
        whole = cluster.log_path.read_bytes()
        half = whole[: len(whole) // 2]
        holed = half + bytes(512) + whole[len(half) + 512 :]
        cluster.log_path.write_bytes(holed)
        cluster.launch(OBSERVER)
        assert cluster.running[OBSERVER].wait(GIVE_UP_S) == 0
        assert cluster.log_path.read_bytes().startswith(holed)
    assert merge(whole, "whole") == 3
    lines = whole.splitlines(keepends=True)
    on_an_empty_disk = b"".join([lines[0], *lines[len(lines) // 2 :]])
    for out, log, said in (
        ("holed", holed, "lacks at least"),
        ("cut", half, "--stopped-early"),
        ("replaced", on_an_empty_disk, "heard no host"),
        ("headless", bytes(8) + whole[8:], "lost its beginning"),
    ):
        with pytest.raises(UserError, match=said):
            merge(log, out)
        assert not (tmp_path / out / "run.json").exists()
    assert merge(half, "early", "--stopped-early") < 3
    with pytest.raises(UserError, match="has zeros at byte"):  # over events that no number tells of
        merge(whole + bytes(512) + b"]\n" + lines[0], "unnumbered")
    assert not (tmp_path / "unnumbered/run.json").exists()
    assert merge(whole + lines[0] + lines[-1], "without those lines") == 3


@pytest.mark.long
def test_a_log_that_lacks_only_its_last_lines_is_not_judged(tmp_path: Path) -> None:
    def merge(log: bytes, out: str, *words: str) -> None:
        cluster.log_path.write_bytes(log)
        given = tmp_path / "toy.toml", cluster.log_path.parent, "--key", tmp_path / "toy.key"
        frostline("merge", *given, "--out", tmp_path / out, *words)

    with LocalCluster(tmp_path, 2, 3, Beacon, hours=3) as cluster:
        cluster.start(OBSERVER, 0, 1)
        assert cluster.running[OBSERVER].wait(GIVE_UP_S) == 0
    whole = cluster.log_path.read_bytes()
    started, *between, ended = whole.splitlines(keepends=True)
    cut = b"".join([started, *between[:-1]])
    for out, log in (
        ("unmarked", whole.removesuffix(ended)),
        ("cut", cut),
        ("zeroed", cut.ljust(len(whole), b"\0")),
        ("cut, and observed again", cut + started + ended),
        ("observed again, and zeroed", whole + bytes(512)),
    ):
        with pytest.raises(UserError, match="--stopped-early"):
            merge(log, out)
        assert not (tmp_path / out / "run.json").exists()
    merge(whole, "whole")
    merge(whole.removesuffix(ended), "stopped", "--stopped-early")
    merge(b"".join([started.replace(b",true]\n", b"]\n"), *between]), "of an earlier release")
    ledgers = {(tmp_path / out / "ledger.csv").read_text() for out in ("whole", "stopped")}
    assert len(ledgers) == 1


@pytest.mark.long
def test_a_roll_call_before_any_host_is_up_changes_no_roster(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 1, 1, Mote, motes=8, flight=[{"at": 1}, {"at": 2}]) as cluster:
        cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 2)
        cluster.start_unobserved(0)
        cluster.start(OBSERVER)
        wait_until(lambda: len(cluster.logged(Landed)) == 2)
    first, second = cluster.logged(AnswersStored)
    assert not first.answered
    assert second.at_take_off == first.at_take_off
    assert len(second.answered) == 8


def test_a_second_observer_is_refused(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 1, 1, Beacon) as cluster:
        cluster.start(OBSERVER, 0)
        cluster.launch(OBSERVER)
        assert cluster.running[OBSERVER].wait(GIVE_UP_S) == 2


def test_a_bug_in_the_mote_does_not_pass_for_a_dead_machine(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 1, 1, Doomed) as cluster:
        cluster.start(OBSERVER, 0)
        assert cluster.running[0].wait(GIVE_UP_S) == 1
    assert "a bug in the mote" in cluster.merge().warnings[0]


def test_hosts_of_one_machine_listen_on_loopback_only(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 2, 1, Beacon) as cluster:
        cluster.start(OBSERVER, 0)
        for protocol in "tcp", "udp":
            bound = {line.split()[1] for line in Path(f"/proc/net/{protocol}").read_text().splitlines()}
            assert {one for one in bound if one.endswith(f":{cluster.ports[0]:04X}")} == {
                f"0100007F:{cluster.ports[0]:04X}"
            }


@pytest.mark.long
@pytest.mark.skipif(not shutil.which("mpirun"), reason="MPI is not installed")
def test_the_example_for_mpi(tmp_path: Path) -> None:
    write_toy(tmp_path, hours=1, flight=[{"at": 1}])
    (tmp_path / "hosts.txt").write_text(f"{socket.gethostname()}\n" * 2)
    example = Path(__file__).parents[2] / "examples/hosts/mpi.sh"
    settings = [f"PATH={Path(sys.executable).parent}:/usr/bin:/bin", "LEAD_SECONDS=6", "HOUR_SECONDS=20"]
    as_root = ["OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"]
    command = ["env", *settings, *as_root, example, "toy.toml", "hosts.txt", "run", "--patience", "1"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert json.loads((tmp_path / "run/merged/run.json").read_text())["hosts"] == 2
    assert [row["incarnations"] for row in rows(tmp_path, "merged/hosts.csv")] == ["1", "1"]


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
    write_toy(tmp_path)
    make_secret(tmp_path / "toy.key")
    (tmp_path / "hosts.txt").write_text("localhost\n" * 2)
    options = {"--hosts": "hosts.txt", "--index": "0", "--key": "toy.key", "--out": "hosts"}
    options |= {"--start": str(time.time()), "--hour-seconds": "100"} | change
    assert_one_line(program("host", "toy.toml", *map("=".join, options.items()), cwd=tmp_path), mend)
    assert not (tmp_path / "hosts").exists()


@pytest.mark.long
def test_the_drone_sets_no_clock_that_stands_still(tmp_path: Path) -> None:
    """The host's runner waits for its gateway, while its other threads and its motes could still answer."""
    with LocalCluster(tmp_path, 1, 1, Mote, motes=8, flight=[{"at": 1}, {"at": 2}]) as cluster:
        cluster.start_unobserved(0)
        gateway = descendants(cluster.running[0].pid)[0]
        os.kill(gateway, signal.SIGSTOP)
        try:
            cluster.observe_until_power_cut(f"{FLIGHTS}:FlightOperator.fly", 2)
        finally:
            os.kill(gateway, signal.SIGCONT)
    [stored] = cluster.logged(AnswersStored)
    assert not stored.answered
