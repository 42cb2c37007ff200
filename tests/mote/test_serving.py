"""The mote's side of a visit: what it answers, to whom, and what a frame that comes late or twice can do."""

import random
from collections.abc import Callable
from functools import partial

import pytest

from frostline.drone.rosters import Rosters
from frostline.drone.visit_client import TESTBED_VALID_S
from frostline.errors import Malformed
from frostline.formats.batch import BatchName
from frostline.formats.frames import BATCHES_MAX, RoundName, SubtreeReport
from frostline.formats.reading import sign_reading
from frostline.formats.records import ReadingRecord, ReadingState
from frostline.formats.roster import Roster
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.version import FORMAT
from frostline.formats.visit import (
    DumpRequest,
    Exchange,
    FreshnessRequest,
    IndexRequest,
    OpenRequest,
    ShortIdsRequest,
    TimeSync,
)
from frostline.mote.storage.index import READINGS_MAX
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.testbed.drone_link import DroneLink
from tests.drone.flights import kind_of_request
from tests.support.mote_host import PAYLOAD, MoteHost, call_on
from tests.support.scripted_round import joined, wait_for
from tests.support.small_mesh import SURVEY, FailingFlash

ROW = bytes(range(1, 100))
Ask = Callable[[bytes], list[bytes]]


def stocked(rounds: int, numbers: range = range(1), row: bytes = ROW) -> MoteHost:
    """The rounds' names are as long as names can be."""
    host = MoteHost()
    store = host.mote.store
    for nonce in range((1 << 32) - rounds, 1 << 32):
        for number in numbers:
            assert store.add_codeword(BatchName(1 << 23, nonce, number, 255), store.clock.timestamp(), row)
        store.set_outcome(RoundName(1 << 23, nonce), sum(1 << number for number in numbers))
    store.sync()
    host.wait(5)
    return host


def traced(ask: Ask, trace: list[bytes]) -> Ask:
    return lambda frame: trace.append(frame) or ask(frame)


def test_a_lost_frame_costs_only_itself_again() -> None:
    host = stocked(20)
    for number in range(20):
        host.offer(bytes([number]) * 64)
    received = []
    for loss in 0, 0.4:
        link = DroneLink(lambda _, frame: host.call("handle_request", frame), float, loss, random.Random(1))
        file = call_on(partial(link.ask, 0), host.config, host.clock_s, tries=99)
        received.append((file.body.raw, link.total().received_bytes))
    assert received[0] == received[1] and len(received[0][0]) > 24 * FRAME_BYTES


def test_every_byte_of_a_request_and_of_a_reply_is_guarded(host: MoteHost) -> None:
    exchange = Exchange(host.config.own_key, b"", OpenRequest(FORMAT, bytes(8)))
    frame = exchange.request_frame(had=2)
    (reply,) = host.ask(frame)
    for at in range(len(frame)):
        assert not host.ask(frame[:at] + bytes([frame[at] ^ 1]) + frame[at + 1 :])
    for at in range(len(reply)):
        with pytest.raises(Malformed):
            exchange.open_frame(reply[:at] + bytes([reply[at] ^ 1]) + reply[at + 1 :])
    assert not host.ask(Exchange(SURVEY.key_of(1), b"", OpenRequest(FORMAT, bytes(8))).request_frame(0))
    assert not host.ask(Exchange(host.config.own_key, b"", ShortIdsRequest()).request_frame(0))


def test_full_tables_overflow_no_burst() -> None:
    host, trace = stocked(ROUNDS_MAX, range(BATCHES_MAX - 2, BATCHES_MAX)), []
    store = host.mote.store
    raws = [sign_reading(host.config.own_key, 0, salt, 0, PAYLOAD) for salt in range(READINGS_MAX)]
    for raw in raws:
        store.write(ReadingRecord(store.clock.timestamp(), ReadingState.PENDING, raw))
    answer = call_on(traced(host.ask, trace), host.config, host.clock_s).body.unpack()
    assert [own.raw for own in answer.readings] == raws
    assert len({held.name for held in answer.codewords}) == len(answer.codewords) == 2 * ROUNDS_MAX
    assert [*map(kind_of_request, trace)].count(IndexRequest) == 2


def test_a_reply_is_read_from_flash_as_its_frames_leave() -> None:
    host = stocked(100)
    host.visit()
    store, reads = host.mote.store, []
    row_of = store.row_of
    store.row_of = lambda *which: reads.append(which) or row_of(*which)
    request = Exchange(
        host.config.own_key, host.mote._visit_server._challenge, DumpRequest(0, 0, 0)
    ).request_frame(0, stamp=20_000)
    read_by_frame = [len(reads) for _ in host.mote.handle_request(request, host.clock_s)]
    assert len(read_by_frame) > 50 and all(read <= sent + 3 for sent, read in enumerate(read_by_frame))


@pytest.mark.parametrize("mishap", ["reboot", "rot"])
@pytest.mark.parametrize("before", [DumpRequest, FreshnessRequest])
def test_a_mote_that_reboots_or_finds_damage_in_mid_visit_is_not_current(mishap: str, before: type) -> None:
    hosts, struck = [stocked(2)], []
    assert hosts[0].visit().current

    def ask(frame: bytes) -> list[bytes]:
        host = hosts[-1]
        if kind_of_request(frame) is before and not struck:
            struck.append(frame)
            if mishap == "reboot":
                hosts.append(host.reboot())
            else:
                host.flash.program(host.flash.snapshot()[0].index(ROW), bytes(8))
        return hosts[-1].ask(frame)

    file = call_on(ask, hosts[0].config, 10)
    has_all = len(file.body.unpack().codewords) == 2
    was_unread = (mishap, before) == ("rot", DumpRequest)
    assert has_all != was_unread and file.current == (mishap == "rot" and not was_unread)


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_a_mote_that_cannot_write_gives_what_it_has_though_it_cannot_take_a_roster(operation: str) -> None:
    host = MoteHost(FailingFlash(stocked(3).flash, operation), 10)
    file = host.visit(HOUR_S, Rosters(Roster.of(1, range(60), SURVEY.deployed)))
    assert (len(file.body.unpack().codewords), file.body.roster_version, file.current) == (3, 0, False)


def test_a_visit_ends_with_the_next_opening() -> None:
    host, trace = MoteHost(), []
    call_on(traced(host.ask, trace), host.config, 0)
    opening, *others = trace
    assert not any(map(host.ask, trace))
    host.visit()
    assert not any(map(host.ask, others))
    assert host.ask(opening) and not any(map(host.ask, others))


def test_a_replayed_visit_cannot_turn_the_clock_back() -> None:
    host, trace = MoteHost(clock_s=9 * HOUR_S), []
    call_on(traced(host.ask, trace), host.config, HOUR_S)
    for hours in 2, 3, 4:
        host.wait(HOUR_S - (hours == 4))
        host = host.reboot() if hours == 4 else host
        for frame in trace:
            host.ask(frame)
        assert host.mote.clock.wall_s == pytest.approx(hours * HOUR_S, abs=1)


@pytest.mark.parametrize("held_s", [20 * 60, 10 * HOUR_S])
@pytest.mark.parametrize("is_asleep", [False, True])
def test_a_time_that_was_held_back_cannot_turn_the_clock_back_or_date_anything_early(
    is_asleep: bool, held_s: int
) -> None:
    host = MoteHost(clock_s=9 * HOUR_S)
    clock, timestamps = host.mote.clock, []

    def ask(frame: bytes) -> list[bytes]:
        if kind_of_request(frame) is TimeSync:
            (host.jump if is_asleep else host.wait)(held_s)
            host.call("handle_timer")
            timestamps.append(clock.timestamp())
        return host.ask(frame)

    is_answered = bool(call_on(ask, host.config, HOUR_S))
    assert is_answered == (held_s < TESTBED_VALID_S)
    assert clock.wall_s == pytest.approx(HOUR_S + held_s if is_answered else host.clock_s, abs=1)
    host.wait(60)
    host.visit(host.clock_s - 8 * HOUR_S)
    assert clock.latest_s(timestamps[0]) >= HOUR_S + held_s


@pytest.mark.parametrize("visited_s", [0, 60], ids=["never visited", "visited"])
@pytest.mark.parametrize("lost_hours", [0, 4, 8, 9])
def test_a_sleep_counts_as_time_in_a_round_though_the_clock_lost_some_of_it(
    lost_hours: int, visited_s: int
) -> None:
    """It counts from the last visit before the mote joined."""
    host = MoteHost()
    if visited_s:
        host.wait(visited_s)
        host.visit()
    wait_for(joined(host), lambda: host.said(SubtreeReport))
    true_s = host.clock_s + 8 * HOUR_S
    host.jump((8 - lost_hours) * HOUR_S)
    assert host.visit(true_s).body.in_round_s == true_s - visited_s
    assert host.visit(true_s + 9).body.in_round_s == true_s + 9 - visited_s


def test_a_mote_whose_clock_stands_still_does_not_seem_to_have_missed_a_visit(host: MoteHost) -> None:
    """The drone would take that for a rollback, and move the times of all its readings by the stop."""
    host.visit(HOUR_S)
    for hour in range(2, 7):
        host.visit(hour * HOUR_S)
        assert host.mote._view.freshness().visited_s == (hour - 1) * HOUR_S
