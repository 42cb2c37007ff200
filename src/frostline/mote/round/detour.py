"""Going round a tree link that has faded, through a neighbour of both its ends.

The tree stays as it is. The *helper* only repeats each end's frames, MACs and all, so to the round a detour
is a slower link, and to a seal's safety it is a replay. One message sets it up, and is sent three times:

    one end      asks, when its peer has left several questions unanswered
    helpers      offer, if they have links to both that are not grey
    the other    accepts the first offer that it hears
"""

from frostline.formats.frames import Coded, Detour, Join, Message, RankReport, in_groups
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.time.timers import STEP_S, Timers

_ASK_EVERY = 2  # unanswered questions
_HELPERS_MAX = 8  # whose offers are remembered
_OFFER_WITHIN_S = STEP_S / 2
_REPAIR_S = STEP_S / 2  # codewords that come this soon after a RankReport answer it
_MANY_ROWS = 12


class DetourEnd:
    """A mote as an end of links that may fade."""

    def __init__(self, radio: Transceiver, timers: Timers) -> None:
        self.origins: dict[int, int] = {}  # by helper: the peer whose frames it may repeat
        self.unanswered: dict[int, int] = {}  # by peer: questions since it was last heard
        self._radio = radio
        self._timers = timers
        self._accepted_s = -STEP_S

    def note_question(self, peer: int) -> None:
        asked = self.unanswered[peer] = self.unanswered.get(peer, 0) + 1
        beyond = asked - self._radio.neighbours.retry_policy(peer).short().tries
        if beyond >= 0 and beyond % _ASK_EVERY == 0:
            self._radio.send(Detour(one=self._radio.mote, other=peer, helper=self._radio.mote))

    def on_offer(self, offer: Detour, peer: int) -> None:
        self.origins.pop(offer.helper, None)
        self.origins[offer.helper] = peer
        if len(self.origins) > _HELPERS_MAX:
            del self.origins[next(iter(self.origins))]
        if peer == offer.one and self._timers.now_s > self._accepted_s + STEP_S / 2:
            self._accepted_s = self._timers.now_s
            self._radio.send(offer)


class _Needs:
    """What a helper knows of the codewords that one end needs."""

    def __init__(self) -> None:
        self.done = 0
        self.asked_s = -STEP_S
        self.needs_many = False


class DetourHelper:
    """A mote as the helper of one link at most."""

    def __init__(self, radio: Transceiver, timers: Timers) -> None:
        self.ends: dict[int, _Needs] = {}  # empty until an offer is accepted
        self._radio = radio
        self._timers = timers
        self._offer: Detour | None = None

    def on_detour(self, sender: int, detour: Detour) -> None:
        pair = detour.one, detour.other
        if sender == detour.other and detour == self._offer:
            self.ends = {end: self.ends.get(end) or _Needs() for end in pair}
        elif sender == detour.one and self._can_help(pair):
            self._offer = detour._replace(helper=self._radio.mote)
            prr = min(self._radio.neighbours[end].prr_min for end in pair)
            self._timers.after((1 - prr) * _OFFER_WITHIN_S, self._send_offer)  # the best is first

    def _can_help(self, pair: tuple[int, int]) -> bool:
        neighbours = self._radio.neighbours
        is_free = self.ends.keys() <= set(pair) and self._radio.budget.bulk_left() > 0
        return is_free and all(end in neighbours.table and not neighbours.is_grey(end) for end in pair)

    def _send_offer(self) -> None:
        assert self._offer
        self._radio.send(self._offer)

    def overhear(self, sender: int, message: Message, frame: bytes) -> None:
        """Take a frame of the round that one of the ends sent."""
        if self._is_wanted(sender, message):
            self._radio.repeat(frame)

    def _is_wanted(self, sender: int, message: Message) -> bool:
        """An edge relay needs few of a backbone relay's codewords, so it gets only those that it asks for."""
        end = self.ends[sender]
        if isinstance(message, RankReport):
            end.done = message.done
            end.asked_s = self._timers.now_s
            end.needs_many |= any(pair[1] >= _MANY_ROWS for pair in in_groups(message.missing, 2))
        elif isinstance(message, Coded):
            end.done |= 1 << message.number
            other = next(other for other in self.ends.values() if other is not end)
            is_asking = other.needs_many or self._timers.now_s < other.asked_s + _REPAIR_S
            return is_asking and not other.done >> message.number & 1
        return not isinstance(message, Detour | Join)
