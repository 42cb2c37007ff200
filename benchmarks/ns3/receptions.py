"""What became of each frame at each neighbour, worked out in the same way from either radio's tap."""

from bisect import bisect_right
from collections import Counter

from frostline.formats.cc2420 import air_s
from frostline.sim.channel import OutLinks

_ROUNDING_S = 1e-6


class Receptions:
    """A reception is *due* in proportion to its link's delivery. What falls short of that is lost."""

    def __init__(self, links: list[OutLinks]) -> None:
        self._links = [dict(out) for out in links]
        self._heard_from: list[list[int]] = [[] for _ in links]
        for sender, out in enumerate(links):
            for receiver, _ in out:
                self._heard_from[receiver].append(sender)
        self._starts_s: list[list[float]] = [[] for _ in links]
        self._ends_s: list[list[float]] = [[] for _ in links]
        self._receivers: list[list[list[int]]] = [[] for _ in links]

    def tap(self, now_s: float, sender: int, frame: bytes, receivers: list[int]) -> None:
        self._starts_s[sender].append(now_s - air_s(len(frame)))
        self._ends_s[sender].append(now_s)
        self._receivers[sender].append(receivers)

    def percentages(self) -> dict[str, float]:
        """Each is of all the receptions that were due."""
        due: Counter[str] = Counter()
        arrived: Counter[str] = Counter()
        for sender, links in enumerate(self._links):
            sent = zip(self._starts_s[sender], self._ends_s[sender], self._receivers[sender], strict=True)
            for start_s, end_s, receivers in sent:
                for receiver, delivery in links.items():
                    case = self._case(sender, receiver, start_s, end_s)
                    due[case] += delivery
                    arrived[case] += receiver in receivers
        shares = {
            "lost": due.total() - arrived.total(),
            "overlap_hidden": due["hidden"],
            "overlap_linked": due["linked"],
            "captured": arrived.total() - arrived["clear"],
            "lost_in_the_clear": due["clear"] - arrived["clear"],
        }
        return {name: round(100 * share / due.total(), 2) for name, share in shares.items()}

    def _case(self, sender: int, receiver: int, start_s: float, end_s: float) -> str:
        """Whether the receiver, or a mote with a link to it, also sent. If so, could the two sense that?"""
        others = [
            other
            for other in (receiver, *self._heard_from[receiver])
            if other != sender and self._was_sending(other, start_s, end_s)
        ]
        if not others:
            return "clear"
        is_linked = all(sender in self._links[other] and other in self._links[sender] for other in others)
        return "linked" if is_linked else "hidden"

    def _was_sending(self, mote: int, start_s: float, end_s: float) -> bool:
        first = bisect_right(self._ends_s[mote], start_s + _ROUNDING_S)
        return first < len(self._ends_s[mote]) and self._starts_s[mote][first] < end_s - _ROUNDING_S
