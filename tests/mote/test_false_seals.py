"""Histories that one guard of the round keeps from ending in a false seal (journal/guards.md).

Each test plays the frames that one real mote hears, and judges only the frames and notices that it gives.
"""

from dataclasses import replace
from zlib import crc32

import pytest

from frostline.formats import hops
from frostline.formats.cargo import CARGO_BYTES, RANK_BYTES
from frostline.formats.frames import Hello
from frostline.formats.marks import HERE, HOLDS, SURE
from frostline.formats.reading import sign_reading
from frostline.formats.roster import Roster
from frostline.formats.waves import Offer, Report, Wave
from frostline.mote.events import RoundDecided
from frostline.mote.ports import ReadingEvent
from tests.support.mote_host import PAYLOAD, MoteHost
from tests.support.scripted_round import (
    ANOTHERS_READING,
    CHILD,
    PARENT,
    changed,
    frames_of,
    has_voted,
    joined,
    offer_for,
    report_for,
    report_of,
    sealing,
    serve,
    tell,
    told,
    wait_for,
)
from tests.support.small_mesh import MOTES, SURVEY
from tests.support.stages import branch_of

COUSIN = 3  # a neighbour in another branch of the tree


# The mote as the owner, and the source of a reading


@pytest.mark.parametrize("is_one_short", [False, True])
@pytest.mark.parametrize(
    ("settings", "fewest"),
    [
        ({"holders": 40}, 41),
        ({"holders": 10, "chosen_quorum": 60}, 33),
        ({"holders": 10, "chosen_quorum": 3, "readings_per_hour": 1}, 62),
    ],
    ids=["40 holders besides the source", "most of 64", "no quorum of 3 is left without a codeword"],
)
def test_a_reading_does_not_seal_one_vote_short_of_a_promise(
    settings: dict[str, int], fewest: int, is_one_short: bool
) -> None:
    """`fewest` follows from the promises' wording. So many report, and one of them may then fail to vote.

    The other votes all come twice, as they may when a relay has rebooted.
    """
    host = MoteHost(config=replace(SURVEY, **settings).config_of(0))
    reading = host.offer()
    wait_for(host, lambda: host.hear(CHILD, Hello(0, 0, ())) or told(host, Wave))
    called = told(host, Wave)[-1]
    tell(host, CHILD, report_for(called, 2, range(1, fewest), HERE))
    wait_for(host, lambda: told(host, Offer))
    for child in CHILD, COUSIN:
        tell(host, child, report_for(called, 3, range(1, fewest - is_one_short), HOLDS | SURE))
    wait_for(host, lambda: host.mote.telemetry.count(RoundDecided))
    assert host.notices == ([] if is_one_short else [ReadingEvent(reading, "sealed")])


@pytest.mark.parametrize(("members", "has_new_roster"), [(45, True), (46, True), (MOTES, False)])
def test_a_closed_page_does_not_seal_under_a_new_roster(host, members, has_new_roster) -> None:
    """Whether or not that roster has a quorum, which is 46. With no new roster the same steps seal it."""
    host.offer()
    for repeat, motes in enumerate((MOTES, members)):
        wait_for(host, lambda repeat=repeat: (one := branch_of(host.mote)) and one.wave.repeat == repeat)
        marks = HERE | (HOLDS | SURE) * repeat
        tell(host, CHILD, report_for(branch_of(host.mote).wave, 2, range(1, motes), marks))
        if not repeat:
            wait_for(host, lambda: told(host, Offer))
            if has_new_roster:
                host.mote.roster.commit(Roster.of(1, range(members), MOTES))
    wait_for(host, lambda: host.mote.telemetry.count(RoundDecided))
    assert bool(host.notices) == (not has_new_roster)


# The mote as a source and a leaf


def test_an_offer_of_another_page_gets_no_vote_though_the_nonce_has_come_again() -> None:
    recorded, host = offer_for(joined()), joined(nonce=8)
    assert recorded.nonce == report_of(host).nonce
    tell(host, PARENT, recorded)
    assert not has_voted(host) and not host.mote.state.pages.recent


@pytest.mark.parametrize("is_in_the_page", [False, True])
def test_a_source_seals_only_what_the_page_has(host: MoteHost, is_in_the_page: bool) -> None:
    reading = host.offer()
    serve(joined(host), None if is_in_the_page else [ANOTHERS_READING])
    tell(host, PARENT, sealing())
    assert host.notices == ([ReadingEvent(reading, "sealed")] if is_in_the_page else [])


def test_a_source_does_not_seal_on_the_outcome_of_another_page_or_one_that_was_given_up(
    host: MoteHost,
) -> None:
    host.offer()
    serve(joined(host))
    tell(host, PARENT, sealing(8))
    tell(host, PARENT, changed(sealing(), is_sealed=0))
    assert not host.notices


def test_a_second_boot_does_not_take_the_seal_of_the_first_one_s_reading_for_its_own() -> None:
    """The first reading went with the flash, and the parent has a receipt for it under the same id."""
    first, second = MoteHost(), MoteHost(clock_s=1)
    first.offer()
    second.offer(PAYLOAD[::-1])
    tell(second, PARENT, changed(offer_for(joined(first)), nonce=report_of(joined(second)).nonce))
    tell(second, PARENT, sealing())
    assert second.mote.state.pages.recent and not second.notices


# The mote as a relay, whose child reboots in mid-round


def test_a_replayed_fragment_does_not_stand_in_for_the_reading_of_a_later_boot() -> None:
    """Even if the two messages' tags are alike. The true fragment is lost, and sent again."""
    host, key, way = joined(), SURVEY.mesh_key, [CHILD, 0]
    cargo = [
        (bytes(RANK_BYTES) + sign_reading(SURVEY.key_of(CHILD), CHILD, n, 0, PAYLOAD))[:CARGO_BYTES]
        for n in (1, 2)
    ]
    old, new = (
        changed(report_for(branch_of(host.mote).wave, 2, [CHILD], HERE), cargo=[one]).pack() for one in cargo
    )
    stale = bytes([hops.FIRST_CAR, crc32(new) % 256]) + old[: hops.FRAGMENT_BYTES]
    true = frames_of(key, way, Report, new)
    for frame in hops.Hop(hops.Fragment, way, 0, stale).pack(key), *true[1:], *true:
        host.call("receive_frame", CHILD, frame)
    report_of(host)
    assert {one for report in told(host, Report) for one in report.cargo} == {cargo[1]}
