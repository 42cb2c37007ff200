"""Reaching a peer whose link has faded, by source routing over a few other motes, the *helpers*.

This is the route discovery of Dynamic Source Routing, kept local. A question that has gone unanswered a few
times is flooded as a *search*, over one helper at first and then over more. Each helper adds itself to the
route, and the peer answers along the route of the first copy that it hears. Both ends keep that route until
they hear each other directly, or until it fails and they search again.

The tree stays as it is. To the round a detour is a slower link, and to a seal's safety it is a replay.
A graft (graft.py) joins two motes that are seldom neighbours. Such a *distant* peer keeps its route for good.

A codeword fills a frame and has no room for a route. It follows the trail of the request for it instead, as
in directed diffusion. One bit marks it, so that helpers leave alone what its sender means for other peers.
"""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from math import ceil, log
from typing import NamedTuple
from zlib import crc32

from frostline.formats.frames import (
    DETOUR_BYTES,
    HELPERS_MAX,
    MAC_BYTES,
    Ack,
    Coded,
    Decision,
    Detour,
    Fragment,
    Graft,
    Message,
    RankReport,
    Vacancy,
    Vote,
    pack_inner,
    unpack_inner,
)
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.link.layer import EVERYONE
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.time.timers import STEP_S, Action, Timers

_RINGS = 1, 2, 2, 3, 3, HELPERS_MAX  # how many helpers each search in turn may take
_SLEEPY_RINGS = 1, 2, 3, 4, HELPERS_MAX, 2, HELPERS_MAX, 3, HELPERS_MAX  # where few have time to go
_WIDE_RING = 3  # from here on, a search also takes links that are poor but not grey
_SEARCHES_MAX = 64  # that a mote passes on in one round, so that failures cannot raise the load far
_SEARCH_EVERY_S = 10.0  # after those, so that a slow round is not left without detours
_WAITING_MAX = 8  # searches, each a whole frame, that await their turn to go; tortures have led to five
_SLEEPY_BACK_OFF = 4  # vain searches, after which a mote waits once more the length of one before the next
_SLEEPY_RENEWAL = 0.5  # of that rate, where each neighbour must be called by itself
_CALLED_MAX = 6  # neighbours, each of which then counts as two searches
_SLEEPY_HOP_S = 2.0  # of real time, until a helper wakes
_DEAD_LINK_WAIT_S = STEP_S / 4  # a search waits longer after a poorer link, so the best route arrives first
_SPENT_LOSS = 0.3  # a helper with no frames left waits as if its links lost so much more,
_RELAY_LOSS = 0.15  # and so does one that has long bursts of its own to send
_SLEEPY_TRY_S = 8.0  # that a search waits for each further try which a link takes; waking adds less
_SLEEPY_WAIT_MAX_S = 24.0
_SLEEPY_SPENT_S = 3.0  # more at a helper that has spent half its frames
_FAILURES_MAX = 3  # in a row, before a search leaves a neighbour out, since one brief call often fails
_CALL_E_FOLD_S = STEP_S  # a call for orphans waits so long for each factor of e that a link loses,
_CALL_HOP_E_FOLDS = 0.05  # and a little at any hop, since each helper is one more mote that may fail
_FADED_STREAK = 4  # so many messages in a row by a detour, and none directly, are no bad luck
_DEAD_FAILURES = 2  # series of calls, after which a link with a detour is seldom tried
_TRIES_A_FAILURE = 5
_DIRECT_EVERY = 8  # messages, for which a faded link is tried again where that takes a call of its own
_HOP_LOSS_MAX = 0.15
_OVERHEARD_HOP_LOSS_MAX = 0.3  # where asking again is quick, and takes no call
_ROUTE_TRIES = 5  # there, before a search replaces a route
_COPIES_MAX = 3
_ROUTES_MAX = 16
_REMEMBERED_MAX = 24  # frames, so that a flood passes each mote once
_NUMBERS = 128  # as many as one byte can name
_TRAIL_S = STEP_S / 2
_BURST_GAP_S = STEP_S / 8  # a trail lasts for as long as codewords come this closely
_TRAIL_FRAMES = 160  # a few whole batches, after which a trail that has closed into a loop dies out
_TRAILS_MAX = 4
_REPEATED_MAX = 64  # codewords, remembered so that helpers on crossing trails do not echo one another

MessageFor = Callable[[list[int]], Message]  # what to say to these peers, in one frame


class Route(NamedTuple):
    """The helpers on the way to a peer, nearest first, and how many messages in a row have come by some."""

    helpers: tuple[int, ...]
    streak: int


def _any_helpers(peer: int) -> int:
    return HELPERS_MAX


class Router:
    """Sends a round's messages to peers, directly or by a detour."""

    def __init__(self, radio: Transceiver, timers: Timers) -> None:
        self.routes: dict[int, Route] = {}  # by peer
        self.distant: set[int] = set()
        self.helpers_max: Callable[[int], int] = _any_helpers  # that a search for that peer is worth
        self.is_fading: Callable[[], bool] = bool  # and so a fade is likelier than bad luck much sooner
        self._unanswered: dict[int, int] = {}  # by peer: questions since it was last heard
        self._search_ends_s: dict[int, float] = {}  # by peer, where helpers sleep
        self._radio = radio
        self._timers = timers
        self._number = 0
        self._vain_searches = 0  # since the last that found a peer

    def send(self, message: Message, peer: int) -> None:
        if route := self.routes.get(peer):
            _forward(self._radio, route.helpers[0], self._wrap(message, peer, route.helpers, 0))
        may_be_back = not self._radio.overhears and peer not in self.distant  # nothing else would show it
        may_be_back &= self._radio.layer.failures(peer) < _DEAD_FAILURES or not self._number % _DIRECT_EVERY
        may_be_back &= not isinstance(message, Fragment)
        if not route or may_be_back:
            self._radio.send(message, (peer,))
        if route and may_be_back:
            self._radio.layer.try_briefly(peer)

    def stand_in(self, peer: int) -> int:
        """The neighbour by whose link to reckon losses on the way to that peer."""
        route = self.routes.get(peer)
        return route.helpers[0] if route and (peer in self.distant or not self._radio.overhears) else peer

    def take_route(self, peer: int, helpers: tuple[int, ...]) -> None:
        """To a mote that is about to become a distant peer."""
        self.distant.add(peer)
        self.routes.pop(peer, None)
        self.note_heard(peer, helpers)

    def search_s(self, helpers: int) -> float:
        """The real time that so many helpers who sleep add to a search and its answer."""
        return 0.0 if self._radio.overhears else 2 * (helpers + 1) * _SLEEPY_HOP_S

    def call(self, vacancy: Vacancy, lost: int, ring: int) -> None:
        _flood_call(self._radio, self._wrap(vacancy, lost, (), ring))

    def round_trip_s(self, peer: int) -> float:
        """The real time that helpers who sleep add to a question and its answer."""
        route = self.routes.get(peer)
        return (len(route.helpers) + 1) * _SLEEPY_HOP_S if route and not self._radio.overhears else 0.0

    def is_overheard_by(self, peer: int) -> bool:
        """Whether that peer also hears what this mote says to others."""
        return self._radio.overhears and peer not in self.routes

    def send_codeword(self, coded: Coded, peer: int) -> None:
        """It has no room for a route, so it goes to the nearest helper, which has the trail."""
        route = self.routes.get(peer)
        if route:
            self._radio.send(coded._replace(is_repeated=True), (route.helpers[0],))
        else:
            self._radio.send(coded, (peer,))

    def send_all(self, message_for: MessageFor, peers: Sequence[int]) -> None:
        """Those that are in direct reach share a frame. With no peers, it is sent to be overheard."""
        together = list(filter(self.is_overheard_by, peers))
        if together or (self._radio.overhears and not peers):
            self._radio.send(message_for(together), together)
        for peer in peers:
            if peer not in together:
                self.send(message_for([peer]), peer)

    def ask(self, message_for: MessageFor, peers: Sequence[int]) -> None:
        """Send a message that these peers should answer, and search for any that has long been silent."""
        in_reach = []
        for peer in peers:
            searches = self._searches_so_far(peer)
            helpers = self._helpers_to_distant(peer)
            if searches < 0 or helpers or not self._radio.overhears:
                in_reach.append(peer)
            if searches >= 0:
                rings = _RINGS if self._radio.overhears else _SLEEPY_RINGS
                ring = max(min(rings[searches % len(rings)], self.helpers_max(peer)), helpers)
                if not self._radio.overhears:
                    self._await_search(peer, ring)
                    if searches and peer not in self.distant:  # at first the route may only be slow
                        self.routes.pop(peer, None)
                _flood(
                    self._radio, self._timers, self._wrap(message_for([peer]), peer, (), ring), (), _nothing
                )
        if in_reach:
            self.send_all(message_for, in_reach)

    def _await_search(self, peer: int, ring: int) -> None:
        """Each search takes many calls, so one must end before the next, and vain ones grow ever rarer."""
        wait_s = self.search_s(ring) * (1 + self._vain_searches // _SLEEPY_BACK_OFF)
        self._search_ends_s[peer] = self._timers.now_s + wait_s / self._timers.timeout_scale
        self._vain_searches += 1

    def _helpers_to_distant(self, peer: int) -> int:
        """A search with fewer would hardly find it, and each makes a question likelier to be lost."""
        route = self.routes.get(peer)
        return len(route.helpers) if route and peer in self.distant else 0

    def _searches_so_far(self, peer: int) -> int:
        """Count a question. The result is negative unless it should go as a search."""
        asked = self._unanswered.get(peer, 0)
        tries = self._radio.neighbours.tries_before_search(self.stand_in(peer))
        if self._radio.overhears and peer in self.routes and peer not in self.distant:
            tries = min(tries, _ROUTE_TRIES)  # however poor the direct link, which it does not take
        tries += self._helpers_to_distant(peer)
        if self._timers.now_s < self._search_ends_s.get(peer, 0.0):
            return -1
        if not self._radio.overhears and peer not in self.routes:  # each of its failures is several tries
            tries = (tries - 1) // _TRIES_A_FAILURE if self.is_fading() else tries // 2
            if self._radio.layer.failures(peer) <= min(asked, tries):
                return -1
        self._unanswered[peer] = asked + 1
        return asked - tries

    def _wrap(self, message: Message, peer: int, helpers: tuple[int, ...], ring: int) -> Detour:
        self._number = (self._number + 1) % _NUMBERS
        return Detour.along(self._number, peer, ring, (self._radio.mote, *helpers), pack_inner(message))

    def note_heard(self, peer: int, helpers: tuple[int, ...]) -> bool:
        """A message has come over these helpers, or directly. Return whether the link has surely faded."""
        is_distant = peer in self.distant
        if is_distant and not helpers and peer in self.routes and not self._radio.neighbours.is_good(peer):
            return False  # a stray frame, over a link that is worse than the route
        self._unanswered.pop(peer, None)
        if self._search_ends_s.pop(peer, 0.0) and helpers:
            self._vain_searches = 0
        before = self.routes.pop(peer, None)
        if not helpers:
            return False
        self.routes[peer] = route = Route(helpers, before.streak + 1 if before else 1)
        if len(self.routes) > _ROUTES_MAX:
            del self.routes[next(iter(self.routes))]
        return route.streak >= _FADED_STREAK and not is_distant


class Arrival(NamedTuple):
    """A message that has reached its target, and the helpers that lead back to its origin."""

    origin: int
    helpers: tuple[int, ...]
    message: Message


class Call(NamedTuple):
    """A call for the orphans of `lost`, and the helpers that lead back to the caller."""

    caller: int
    helpers: tuple[int, ...]
    lost: int
    vacancy: Vacancy


def _nothing() -> None:
    pass


def _ignore(call: Call) -> None:
    pass


@dataclass(slots=True)
class Trail:
    """A request for codewords has just passed this helper, and they will come back the same way."""

    until_s: float
    done: int  # the batches that whoever asked does not need
    back: int  # the neighbour from which the request came
    frames_left: int = _TRAIL_FRAMES


class DetourHelper:
    """Passes on the detours of other motes, and unwraps those that end here."""

    def __init__(self, radio: Transceiver, timers: Timers) -> None:
        self._radio = radio
        self._timers = timers
        self._seen: deque[int] = deque(maxlen=_REMEMBERED_MAX)
        self._trails: dict[int, Trail] = {}  # by the next hop
        self._repeated: deque[int] = deque(maxlen=_REPEATED_MAX)  # checksums
        self._waiting: list[Detour] = []  # searches
        self.is_large_relay = False
        self._searches = 0
        self._began_s = timers.now_s
        self._calls = 0  # for orphans, which come when the searches for their parent have used up that ration
        self._call: tuple[float, Detour, Vacancy] | None = None  # the best copy so far, and when it is due
        self.on_call: Callable[[Call], None] = _ignore
        self._sleepy_s = (
            2 * HELPERS_MAX * _SLEEPY_HOP_S / timers.timeout_scale if not radio.overhears else 0.0
        )

    def on_detour(self, sender: int, detour: Detour) -> Arrival | None:
        mote = self._radio.mote
        route, inner = detour.opened()
        if sender not in route or route[0] == mote or (name := _name_of(detour, route, inner)) in self._seen:
            return None
        behind = route[: route.index(sender) + 1]
        ahead = (*route[len(behind) :], detour.target)
        if detour.ring and isinstance(vacancy := unpack_inner(inner), Vacancy):
            self._weigh_call(sender, detour, vacancy)
            return None
        if mote == detour.target:
            is_last_hop = self._is_fit(sender, detour) if detour.ring else len(ahead) == 1
            if not (is_last_hop or sender == route[0]) or not (message := unpack_inner(inner)):
                return None
            self._seen.append(name)
            taken = route if isinstance(message, Graft) else behind  # one frame heard directly proves little
            return Arrival(route[0], tuple(reversed(taken[1:])), message)
        if mote == ahead[0] and self._can_spare_frames_for(inner):
            self._seen.append(name)
            self._lay_trail(sender, ahead[1], inner)
            _forward(self._radio, ahead[1], detour)
        elif mote not in route and self._can_extend(sender, detour):
            self._seen.append(name)
            longer = Detour.along(detour.number, detour.target, detour.ring, (*route, mote), inner)
            self._extend(sender, longer)
        return None

    # Searches

    def _weigh_call(self, sender: int, call: Detour, vacancy: Vacancy) -> None:
        """Its route will carry a whole branch's codewords, so a copy over better links may overtake it."""
        mote = self._radio.mote
        route, _ = call.opened()
        if mote in route or (mote == call.target and self._radio.overhears) or not self._is_fit(sender, call):
            return
        wait_s = _CALL_E_FOLD_S * (_CALL_HOP_E_FOLDS - log(self._radio.neighbours[sender].prr_min))
        due_s = self._timers.now_s + wait_s
        if not self._call or due_s < self._call[0]:
            self._call = due_s, call, vacancy
            self._timers.after(wait_s, self._take_call)

    def _take_call(self) -> None:
        """A call arrives at every mote that it passes, since its origin does not know the orphans."""
        assert self._call
        _, call, vacancy = self._call
        self._call = None
        route, inner = call.opened()
        self._seen.append(_name_of(call, route, inner))
        is_rationed = self._calls >= _SEARCHES_MAX or self._radio.budget.is_nearly_spent
        if len(route) <= min(call.ring, HELPERS_MAX) and not is_rationed and self._radio.mote != call.target:
            longer = Detour.along(call.number, call.target, call.ring, (*route, self._radio.mote), inner)
            self._calls += 1 if self._radio.overhears else 2 * _CALLED_MAX
            _flood_call(self._radio, longer)
        self.on_call(Call(route[0], tuple(reversed(route[1:])), call.target, vacancy))

    def _can_spare_frames_for(self, inner: bytes) -> bool:
        """Where another route is slow to find, a helper that the batches have spent still ends the round."""
        if not self._radio.budget.is_nearly_spent:
            return True
        return not self._radio.overhears and isinstance(unpack_inner(inner), Vote | Ack | Decision)

    def _is_fit(self, neighbour: int, search: Detour) -> bool:
        neighbours = self._radio.neighbours
        if search.ring < _WIDE_RING:  # a poor hop costs frames for every batch
            return (neighbours.is_good if self._radio.overhears else neighbours.is_sound)(neighbour)
        return neighbour in neighbours.table and not neighbours.is_grey(neighbour)

    def _ration(self, ring: int) -> float:
        """The widest searches are for large branches, so where all are dear, the others leave them some."""
        age_s = (self._timers.now_s - self._began_s) * self._timers.timeout_scale
        ration = _SEARCHES_MAX + age_s / _SEARCH_EVERY_S * (1 if self._radio.overhears else _SLEEPY_RENEWAL)
        return ration + (_SEARCHES_MAX if ring > _WIDE_RING and not self._radio.overhears else 0)

    def _can_extend(self, sender: int, search: Detour) -> bool:
        helpers_after = min(search.ring, HELPERS_MAX) - search.route_length
        if helpers_after < 0 or self._searches >= self._ration(search.ring):
            return False
        if len(self._waiting) >= _WAITING_MAX or self._radio.budget.is_nearly_spent:
            return False
        # A helper may have to pass on every batch, so at first the search is for one that has the frames.
        if not self._radio.overhears and search.ring == 1 and self._radio.budget.is_half_spent:
            return False
        return self._is_fit(sender, search) and (helpers_after > 0 or self._is_fit(search.target, search))

    def _extend(self, sender: int, search: Detour) -> None:
        self._searches += (
            2 * _CALLED_MAX if not self._radio.overhears and search.route_length <= search.ring else 1
        )
        neighbours = self._radio.neighbours
        prr = neighbours[sender].prr_min
        if self._is_fit(search.target, search):
            prr *= neighbours[search.target].prr_min
        self._waiting.append(search)
        wait_s = (self._reluctance() - log(prr)) * _DEAD_LINK_WAIT_S
        if not self._radio.overhears:
            wait_s = _SLEEPY_SPENT_S * self._radio.budget.is_half_spent / self._timers.timeout_scale
        self._timers.after(wait_s, partial(self._pass_on, search))

    def _reluctance(self) -> float:
        """A helper may have to pass on every batch, so of equal routes the one with frames to spare wins."""
        spent = 1 - self._radio.budget.bulk_left() / BULK_BUDGET
        return _SPENT_LOSS * spent + (_RELAY_LOSS if self.is_large_relay else 0.0)

    def _pass_on(self, search: Detour) -> None:
        target = (search.target,) if self._is_fit(search.target, search) else ()
        _flood(self._radio, self._timers, search, target, partial(self._waiting.remove, search))

    # Codewords

    def _lay_trail(self, sender: int, next_hop: int, inner: bytes) -> None:
        request = unpack_inner(inner)
        if not isinstance(request, RankReport):
            return
        self._radio.layer.note_helping()
        now_s = self._timers.now_s
        other = self._trails.pop(next_hop, None)
        done = request.done & other.done if other and now_s < other.until_s else request.done
        self._trails[next_hop] = Trail(now_s + _TRAIL_S + self._sleepy_s, done, sender)
        if len(self._trails) > _TRAILS_MAX:
            del self._trails[next(iter(self._trails))]

    def awaits(self, sender: int, number: int, is_repeated: bool) -> bool:
        """Whether a codeword of that batch from that sender is on a trail."""
        trail = self._trails.get(sender) if is_repeated else None
        if trail is None:
            return False
        return self._timers.now_s < trail.until_s and trail.frames_left > 0 and not trail.done >> number & 1

    def on_coded(self, sender: int, coded: Coded) -> None:
        if self.awaits(sender, coded.number, coded.is_repeated) and crc32(coded.body) not in self._repeated:
            self._repeated.append(crc32(coded.body))
            trail = self._trails[sender]
            trail.frames_left -= 1
            trail.until_s = max(trail.until_s, self._timers.now_s + _BURST_GAP_S)
            self._radio.send(coded, (trail.back,))


def _name_of(detour: Detour, route: tuple[int, ...], inner: bytes) -> int:
    """The number alone would not do, since a few bursts of fragments bring it round again."""
    return crc32(inner, (route[0] * _NUMBERS + detour.number) & 0xFFFF_FFFF)


def _forward(radio: Transceiver, next_hop: int, detour: Detour) -> None:
    """No hop acknowledges, so a poor one gets several copies. Any fragment makes good another."""
    if radio.overhears and isinstance(unpack_inner(detour.opened()[1]), Fragment):
        _send_if_it_fits(radio, detour, (next_hop,))
        return
    loss_max = _OVERHEARD_HOP_LOSS_MAX if radio.overhears else _HOP_LOSS_MAX
    loss = min(max(1 - radio.neighbours[next_hop].prr_out, 0.01), 0.9)
    for _ in range(min(ceil(log(loss_max) / log(loss)), _COPIES_MAX)):
        _send_if_it_fits(radio, detour, (next_hop,))


def _flood(radio: Transceiver, timers: Timers, search: Detour, also: Sequence[int], on_done: Action) -> None:
    """Where each neighbour must be called by itself, a search goes to the best few, and `also` to these."""
    if radio.overhears:
        _send_if_it_fits(radio, search, EVERYONE)
        on_done()
        return
    is_fit = radio.neighbours.is_usable if search.ring >= _WIDE_RING else radio.neighbours.is_sound
    fit = filter(is_fit, _answering(radio, search, _FAILURES_MAX))
    others = [mote for mote in fit if mote != search.target]
    called = [*also, *others[: _CALLED_MAX if search.route_length <= search.ring else 0]]
    _call_in_turn(radio, timers, search, sorted(called, key=partial(_link_wait_s, radio)), 0.0, on_done)


def _call_in_turn(
    radio: Transceiver, timers: Timers, search: Detour, left: list[int], waited_s: float, on_done: Action
) -> None:
    """Each is called after the wait for its link, so the first copy to reach a mote has come the best way."""
    while left and (due_s := _link_wait_s(radio, left[0])) < waited_s + _SLEEPY_HOP_S / 4:
        mote = left.pop(0)
        _send_if_it_fits(radio, search, (mote,))
        if mote != search.target:
            radio.layer.try_briefly(mote)
    if left:
        rest = partial(_call_in_turn, radio, timers, search, left, due_s, on_done)
        timers.after((due_s - waited_s) / timers.timeout_scale, rest)
    else:
        on_done()


def _link_wait_s(radio: Transceiver, neighbour: int) -> float:
    """In real time. Calls and headers must cross both ways, so a link's cost goes as the square."""
    tries = (radio.neighbours.typical_prr / radio.neighbours[neighbour].prr_min) ** 2
    return min(_SLEEPY_TRY_S * max(tries - 1, 0.0), _SLEEPY_WAIT_MAX_S)


def _flood_call(radio: Transceiver, call: Detour) -> None:
    """Its target is seldom alive, so it goes to twice as many neighbours as a search."""
    if radio.overhears:
        _send_if_it_fits(radio, call, EVERYONE)
        return
    for mote in list(filter(radio.neighbours.is_usable, _answering(radio, call, 1)))[: 2 * _CALLED_MAX]:
        _send_if_it_fits(radio, call, (mote,))
        radio.layer.try_briefly(mote)


def _answering(radio: Transceiver, flood: Detour, failures: int) -> list[int]:
    """The best first. Where many have died, calls to them would take the next round's frames."""
    route, _ = flood.opened()
    best = radio.neighbours.best(NEIGHBOURS_MAX)
    return [mote for mote in best if mote not in route and radio.layer.failures(mote) < failures]


def _send_if_it_fits(radio: Transceiver, detour: Detour, to: Sequence[int]) -> None:
    """The longest messages do not, on the longest routes among the largest ids. Nor may a malformed head."""
    if len(detour.body) <= DETOUR_BYTES and len(pack_inner(detour)) < FRAME_BYTES - MAC_BYTES:
        radio.send(detour, to)
