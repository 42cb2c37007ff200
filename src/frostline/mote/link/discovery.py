"""How a mote finds its feet: its neighbours, when a round is due, and the standing roster."""

from frostline.formats.frames import (
    HELLO_ALL,
    HELLO_NEW,
    Hello,
    RosterPart,
    RosterRequest,
    RoundQuery,
    RoundReply,
)
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.parts import Parts
from frostline.mote.round.election import RootElection
from frostline.mote.time.timers import STEP_S

_FIRST_HELLOS = 24  # enough to tell a good link from a grey one
_NEW_HELLOS = 5  # the first of them, which ask for an answer
_HELLOS_FOR_NEWCOMER = 8
_HELLOS_WITH_LINKS = 3  # the last of a series, when links are best known
_HELLO_GAP_S = 30
_ASKS = 3
_FRESH_S = 60  # an answer later than this may be a replay
_MOST_WELCOMES = 8
_ROSTER_TRIES = RetryPolicy(12)


class Discovery:
    def __init__(self, parts: Parts, schedule: RootElection) -> None:
        self._parts, self._schedule = parts, schedule
        self._hellos_left = self._flags = self._nonce = 0
        self._asked_s = parts.clock.monotonic_s - 2 * _FRESH_S
        self._welcomes: dict[int, RoundQuery] = {}  # by asker
        self._wanted_version = 0
        self._asking, self._wanting = Retransmitter(parts.timers), Retransmitter(parts.timers)
        self._new_hellos = _NEW_HELLOS

    def introduce(self) -> None:
        self.say_hello(_FIRST_HELLOS)

    def say_hello(self, times: int = 1, flags: int = 0) -> None:
        self._hellos_left = max(self._hellos_left, times)
        self._flags |= flags
        self._parts.timers.within(self._parts.rng.uniform(0.1, 1) * _HELLO_GAP_S, self._hello)

    def _hello(self) -> None:
        parts = self._parts
        flags = self._flags
        links: tuple[int, ...] = ()
        if self._new_hellos:
            self._new_hellos -= 1
            flags |= HELLO_NEW
        elif self._hellos_left <= _HELLOS_WITH_LINKS:
            parts.neighbours.take_stock()
            links, is_all = parts.neighbours.links_to_tell()
            flags |= HELLO_ALL * is_all
        parts.radio.send(Hello(flags, parts.freshness.roster.version, links))
        self._hellos_left -= 1
        if self._hellos_left > 0:
            parts.timers.after(_HELLO_GAP_S, self._hello)
        else:
            self._flags = 0

    def hear_hello(self, sender: int, hello: Hello) -> None:
        parts = self._parts
        parts.neighbours.hear_hello(sender, hello)
        if hello.flags & HELLO_NEW:
            self._schedule.expect(sender)
            self.say_hello(_HELLOS_FOR_NEWCOMER)
        self.hear_of_roster(sender, hello.roster_version)

    # The next round

    def ask(self) -> None:
        parts = self._parts
        self._nonce, self._asked_s = parts.rng.getrandbits(28), parts.clock.monotonic_s
        tries = parts.neighbours.tries_to_reach_any()
        self._asking.start(self._say_ask, RetryPolicy(tries, STEP_S * _ASKS / tries), self._asking.stop)

    def _say_ask(self) -> None:
        self._parts.radio.send(RoundQuery(self._nonce))

    def hear_ask(self, sender: int, ask: RoundQuery) -> None:
        self._schedule.expect(sender)
        if len(self._welcomes) < _MOST_WELCOMES:
            self._welcomes[sender] = ask
            self._parts.timers.within(self._parts.rng.uniform(0, STEP_S / 2), self._welcome)

    def _welcome(self) -> None:
        if due_in_s := self._schedule.due_in_s():
            for ask in self._welcomes.values():
                self._parts.radio.send(RoundReply(ask.nonce, due_in_s))
        self._welcomes.clear()

    def hear_welcome(self, sender: int, welcome: RoundReply) -> None:
        if welcome.nonce == self._nonce and self._parts.clock.monotonic_s - self._asked_s <= _FRESH_S:
            self._asking.stop()
            self._schedule.hear_due(welcome.due_in_s)

    # The roster

    def hear_of_roster(self, sender: int, version: int) -> None:
        parts = self._parts
        if version < parts.freshness.roster.version:
            self.say_hello()
        elif version > max(parts.freshness.roster.version, self._wanted_version):
            self._wanted_version = version
            self._wanting.start(
                lambda: parts.radio.send(RosterRequest(sender)), _ROSTER_TRIES, self._stop_wanting
            )

    def _stop_wanting(self) -> None:
        self._wanted_version = 0
        self._wanting.stop()

    def hear_want_roster(self, sender: int, want: RosterRequest) -> None:
        if want.to == self._parts.config.mote:
            self._parts.timers.within(STEP_S / 2, self._send_roster)

    def _send_roster(self) -> None:
        for part in self._parts.freshness.roster.parts():
            self._parts.radio.send(part)

    def hear_roster_part(self, sender: int, part: RosterPart) -> None:
        freshness = self._parts.freshness
        if roster := freshness.roster.take(part):
            self._stop_wanting()
            freshness.adopt(roster)
            self.say_hello(2)
