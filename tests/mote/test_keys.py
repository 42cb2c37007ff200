"""One mote's change of key, with the drone's own side of the visit (docs/drone.md)."""

import random
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pytest

from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitClient, VisitContext, run_dialogue, visit_mote
from frostline.formats.frames import (
    Copy,
    Hello,
    Message,
    NoCopy,
    RosterPart,
    RoundName,
    open_frame,
    pack_frame,
)
from frostline.formats.hops import Hop
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.roster import Roster
from frostline.formats.survey import FLASH_BYTES, HOUR_S
from frostline.formats.visit import parse_request_frame
from frostline.formats.waves import Wave
from frostline.mote.roster import parts_of
from frostline.sim.flash import BLOCKS, MemoryFlash, PowerCut, deployed
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import CHILD, PARENT, joined, sealing, serve, tell, told, wave
from tests.support.small_mesh import MOTES, SURVEY
from tests.support.stages import branch_of
from tests.support.states import state_of
from tests.support.stored import FOR_ALL_PAGES, overwrite, store_page, write_blocks

TRUE = Roster.of(1, range(MOTES - 1), MOTES)
KEYS = [SURVEY.mesh_key_of(epoch) for epoch in range(3)]


def record(in_use: int, newest: int, **more: set[int]) -> SurveyState:
    return state_of(TRUE, key_epoch=in_use, next_key_epoch=newest, **more)


def meet(host: MoteHost, rosters: SurveyState, frames: list[bytes] | None = None, most: int = 1_000) -> None:
    """A visit. What goes either way is added to `frames`, and the drone falls after `most` requests."""
    asked = 0

    def ask(frame: bytes) -> list[bytes]:
        nonlocal asked
        asked += 1
        replies = host.ask(frame) if asked <= most else []
        if frames is not None:
            frames.extend((frame, *replies))
        return replies

    context = VisitContext(SURVEY, rosters, lambda: host.clock_s, 0, 1)
    run_dialogue(visit_mote(context, host.config.mote, VisitClient.synchronise), ask)


def hear(host: MoteHost, epoch: int, *messages: Message) -> None:
    for message in messages:
        host.call("receive_frame", 1, pack_frame(KEYS[epoch], 1, 0, message))


def said(host: MoteHost, epoch: int, kind: type) -> list:
    opened = map(partial(open_frame, KEYS[epoch], host.config.mote), host.sent)
    return [message for message, _ in filter(None, opened) if isinstance(message, kind)]


def epochs_understood(host: MoteHost) -> list[int]:
    """The oldest key is tried first, since a frame under the next would change the mote over."""
    understood = []
    for epoch in range(len(KEYS)):
        before = host.mote.radio.opened
        hear(host, epoch, Hello(0, 0, ()))
        understood += [epoch] * (host.mote.radio.opened > before)
    return understood


def test_a_mote_keeps_the_old_key_until_a_neighbour_uses_the_next_and_never_goes_back() -> None:
    host = MoteHost()
    meet(host, record(0, 1))
    host = host.reboot()
    host.wait(60)
    assert said(host, 0, Hello) and not said(host, 1, Hello)
    assert epochs_understood(host) == [0, 1]
    host.wait(60)
    assert said(host, 1, Hello)
    assert epochs_understood(host) == epochs_understood(host.reboot()) == [1]


def test_a_mote_that_missed_two_changes_gets_the_key_in_use_and_a_retired_one_gets_none() -> None:
    host = MoteHost()
    meet(host, record(2, 2, retired={0}))
    assert epochs_understood(host) == [0]
    meet(host, record(2, 2))
    assert epochs_understood(host) == [2]


def test_no_key_is_on_the_air_and_a_replay_brings_none_back() -> None:
    host, frames = MoteHost(), list[bytes]()
    meet(host, record(1, 1), frames)
    meet(host, record(2, 2), frames)
    assert not any(key[at : at + 4] in frame for key in KEYS for at in range(29) for frame in frames)
    for frame in frames:
        host.ask(frame)
    assert epochs_understood(host) == [2]


def test_the_key_outlasts_laps_of_the_log_and_one_damaged_record() -> None:
    host = MoteHost()
    meet(host, record(1, 1))
    write_blocks(host, 2 * BLOCKS)
    overwrite(host.flash, host.flash.read(0, FLASH_BYTES).rindex(KEYS[1]), bytes(8))
    assert epochs_understood(host.reboot()) == [1]


def test_no_three_flipped_bits_take_the_key(rng: random.Random) -> None:
    """`frostline check` relies on it. They are aimed at its two records, or at the block's headers."""
    host = MoteHost()
    meet(host, record(1, 1))
    image = host.flash.read(0, FLASH_BYTES)
    first, last = image.index(KEYS[1]), image.rindex(KEYS[1])
    aims = [at for key in (first, last) for at in range(key - 24, key + len(KEYS[1]) + 24)]
    aims += [key - key % BLOCK_BYTES + at for key in (first, last) for at in range(32)]
    for _ in range(300):
        flash = MemoryFlash(host.flash.snapshot())
        for at in rng.sample(aims, 3):
            overwrite(flash, at, bytes([image[at] ^ 1 << rng.randrange(8)]))
        assert MoteHost(flash, host.clock_s + 1).mote.keys.key == KEYS[1]


@pytest.mark.parametrize("step", range(1, 40))
def test_the_next_visit_mends_one_that_ended_with_the_power_or_the_drone(step: int) -> None:
    for cuts_power in True, False:
        host = MoteHost()
        hear(host, 0, *parts_of(Roster.of(9, [0, 1], MOTES)))
        if cuts_power:
            host.flash.arm(step, random.Random(step))
        with suppress(PowerCut):
            meet(host, record(1, 2), most=1_000 if cuts_power else step)
        host = host.reboot()
        keys, roster = host.mote.keys, host.mote.roster
        assert keys.key == KEYS[0] or roster.parts() == parts_of(TRUE)
        meet(host, record(1, 2))
        assert epochs_understood(host.reboot()) == [1, 2]


@pytest.mark.parametrize("version", [1, 60_000])
def test_a_false_roster_does_not_outlast_the_old_key(version: int) -> None:
    host, false = MoteHost(), parts_of(Roster.of(version, [0, 1], MOTES))
    hear(host, 0, *false)
    meet(host, record(0, 0))
    assert host.mote.roster.parts() == false
    meet(host, record(0, 1))
    hear(host, 0, *parts_of(Roster.of(2, [0, 1], MOTES)))
    assert host.reboot().mote.roster.parts() == parts_of(TRUE)


def test_parts_that_came_under_the_old_key_are_no_part_of_a_later_roster() -> None:
    motes = 2_000
    survey = replace(SURVEY, deployed=motes)
    host = MoteHost(config=survey.config_of(0))
    first, *rest = parts_of(Roster.of(1, range(1, motes), motes))
    hear(host, 0, *parts_of(Roster.of(1, [5], motes))[1:])
    meet(host, state_of(Roster.everyone(motes), key_epoch=1, next_key_epoch=1))
    hear(host, 1, first, *rest)
    assert host.mote.roster.parts() == [first, *rest]


def test_a_grant_that_was_held_back_does_not_undo_a_newer_roster() -> None:
    host, held = MoteHost(), list[bytes]()
    meet(host, record(0, 1), held, most=2)  # the opening and the roster get through
    newer = parts_of(Roster.of(2, range(MOTES), MOTES))
    hear(host, 0, *newer)
    assert any(list(map(host.ask, held[4:])))
    assert host.mote.roster.parts() == newer


def test_a_grant_that_is_repeated_drops_only_the_false_roster() -> None:
    """The model found this: the true roster may have the same version as the false one had."""
    host, frames = MoteHost(), list[bytes]()
    hear(host, 0, *parts_of(Roster.of(2, [0, 1], MOTES)))
    meet(host, record(0, 1), frames, most=2)  # the opening and the first grant
    newer = parts_of(Roster.of(2, range(MOTES), MOTES))
    hear(host, 0, *newer)
    grant, _, _ = parse_request_frame(host.config.own_key, host.mote._visit_server._challenge, frames[2])
    assert not host.ask(frames[2])
    assert host.ask(grant.request_frame(0, stamp=20_000))  # as the drone repeats it
    assert host.mote.roster.parts() == newer


@pytest.mark.parametrize("is_late", [False, True])
def test_a_mote_that_came_late_to_the_key_offers_no_neighbour_what_it_had_stored(is_late: bool) -> None:
    host = MoteHost()
    store_page(host.mote, RoundName(0, 7))
    if not is_late:
        meet(host, record(0, 1))
    meet(host, record(1, 1))
    host = host.reboot()
    hear(host, 1, FOR_ALL_PAGES)
    assert [answer.pages for answer in said(host, 1, NoCopy)] == [0] * is_late
    assert any(copy.data for copy in said(host, 1, Copy)) != is_late
    assert len(host.visit(rosters=state_of(TRUE)).shares) == 1
    store_page(host.mote, RoundName(0, 8))
    hear(host, 1, FOR_ALL_PAGES)
    assert any(RoundName(0, 8).pack() in copy.data for copy in said(host, 1, Copy))


@pytest.mark.parametrize("epoch", [0, 1])
def test_a_change_of_key_ends_the_round(epoch: int) -> None:
    """The receipt came under the old key, and may be forged."""
    host = MoteHost()
    meet(host, record(0, 1))
    host.offer()
    serve(joined(host, roster_version=TRUE.version, roster_mark=host.mote.roster.mark))
    hear(host, epoch, Hello(0, 0, ()))
    tell(host, PARENT, sealing())
    assert bool(host.notices) == bool(branch_of(host.mote)) == (epoch == 0)


@pytest.mark.parametrize("last", [MOTES, 735, 743, 744, 1_511, 20_000])
def test_a_roster_grows_with_the_motes_that_are_added(last: int) -> None:
    """With 743 or 1,511 as the last id, the last part would be full."""
    host = MoteHost(config=SURVEY.config_of(last))
    hear(host, 0, *reversed(parts_of(Roster.of(1, [*range(MOTES), last], MOTES))))
    roster = host.reboot().mote.roster
    assert (roster.version, roster.is_member, roster.stripe_sizes) == (1, True, (MOTES + 1,))
    assert roster.lists(last) and not roster.lists(last + 1) and not roster.lists(last + 99)


def test_no_roster_is_longer_than_the_surveys_ids_allow() -> None:
    host = MoteHost()
    hear(host, 0, *(RosterPart(1, number, bytes(96)) for number in range(100)))
    assert len(host.mote.state.roster_parts) == 40


def test_an_added_mote_is_behind_for_all_before_it_even_on_a_first_image() -> None:
    rosters = SurveyState.at_deployment(MOTES)
    host = MoteHost(MemoryFlash(deployed()), 5 * HOUR_S, SURVEY.config_of(MOTES))
    rosters.call_roll(SURVEY, range(MOTES + 1), host.clock_s)
    assert rosters.members.standing.in_service == MOTES + 1
    assert host.visit(rosters=rosters).horizon_s >= 5 * HOUR_S
    for mote in range(MOTES):
        rosters.members.note_version(SURVEY, mote, 1, 6 * HOUR_S)
    assert host.visit(6 * HOUR_S, rosters).horizon_s >= 6 * HOUR_S


@pytest.mark.parametrize("epoch", [0, 1])
def test_a_helper_signs_nothing_under_the_new_key_that_came_under_the_old(host: MoteHost, epoch: int) -> None:
    forged = Hop(Wave, [PARENT, 0, CHILD], 0, b"\0" + wave(turn=1 << 40).pack())
    host.hear(CHILD, Hello(0, 0, ()))
    host.call("receive_frame", PARENT, forged.pack(KEYS[0]))
    meet(host, record(epoch, epoch))
    host.sent.clear()
    host.wait(200)
    assert any(one.turn > 1 for one in told(host, Wave)) == (epoch == 0)
