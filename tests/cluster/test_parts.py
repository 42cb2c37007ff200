"""The parts of a host, one at a time."""

from collections import Counter
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from frostline.errors import UserError
from frostline.formats.board import Board
from frostline.record.events import Drained
from frostline.sim.faults import KINDS
from frostline.sim.scenario.resolved import Basin, FlightPlan, ResolvedScenario
from frostline.testbed.cluster import gateway, rpc
from frostline.testbed.cluster.config import digest_of, make_secret, read_secret
from frostline.testbed.cluster.directory import INDEX_VARIABLES, own_index, read_directory
from frostline.testbed.cluster.disk import Disk, Stamp
from frostline.testbed.cluster.events import AnswersStored, Landed
from frostline.testbed.cluster.flights import FlightOperator
from frostline.testbed.cluster.outbox import Outbox
from frostline.testbed.process import machine, wire
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.worker import Worker
from tests.support.cluster.parts import KEY, cluster
from tests.support.process_rig import GIVE_UP_S


def test_shares_are_equal_and_a_host_has_few_peers_however_many_hosts_there_are() -> None:
    for hosts in 100, 1_000:
        made = cluster(hosts, motes=3_000, neighbours=10, loss=0.1)
        assert {len(share) for share in made.shares} == {3_000 // hosts}
        assert sorted(made.host_of) == list(range(3_000))
        assert max(map(len, made.peers)) <= 20


def test_a_clock_before_the_start_does_not_deploy_used_motes_afresh(tmp_path: Path, monkeypatch) -> None:
    run = cluster(2, start_unix_s=1_000.0)
    disk = Disk(run, 0, tmp_path, None)
    disk.make_folders()
    disk.stamp(Stamp(run.fingerprint, 60.0, {}, set()))
    with monkeypatch.context() as patch, pytest.raises(UserError, match="set the clock"):
        patch.setattr("time.time", lambda: 0.0)
        Disk(run, 0, tmp_path, None)
    assert Disk(run, 0, tmp_path, None).last_stamp


def test_keys_come_from_the_secret_and_are_new_for_each_run(tmp_path: Path) -> None:
    for name in "ab":
        make_secret(tmp_path / name)
    assert read_secret(tmp_path / "a") != read_secret(tmp_path / "b")
    assert (tmp_path / "a").stat().st_mode & 0o077 == 0
    with pytest.raises(UserError, match="there already"):
        make_secret(tmp_path / "a")
    runs = cluster(2), cluster(2, start_unix_s=1.0), cluster(2, seed=2)
    assert len({key for run in runs for key in (run.hosts_key, run.survey.master_key)}) == 6


@pytest.mark.parametrize("variable", INDEX_VARIABLES)
def test_the_index_comes_from_the_scheduler_unless_it_is_given(variable: str) -> None:
    assert own_index(None, {variable: "3"}, 4) == 3
    assert own_index(0, {variable: "3"}, 4) == 0
    with pytest.raises(UserError, match=variable):
        own_index(None, {variable: "4"}, 4)


def test_a_list_of_hosts(tmp_path: Path) -> None:
    path = tmp_path / "hosts.txt"
    path.write_text("alder\nbirch:99  # old\n\nalder\n")
    assert read_directory(path, 10) == ([("alder", 10), ("birch", 99), ("alder", 11)], "0.0.0.0")
    path.write_text("alder\nalder\n")
    assert read_directory(path, 10) == ([("127.0.0.1", 10), ("127.0.0.1", 11)], "127.0.0.1")
    for bad in "", "alder slots=2", "alder:0", "alder:10\nalder":
        path.write_text(bad)
        with pytest.raises(UserError, match=r"hosts\.txt"):
            read_directory(path, 10)


def test_an_outbox_keeps_what_is_not_stored_through_a_power_cut(tmp_path: Path) -> None:
    path = tmp_path / "outbox"
    outbox = Outbox(path, 0)
    outbox.add(Drained(1.0, 1))
    [first] = outbox.fetch([], 0)
    assert outbox.fetch([], 0) == [first]
    assert outbox.fetch([first.id], 0) == []
    outbox.add(Drained(2.0, 2))
    outbox.add(Drained(3.0, 3))
    path.write_bytes(path.read_bytes()[:-3] + bytes(4_096) + b"\n")
    Outbox(path, 0).add(Drained(4.0, 4))
    assert [one.event for one in Outbox(path, 0).fetch([], 0)] == [Drained(2.0, 2), Drained(4.0, 4)]


@pytest.mark.parametrize(
    ("key", "host", "is_served"), [(KEY, 1, True), (bytes(32), 1, False), (KEY, 2, False)]
)
def test_a_host_serves_only_the_right_key_and_index(key: bytes, host: int, is_served: bool) -> None:
    requests = [rpc.VisitMotes({0: b"a"}), rpc.VisitMotes({0: b"b"})]
    served = []

    def answer(request: rpc.HostRequest) -> int:
        served.append(request)
        return len(served)

    with rpc.listen(wire.LOOPBACK, 0) as listener:
        rpc.serve(listener, KEY, 1, answer)
        with closing(rpc.RpcChannel(key, host, listener.getsockname(), GIVE_UP_S)) as channel:
            if is_served:
                assert [channel.ask(request, int) for request in requests] == [1, 2]
            else:
                with pytest.raises(rpc.Unreachable):
                    channel.ask(requests[0], int)
    assert served == (requests if is_served else [])


def test_a_gateway_lets_in_only_authentic_frames() -> None:
    def datagram(key: bytes, to: int, frame: bytes) -> bytes:
        return gateway.pack_datagram(gateway.key_of(key, to), 1, 1.0, wire.pack_frame(3, 1.0, frame))

    shared = SharedState.create(4, 1.0)
    shared.run_to(1e9, 1.0)
    with machine.open_port(0) as inside, machine.open_port(0) as outside, machine.open_port(0) as shard:
        links, routes = (
            [inside.fileno(), outside.fileno()],
            gateway.Routes({1: (wire.LOOPBACK, 9)}, frozenset(), {}, {3: shard.getsockname()}),
        )
        child = Worker("gateway", [shared.descriptor, *links])
        try:
            child.ask(gateway.Gateway, shared.descriptor, *links, 0, cluster(2).config, KEY, routes)
            real = datagram(KEY, 0, b"real")
            forged = (
                b"",
                datagram(bytes(32), 0, b"key"),
                datagram(KEY, 1, b"astray"),
                real.replace(b"real", b"fake"),
            )
            for one in *forged, real:
                shard.sendto(one, outside.getsockname())
            shard.settimeout(GIVE_UP_S)
            assert list(wire.frames_in(shard.recv(wire.DATAGRAM_BYTES))) == [(3, 1.0, b"real")]
            assert child.ask(gateway.Gateway.hand_over)[0].refused == len(forged)
        finally:
            child.stop()


def test_a_flight_waits_for_a_dead_host_once_and_visits_the_others_in_turn(tmp_path: Path) -> None:
    """The drone visits 3,000 motes in six groups, and each used to wait for every host."""
    made, calls = cluster(100, motes=3_000, neighbours=10, loss=0.1), Counter[int]()
    dead, asked = range(0, 100, 3), list[int]()

    class Channel(rpc.RpcChannel):
        def connect(self) -> None:
            calls[self._host] += 1
            if self._host in dead:
                raise rpc.Unreachable(self._host)

        def ask(self, request: rpc.HostRequest, reply: Any) -> Any:
            assert isinstance(request, rpc.VisitMotes)
            asked.extend(request.requests)
            return {}

    stored: list[AnswersStored | Landed] = []
    operator = FlightOperator(
        made, tmp_path, lambda host: Channel(KEY, host, ("", 0), 1), stored.append, None
    )
    operator.fly(FlightPlan(0, 0.0, tuple(range(3_000)), roll_call=False))
    assert {calls[host] for host in dead} == {1}
    assert max(calls.values()) <= 3  # that first call, and a group or two
    assert sorted(asked) == [mote for mote in range(3_000) if made.host_of[mote] not in dead]


def test_a_scenario_has_the_digest_that_earlier_releases_gave_it() -> None:
    """Or an upgrade changes a run's keys. A new field must be left out of `digest_of` unless it is set."""
    assert digest_of(every_field()) == "ad364a5304864e85ea298bea8268b30b"
    assert digest_of(every_field(), as_in_0_2_0=True) == "d226d7951ee3316e628bff118c3b4ea4"
    assert digest_of(replace(every_field(), may_grow=True)) != digest_of(every_field())
    assert digest_of(replace(every_field(), flash_bytes=1 << 20)) != digest_of(every_field())
    on_board = every_field().on_radio("board")
    assert digest_of(on_board) == "141baa909740be0636d896c3bdd716b0"
    assert digest_of(replace(on_board, board=Board(bytecode_us=1))) != digest_of(on_board)


def every_field() -> ResolvedScenario:
    """With a flight, and each kind of fault that 0.2.0 had."""
    keys = {
        **{kind: {} for kind in ("destroy", "crash", "freeze", "wipe", "partition")},
        "rollback": {"to": 0.5},
        "corrupt": {"bits": 1},
        "loss": {"loss": 0.5},
        "echo": {"chance": 0.5, "delay": 1.0},
        "skew": {"hours": 1.0},
        "fade": {"chance": 0.5, "minutes": 1.0, "seed": 1},
    }
    faults = [KINDS[kind](number=0, at_s=1.0, motes=(0,), **more) for kind, more in keys.items()]
    basin = Basin([(0.0, 0.0), (1.0, 0.0)], [1.0, 1.0], [[(1, 1.0)], [(0, 1.0)]])
    return ResolvedScenario("toy", 1, 3.0, 4, basin, faults, [FlightPlan(0, 2.0, (0, 1), True)])
