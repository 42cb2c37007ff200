"""The mote's side of a visit: what it answers, to whom, and what a frame that comes late or twice can do."""

import random
from functools import partial

import pytest

from frostline.drone.runs import MoteLog
from frostline.errors import Malformed
from frostline.formats.exchange import Exchange
from frostline.formats.frames import RoundName
from frostline.formats.reading import reading_id
from frostline.formats.roster import Roster
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.version import FORMAT
from frostline.formats.visit import FreshnessRequest, LogRequest, OpenRequest, TimeSync
from frostline.sim.drone_link import DroneLink
from tests.support.drone.flights import kind_of_request
from tests.support.mote.serving import stocked, traced
from tests.support.mote_host import TESTBED_VALID_S, MoteHost, call_on
from tests.support.small_mesh import SURVEY, FailingFlash
from tests.support.states import state_of
from tests.support.stored import rot, store_page


def test_a_lost_frame_costs_only_itself_again() -> None:
    host = stocked(20)
    for number in range(20):
        host.offer(bytes([number]) * 64)
    received = []
    for loss in 0, 0.4:
        link = DroneLink(lambda _, frame: host.call("handle_request", frame), float, loss, random.Random(1))
        file = call_on(partial(link.ask, 0), host.config, host.clock_s, tries=99)
        received.append((file.page_items + file.reading_items, link.total().received_bytes))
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
    assert not host.ask(Exchange(host.config.own_key, b"", LogRequest(1, 0)).request_frame(0))


def test_a_full_flash_overflows_no_burst() -> None:
    host = stocked(320, 2)
    readings = [host.offer() for _ in range(960)]
    answer = host.visit()
    assert [reading_id(own.raw) for own in answer.readings] == readings
    assert len({one.name for one in answer.shares}) == len(answer.shares) == 320


def test_a_reply_is_read_from_flash_as_its_frames_leave() -> None:
    host = stocked(100)
    host.visit()
    stream, reads = host.mote.state.store.pages, []
    read_entry = stream._read
    stream._read = lambda *which: reads.append(which) or read_entry(*which)
    request = Exchange(
        host.config.own_key, host.mote._visit_server._challenge, LogRequest(0, 0)
    ).request_frame(0, stamp=20_000)
    read_by_frame = [len(reads) for _ in host.mote.handle_request(request, host.clock_s)]
    assert len(read_by_frame) > 50 and all(read <= sent + 3 for sent, read in enumerate(read_by_frame))


@pytest.mark.parametrize("mishap", ["reboot", "rot"])
@pytest.mark.parametrize("before", [LogRequest, FreshnessRequest])
def test_a_mote_that_reboots_or_finds_damage_before_its_pages_are_read_is_not_current(
    mishap: str, before: type
) -> None:
    hosts, struck = [stocked(2)], []
    assert hosts[0].visit().current

    def ask(frame: bytes) -> list[bytes]:
        host = hosts[-1]
        if kind_of_request(frame) is before and not struck:
            struck.append(frame)
            if mishap == "reboot":
                hosts.append(host.reboot())
            else:
                rot(host.flash)
        return hosts[-1].ask(frame)

    file = call_on(ask, hosts[0].config, 10)
    has_all = len(file.shares) == 2
    was_unread = (mishap, before) == ("rot", LogRequest)
    assert has_all != was_unread and file.current == (before is FreshnessRequest)


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_a_mote_that_cannot_write_gives_what_it_has_though_it_cannot_take_a_roster(operation: str) -> None:
    host = MoteHost(FailingFlash(stocked(3).flash, operation), 10)
    file = host.visit(HOUR_S, state_of(Roster.of(1, range(60), SURVEY.deployed)))
    assert (len(file.shares), file.roster_version, file.current) == (3, 0, False)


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
    clock = host.mote.clock

    def ask(frame: bytes) -> list[bytes]:
        if kind_of_request(frame) is TimeSync:
            (host.jump if is_asleep else host.wait)(held_s)
            host.call("handle_timer")
            store_page(host.mote, RoundName(0, 1))
        return host.ask(frame)

    is_answered = bool(call_on(ask, host.config, HOUR_S))
    assert is_answered == (held_s < TESTBED_VALID_S)
    assert clock.wall_s == pytest.approx(HOUR_S + held_s if is_answered else host.clock_s, abs=1)
    host.wait(60)
    answer = host.visit(host.clock_s - 8 * HOUR_S)
    assert MoteLog.of(answer.page_items, answer.visited_s).dates_s[RoundName(0, 1).pack()] >= HOUR_S + held_s


def test_a_mote_whose_clock_stands_still_does_not_seem_to_have_missed_a_visit(host: MoteHost) -> None:
    """The drone would take that for a rollback, and move the times of all its readings by the stop."""
    host.visit(HOUR_S)
    for hour in range(2, 7):
        host.visit(hour * HOUR_S)
        assert host.mote._view.freshness().visited_s == (hour - 1) * HOUR_S
