"""A short run of each fuzzer, which must reach every kind of case."""

from typing import get_args

import pytest

from frostline.device.coprocessor.messages import Message
from frostline.formats import hops, visit
from frostline.formats.frames import KINDS
from tests.fuzz import answers, archives, coprocessor, csl, flash, former_flash, frames, streams, visits
from tests.support.hostile import run_cases
from tests.support.stages import STAGES

pytestmark = pytest.mark.slow


def test_hostile_files_change_nothing():
    reached = answers.run(seed=1, cases=1500)
    assert reached.keys() == {"ignored", "named", "harmless"}


@pytest.mark.long
def test_a_mote_boots_from_hostile_images():
    assert flash.run(seed=1, cases=3_000).keys() == {"random", "truncated", "mutated", "nonsense", "lived on"}


def test_a_mote_notices_lost_blocks_and_lives_on():
    assert flash.run_with_lost_blocks(seed=1, cases=300).keys() == {"lost_blocks", "lived on"}


@pytest.mark.long
def test_a_mote_boots_from_hostile_streams():
    ways = {"random", "truncated", "mutated", "nonsense", "headers", "spliced"}
    assert streams.run_on_images(seed=1, cases=300).keys() == ways | {"accepted"}


@pytest.mark.long
def test_a_mote_leads_a_round_with_a_record_too_short_for_a_reading():
    assert run_cases(streams._try_image, 601, range(686, 687)) == {"nonsense": 1, "accepted": 1}


@pytest.mark.long
def test_a_full_mote_with_copies_erases_among_hostile_streams():
    reached = +streams.run_on_full_images(seed=1, cases=20)
    assert reached.keys() == {"served a copy", "erased copies", "erased pages", "erased readings"}


def test_a_mote_boots_from_damaged_images_of_earlier_releases():
    assert former_flash.run(seed=1, cases=60).keys() == {*former_flash.SEASONS, "accepted"}


@pytest.mark.long
def test_spoilt_archives_give_nothing_false():
    reached = archives.run(seed=1, cases=40)
    assert reached.keys() >= {way.__name__[1:] for way in archives.WAYS}
    assert reached.keys() >= {"today's", "0.2.0", "0.3.0", "damage named", "harmless", "merged"}


@pytest.mark.long
def test_hostile_requests_do_no_harm_to_a_long_season():
    reached = streams.run_on_requests(seed=1, cases=3_000)
    assert reached.keys() >= {"LogRequest", "ArchivedNotice", "IdsNotice", "TimeSync", "KeyGrant"}


def test_hostile_frames_do_no_harm_to_a_refill():
    reached = streams.run_on_refills(seed=1, cases=2_000)
    assert (+reached).keys() == {"NoCopy", "CopyRequest", "Copy", "copied"}


@pytest.mark.tour
def test_hostile_frames_at_every_state_do_no_harm():
    reached = frames.run(seed=1, cases=60_000)
    assert reached.keys() >= {"random", "mutated", "replayed", "between rounds", "by a detour"}
    assert reached.keys() >= {kind.__name__ for kind in (*KINDS, *hops.KINDS)}
    assert reached.keys() >= {*STAGES}


def test_hostile_requests_and_replies_do_no_harm():
    reached = visits.run(seed=1, cases=10_000)
    assert reached.keys() >= {kind.__name__ for kind in get_args(visit.Request)}
    assert reached.keys() >= {f"false {kind.__name__}" for kind in get_args(visit.VisitReply)}
    assert reached["sure despite a liar"]


def test_hostile_bytes_on_a_coprocessors_line_do_no_harm():
    reached = +coprocessor.run(seed=1, cases=10_000)
    assert reached.keys() >= {kind.__name__ for kind in get_args(Message)}
    assert reached.keys() >= {"random", "damaged", "too long", "no message", "outcome", "session ended"}


def test_hostile_outcomes_frames_and_hints_do_the_link_layer_no_harm():
    reached = csl.run(seed=1, cases=20_000)
    assert reached.keys() >= {"Call", "Ack", "Beacon", "wake-up", "random", "mutated", "replayed"}
    assert reached.keys() >= {"busy", "missed", "replaced too late", "jump", "resumed", "booted afresh"}
    assert reached.keys() >= {f"listening for {what}" for what in ("woken", "replies", "trains", "discovery")}
    assert reached.keys() >= {
        f"sending for {what}" for what in ("calling", "keep-alive", "trains", "discovery")
    }
