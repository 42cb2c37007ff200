"""A mote counts the readings that it refuses, durably and with their times, and tells the drone."""

from random import Random

import pytest

from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitClient, VisitContext, run_dialogue, visit_mote
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.refusals import SPELLS_MAX, pack_spells, parse_spells
from frostline.formats.survey import HOUR_S
from frostline.mote.events import ReadingRefused
from frostline.mote.ports import Refused
from frostline.mote.time.clock import HEARTBEAT_S, LAST_S
from frostline.sim.flash import BLOCKS
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import MOTES, SURVEY
from tests.support.stored import write_blocks


def told(host: MoteHost) -> list[tuple[int, int, int]]:
    def ask(client: VisitClient):
        yield from client.synchronise()
        spells = parse_spells((yield from client.fetch(visit.RefusalsRequest())).raw)
        assert bool(client.freshness.marks & visit.HAS_REFUSED) == bool(spells)
        return spells

    context = VisitContext(SURVEY, SurveyState.at_deployment(MOTES), lambda: host.clock_s, 0, 1)
    return run_dialogue(visit_mote(context, host.config.mote, ask), host.ask)


def refuse(host: MoteHost, times: int = 1) -> None:
    for _ in range(times):
        with pytest.raises(Refused):
            host.offer(b"short")


@pytest.mark.slow
def test_a_full_motes_refusals_outlast_the_power_and_laps_of_the_log(host: MoteHost) -> None:
    assert told(host) == []
    host.wait(HOUR_S)
    refused = 0
    for _ in range(3_000):
        try:
            host.offer()
        except Refused:
            refused += 1
    host = host.reboot()
    assert refused and told(host) == [(HOUR_S, HOUR_S, refused)]
    write_blocks(host, 2 * BLOCKS)
    assert told(host.reboot()) == [(HOUR_S, HOUR_S, refused)]


def test_a_sensor_that_will_try_again_has_lost_nothing(host: MoteHost) -> None:
    host.flash.fail("write", 1, Random(1))
    with pytest.raises(Refused):
        host.mote.submit_reading(bytes(64), host.clock_s, will_retry=True)
    host.flash.fail("write", 0, Random(1))
    host.wait(2 * HEARTBEAT_S)
    assert told(host) == [(0, 2 * HEARTBEAT_S, -1)]
    host.offer(bytes(64))
    assert told(host) == [] and not host.mote.telemetry.count(ReadingRefused)


def test_refusals_that_are_hours_apart_are_told_apart(host: MoteHost) -> None:
    for hour in 1, 2, 3, 9:
        host.wait_until(hour * HOUR_S)
        refuse(host)
    assert told(host) == [(HOUR_S, 3 * HOUR_S, 3), (9 * HOUR_S, 9 * HOUR_S, 1)]


@pytest.mark.parametrize("seed", range(5))
def test_every_refusal_lies_within_a_spell_whatever_the_clock_does(host: MoteHost, seed: int) -> None:
    rng, times_s = Random(seed), []
    for _ in range(60):
        host.jump(rng.choice([60, HOUR_S, 900 * HOUR_S, -300 * HOUR_S, LAST_S, -LAST_S]))
        refuse(host)
        times_s.append(min(max(host.clock_s, 0), LAST_S))
    spells = host.reboot().mote.source.refusals
    assert len(spells) <= SPELLS_MAX and sum(count for *_, count in spells) == 60
    assert all(count == sum(first <= at <= last for at in times_s) for first, last, count in spells)


def test_those_of_a_failing_flash_are_saved_once_it_works(host: MoteHost) -> None:
    host.flash.fail("write", 1, Random(1))
    for _ in range(3):
        with pytest.raises(Refused, match="flash failed"):
            host.offer()
    assert told(host) == [(0, 0, 3)]
    host.flash.fail("write", 0, Random(1))
    host.wait(2 * HEARTBEAT_S)
    assert told(host.reboot()) == [(0, 0, 3)]


def test_a_sensor_that_insists_is_counted_and_does_not_wear_the_flash_out(host: MoteHost) -> None:
    refuse(host, 20_000)
    host.wait(2 * HEARTBEAT_S)
    assert host.mote.state.store.blocks_written < 8
    assert told(host.reboot()) == [(0, 0, 20_000)]


@pytest.mark.parametrize(
    "spells",
    [[(2, 1, 1)], [(1, 2, 0)], [(1, 5, 1), (5, 6, 1)], [(at, at, 1) for at in range(SPELLS_MAX + 1)]],
)
def test_nonsense_is_malformed(spells: list[tuple[int, int, int]]) -> None:
    with pytest.raises(Malformed):
        parse_spells(pack_spells(spells))
