"""A seeded fuzzer for visits, both ways. A case is one hostile request or reply, most with a valid MAC.

A real mote at some stage of a real season takes hostile requests, as from a drone gone mad. Then the real
drone flies over that season's motes, of which one is captured and bends its replies. It flies twice, since
only a drone that has changed the key hands one out, and so can be lied to about it.
"""

import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import get_args

from frostline.drone.decode import decode
from frostline.formats import visit
from frostline.formats.answer import parse_answer
from frostline.formats.exchange import Exchange
from frostline.formats.roster import Roster
from frostline.formats.survey import FRAME_BYTES
from frostline.formats.version import FORMAT
from frostline.mote.protocols import protocol_names
from frostline.mote.time.clock import LAST_S
from frostline.mote.visit import VisitServer
from frostline.sim.replayed_motes import AnswerView
from tests.support import hostile
from tests.support.drone.flights import fly, served_by
from tests.support.hostile import (
    Recording,
    assert_no_wrong_value,
    bend,
    integers_in,
    invent,
    mutate,
    recording,
)
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.states import state_of

_CASES_PER_SIEGE = 250
_KEY_EPOCHS = [(0, 1), (1, 1), (1, 2)]  # in use and next: the drone hands out the one, the other, or both


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a table past its cap, a wrong value or a spoilt flight. Return how far cases got."""
    return hostile.run_cases(_attack_both_sides, seed, range(0, cases, _CASES_PER_SIEGE))


def _attack_both_sides(rng: random.Random, reached: Counter[str]) -> None:
    recorded = recording(rng.choice(protocol_names()))
    replies = _mislead_the_drone(rng, recorded, reached)
    _besiege_a_mote(rng, recorded, _CASES_PER_SIEGE - replies, reached)
    _mislead_the_drone(rng, recorded, reached, rng.choice(_KEY_EPOCHS))


def _besiege_a_mote(rng: random.Random, recorded: Recording, cases: int, reached: Counter[str]) -> None:
    trace = rng.choice(recorded.traces)
    host = trace.boot()
    host.play(trace.events[: rng.randrange(len(trace.events))])
    key = host.config.own_key
    likely = [0, 1, 255, *(one.position for one in host.mote.state.pages.entries(0))]
    for case in range(cases):
        # Later than the last, as a drone's openings are, or it would be taken for a replay.
        opening = visit.OpenRequest(
            FORMAT, (LAST_S + case).to_bytes(visit.NONCE_PART_BYTES) + rng.randbytes(8)
        )
        assert host.call("handle_request", Exchange(key, b"", opening).request_frame(0))
        challenge = host.mote._visit_server._challenge
        request = invent(rng, rng.choice(get_args(visit.Request)), likely)
        if isinstance(request, visit.LogRequest) and rng.random() < 0.7:
            request = request._replace(stream=rng.randrange(3), form=rng.randrange(5))
        frame = Exchange(key, challenge, request).request_frame(rng.getrandbits(rng.choice([0, 0, 64])))
        frame = rng.choices([frame, mutate(rng, frame), rng.randbytes(len(frame))], [8, 1, 1])[0]
        if burst := host.call("handle_request", frame):
            assert len(frame) <= FRAME_BYTES and len(burst) <= 64 * FRAME_BYTES
            reached[type(request).__name__] += 1
        assert_within_caps(host.mote)
        host.wait(rng.choice([0, 0, 1]))
    assert_small_tables_are_small(host.mote)
    assert_no_wrong_value(host.reboot(), recorded, 10, rng)


class _Captured(VisitServer):
    lies: Counter[str]

    def _reply(self, request: visit.Request) -> Iterator[bytes]:
        return visit.pack_reply(self._bent(visit.REPLIES.unpack(b"".join(super()._reply(request)))))

    def _bent(self, reply: visit.VisitReply) -> visit.VisitReply:
        rng = self._rng
        if rng.random() < 0.4:
            return reply
        self.lies[f"false {type(reply).__name__}"] += 1
        likely = [0, *integers_in(reply)]
        return (
            bend(rng, reply, likely)
            if rng.random() < 0.9
            else invent(rng, rng.choice(get_args(visit.VisitReply)), likely)
        )


class _WithBoot(AnswerView):
    """It claims to be a running mote, since the drone asks only those about their boots."""

    def report(self) -> visit.OpenReply:
        return super().report()._replace(has_health=True)

    def freshness(self) -> visit.FreshnessReport:
        told = super().freshness()
        return told._replace(marks=told.marks | visit.TELLS_OF_BOOT)

    def boot_report(self) -> visit.BootReport:
        return visit.BootReport(256, 60, 60, 0, 0)


def _mislead_the_drone(
    rng: random.Random, recorded: Recording, reached: Counter[str], key_epochs: tuple[int, int] = (0, 0)
) -> int:
    survey, servings = recorded.survey, {}
    files = [parse_answer(survey, raw) for raw in rng.sample(recorded.files, len(recorded.files))]
    now_s, lies = files[0].flight.at_s, Counter[str]()
    for file in files:
        stock = AnswerView(file.roster_version, file.page_items, file.reading_items)
        servings[file.mote] = VisitServer(survey.key_of(file.mote), stock, rng)
    liar = servings[files[rng.randrange(3)].mote]
    liar.__class__, liar.lies = _Captured, lies
    if liar is servings[files[0].mote]:
        liar._view.__class__ = _WithBoot
    roster = Roster.of(max(file.roster_version for file in files), servings, survey.deployed)
    rosters = state_of(roster, key_epoch=key_epochs[0], next_key_epoch=key_epochs[1])
    with TemporaryDirectory() as folder:
        flown = fly(served_by(servings, survey, rosters, now_s), Path(folder), servings)
    found = {(reading.mote, reading.payload) for reading in flown.readings}
    whole = decode(survey, recorded.files)
    assert found <= recorded.offered
    assert found >= {
        (reading.mote, reading.payload) for reading in whole.readings if reading.state == "sealed"
    }
    if sum(file.current for file in files) > survey.quorum:
        assert flown.verdicts == {"complete"}
        reached["sure despite a liar"] += 1
    reached += lies
    return lies.total()
