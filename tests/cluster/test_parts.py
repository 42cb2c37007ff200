"""The parts of a host, one at a time."""

import asyncio
from collections.abc import Awaitable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.drone.rosters import Rosters
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.testbed.cluster import gateway, journal
from frostline.testbed.cluster.copies import Append, Shelf
from frostline.testbed.cluster.directory import INDEX_VARIABLES, own_index, read_directory
from frostline.testbed.cluster.hangar import Ballot, Claim, Hangar, Memory, Store
from frostline.testbed.cluster.line import Line, Unreachable, answer_calls
from frostline.testbed.cluster.terms import Pact, Terms, digest_of, make_secret, read_secret
from frostline.testbed.process import machine, wire
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.worker import Worker
from frostline.testbed.scenario.resolve import resolve_scenario
from tests.testbed.puppets import GIVE_UP_S
from tests.testbed.toys import scenario

KEY = bytes(range(32))


def pact(hosts: int, start_unix_s: float = 0.0, **changes: Any) -> Pact:
    season = resolve_scenario(scenario(**changes))
    return Pact(Terms(digest_of(season), "toy", hosts, 1, start_unix_s, 3_600.0, 1e12), season, KEY)


def test_shares_are_equal_and_a_host_has_few_peers_however_many_hosts_there_are() -> None:
    for hosts in 100, 1_000:
        made = pact(hosts, basin={"motes": 3_000}, radio={"neighbours": 10, "loss": 0.1})
        assert {len(share) for share in made.shares} == {3_000 // hosts}
        assert sorted(made.host_of) == list(range(3_000))
        assert max(map(len, made.peers)) <= 20


def test_keys_come_from_the_secret_and_are_new_for_each_run(tmp_path: Path) -> None:
    for name in "ab":
        make_secret(tmp_path / name)
    assert read_secret(tmp_path / "a") != read_secret(tmp_path / "b")
    assert (tmp_path / "a").stat().st_mode & 0o077 == 0
    with pytest.raises(UserError, match="there already"):
        make_secret(tmp_path / "a")
    runs = pact(2), pact(2, start_unix_s=1.0), pact(2, seed=2)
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


def test_the_longest_whole_copy_of_a_journal_counts(tmp_path: Path) -> None:
    with closing(journal.Journal(tmp_path, 0, lambda: None)) as own:
        own.add(journal.Booted(0, 0, pact(1).terms, "", None))
        own.add_drained(2, 5.0)
    (tmp_path / "copy").mkdir()
    copy = tmp_path / "copy" / own.path.name
    copy.write_bytes(own.path.read_bytes())
    own.path.write_bytes(own.path.read_bytes()[:-3] + bytes(4_096))
    assert [len(life.entries) for life in journal.read_lives([own.path])] == [1]
    assert [len(life.entries) for life in journal.read_lives([copy, own.path])] == [2]


def test_a_keeper_takes_no_gap_and_says_what_it_has_after_a_power_cut(tmp_path: Path) -> None:
    def append(shelf: Shelf, offset: int, lines: bytes) -> int:
        return asyncio.run(shelf.append(Append("life", offset, lines)))

    shelf = Shelf(tmp_path)
    assert [append(shelf, 0, b"a\n"), append(shelf, 0, b"a\n"), append(shelf, 4, b"c\n")] == [2, 2, 2]
    (tmp_path / "life").write_bytes(b"a\nb\0\0\n")
    assert append(Shelf(tmp_path), 0, b"") == 2


def test_only_one_keeper_can_call_the_roll_from_a_roster(tmp_path: Path) -> None:
    def granted(asking: Awaitable[Any]) -> bool:
        return asyncio.run(asking).granted

    def hangar(is_before_flights: bool = False, lease_wall_s: float = 0.0) -> Hangar:
        return Hangar(tmp_path / "hangar.json", 4, is_before_flights, lease_wall_s)

    slow, quick, next_flight = Ballot(1, 0), Ballot(2, 1), Ballot(3, 2)
    called = Memory(quick, 1, Rosters(Roster.of(1, [0, 1, 2], 4), {3}, [], {3: 60}))
    leased = hangar(is_before_flights=True, lease_wall_s=GIVE_UP_S)
    assert granted(leased.claim(Claim(slow)))
    assert not granted(leased.claim(Claim(quick)))
    assert granted(hangar().claim(Claim(quick)))
    assert not granted(hangar().store(Store(Memory(slow, 1, Rosters(Roster.of(1, [1, 2, 3], 4))))))
    assert granted(hangar().store(Store(called)))
    assert asyncio.run(hangar().claim(Claim(next_flight))) == (True, called)
    (tmp_path / "hangar.json").unlink()
    assert not granted(hangar().claim(Claim(next_flight)))
    assert not granted(hangar().store(Store(called)))
    assert asyncio.run(hangar().claim(Claim(next_flight))) == (True, called)


@pytest.mark.parametrize(
    ("key", "host", "is_served"), [(KEY, 1, True), (bytes(32), 1, False), (KEY, 2, False)]
)
def test_a_line_serves_only_the_right_key_and_host(key: bytes, host: int, is_served: bool) -> None:
    served = []

    async def append(request: Append) -> int:
        served.append(request.lines)
        return len(served)

    async def call() -> list[int]:
        async with await asyncio.start_server(
            partial(answer_calls, KEY, 1, {Append: append}), wire.LOOPBACK
        ) as server:
            with closing(Line(key, host, server.sockets[0].getsockname(), GIVE_UP_S)) as line:
                return [await line.ask(Append("", 0, lines), int) for lines in (b"a", b"b")]

    if is_served:
        assert (asyncio.run(call()), served) == ([1, 2], [b"a", b"b"])
    else:
        with pytest.raises(Unreachable):
            asyncio.run(call())
        assert not served


def test_a_gateway_lets_in_only_authentic_frames() -> None:
    def datagram(key: bytes, to: int, frame: bytes) -> bytes:
        return gateway.pack_datagram(gateway.key_of(key, to), 1, 1.0, wire.pack_frame(3, 1.0, frame))

    shared = SharedState.create(4, 1.0)
    shared.run_to(1e9, 1.0)
    with machine.open_port(0) as inside, machine.open_port(0) as outside, machine.open_port(0) as relay:
        links, routes = (
            [inside.fileno(), outside.fileno()],
            gateway.Routes([1], frozenset(), {}, {3: relay.getsockname()}),
        )
        child = Worker("gateway", [shared.descriptor, *links])
        try:
            child.ask(gateway.Gateway, shared.descriptor, *links, 0, pact(2).terms, KEY, routes)
            real = datagram(KEY, 0, b"real")
            forged = (
                b"",
                datagram(bytes(32), 0, b"key"),
                datagram(KEY, 1, b"astray"),
                real.replace(b"real", b"fake"),
            )
            for one in *forged, real:
                relay.sendto(one, outside.getsockname())
            relay.settimeout(GIVE_UP_S)
            assert list(wire.frames_in(relay.recv(wire.DATAGRAM_BYTES))) == [(3, 1.0, b"real")]
            assert child.ask(gateway.Gateway.hand_over)[0].refused == len(forged)
        finally:
            child.stop()
