"""A flight: pull each mote, hold the roll call, then brief each mote that answered.

The drone is the only source of true time and of the roster. Every file of a flight bears the instant at
which it began, so what a quorum of them owes is all that was sealed by then.
"""

import random
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple, Protocol

from frostline.drone.decode import decode
from frostline.errors import Malformed
from frostline.formats.answer import NONCE_BYTES, AnswerFile, Body, Flight, pack_answer_file, parse_answer
from frostline.formats.requests import Briefing, Pull, pack_request
from frostline.formats.roster import Roster
from frostline.formats.survey import Survey


class Link(Protocol):
    def now_s(self) -> float:
        """True survey time."""

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        """Send each mote `request_for(mote)`, made just before sending, and yield those that reply."""


class Pulled(NamedTuple):
    mote: int
    file: bytes
    current: bool


class Drone:
    def __init__(self, survey: Survey, rng: random.Random) -> None:
        self.roster = Roster.everyone(survey.deployed)
        self._survey = survey
        self._rng = rng

    def fly(self, motes: Sequence[int], link: Link, roll_call: bool) -> Iterator[Pulled]:
        """Yield each authentic answer. Exhaust it: the roll call and the briefings follow the last one."""
        challenges: dict[int, bytes] = {}
        yield from self.pull(motes, link, challenges)
        self.brief(link, challenges, roll_call)

    def pull(self, motes: Sequence[int], link: Link, challenges: dict[int, bytes]) -> Iterator[Pulled]:
        """The first half of a flight. It notes each answer's challenge, which a briefing must echo."""
        return self._ask(self._take_off(link), motes, link, challenges)

    def pull_moving(self, motes: Sequence[int], link: Link, challenges: dict[int, bytes]) -> list[Pulled]:
        """As `pull`, from a mesh whose clock cannot be held.

        A batch that is spread and sealed meanwhile may be in the last few answers only, and so look lost.
        By then the others have it too, so they are asked once more. One that has lost its flash or
        rebooted in between keeps its first answer.
        """
        flight = self._take_off(link)
        answers = {pulled.mote: pulled for pulled in self._ask(flight, motes, link, challenges)}
        has_quorum = self._survey.is_quorum([mote for mote, _, current in answers.values() if current])
        if has_quorum and not decode(self._survey, (pulled.file for pulled in answers.values())).complete:
            again = self._ask(flight, list(answers), link, challenges)
            answers |= {pulled.mote: pulled for pulled in again if pulled.current}
        return list(answers.values())

    def brief(self, link: Link, challenges: dict[int, bytes], roll_call: bool) -> None:
        """The second half."""
        if roll_call:
            self.roster = roster_after(self.roster, challenges.keys(), self._survey)

        def briefing_for(mote: int) -> bytes:
            briefing = Briefing(challenges[mote], link.now_s(), self.roster)
            return pack_request(self._survey.key_of(mote), briefing)

        # A mote that misses its briefing is merely behind at the next flight, so the replies decide nothing.
        for _ in link.exchange(sorted(challenges), briefing_for):
            pass

    def _take_off(self, link: Link) -> Flight:
        return Flight(link.now_s(), self._rng.randbytes(NONCE_BYTES))

    def _ask(
        self, flight: Flight, motes: Sequence[int], link: Link, challenges: dict[int, bytes]
    ) -> Iterator[Pulled]:
        key_of, answered = self._survey.key_of, set()
        for mote, reply in link.exchange(motes, lambda mote: pack_request(key_of(mote), Pull(flight.nonce))):
            try:
                body = parse_answer(key_of(mote), flight.nonce, reply)
            except Malformed:
                continue
            if body.mote != mote or mote in answered:
                continue
            answered.add(mote)
            challenges[mote] = body.challenge
            current = self._is_current(body)
            yield Pulled(mote, pack_answer_file(self._survey, AnswerFile(flight, current, body)), current)

    def _is_current(self, body: Body) -> bool:
        return body.current and body.roster_version == self.roster.version and body.mote in self.roster


def roster_after(roster: Roster, answered: Collection[int], survey: Survey) -> Roster:
    """The outcome of a roll call. One that falls short writes nobody off."""
    standing = [mote for mote in answered if mote in roster]
    if 2 * len(standing) <= roster.size or not survey.is_quorum(standing):
        return roster
    called = Roster.of(roster.version + 1, answered, survey.deployed)
    # With the same members, a new version would only put behind those who miss the briefing.
    return roster if called.members == roster.members else called
