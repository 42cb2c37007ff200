"""The leader's part in sealing earlier rounds' pages: which it puts to the vote, and which of those have
sealed.

A page is *open* if it could not seal in its own round, and *held* if a quorum has stored it all the same. A
source asks for a new vote with a *claim*, and the leader then sends a *list* of open pages. A page's *bound*
is a number that each mote stores with its share, from which a later leader knows how many votes the page
needs. A *blind set* is a set of motes that cannot decode the page.

journal/late-seal.md has the numbered rules that the comments here name, and model/held.pml checks them.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Final

from frostline.formats.late import LISTED_MAX, pack_counts, pack_list, parse_counts
from frostline.mote.pages.tally import Tally
from frostline.mote.seal_bound import spare_for_zeros, usual_slack
from frostline.mote.store.spreading import voters_to_hold
from frostline.mote.thin_bound import Plan, spare_holders

if TYPE_CHECKING:
    from frostline.formats.config import MoteConfig

LAST_PRIORITY: Final = 1  # a claim of this or less asks for the pages that the leader has as sealed too


def bound_of(plan: Plan, holders: int) -> int:
    """The bound that motes store with their shares of an open page.

    It is never 0, which stands for a page that is not to be listed.
    """
    return 2 * (plan.blind_max() + 1) + bool(spare_holders(holders, plan.coding))


def _blind_max_in(bound: int) -> int:
    return bound // 2 - 1


def _held_blind_max(others: int, quorum: int) -> int:
    """The largest blind set that a page may have, if it is to be held by `others` voters (H2).

    Any quorum of those voters, and any three fifths of them, then decode the page.
    """
    return min(-(-3 * others // 5), quorum) - 1


def can_hold(config: "MoteConfig", voters: int) -> bool:
    """Whether so many `voters` are enough for a page to count as held, given that one may be a reading's own
    source (H1).
    """
    return voters >= voters_to_hold(config.quorum, config.holders)


def is_held(config: "MoteConfig", bound: int, voters: int) -> bool:
    return can_hold(config, voters) and 0 <= _blind_max_in(bound) <= _held_blind_max(
        voters - 1, config.quorum
    )


def blind_allowed(present: int, quorum: int) -> int:
    """The largest blind set to allow when coding a page that cannot seal now, with so many motes `present`.

    It is small enough that the page is held even if a few motes fail to vote, and can seal later even if a
    third of a quorum lack it.
    """
    others = max(present - 1 - usual_slack(quorum), quorum)
    return min(_held_blind_max(others, quorum), quorum - quorum // 3 - 1)


class Listing:
    """The list of pages that a leader puts to the vote for a claim: the claimed page, and the open ones
    before it.

    `stored` has each such page on the leader's flash: its name, its bound and whether it has sealed. If the
    claimed page has sealed, its source must have missed that news, so sealed pages are listed again too.
    """

    def __init__(self, claim: bytes, stored: Iterable[tuple[bytes, int, bool]]) -> None:
        top, wants_sealed = claim[1:], claim[0] <= LAST_PRIORITY
        unsealed: list[tuple[bytes, int]] = []
        every: list[tuple[bytes, int]] = []
        top_bound = 0
        for name, bound, is_sealed in stored:
            if name == top:
                top_bound, wants_sealed = bound, wants_sealed or is_sealed
            for pages in ([every] if is_sealed else [every, unsealed]) if name < top else []:
                pages.append((name, bound))
                if len(pages) == LISTED_MAX:
                    pages.remove(min(pages))
        listed = [(top, top_bound)] + sorted(every if wants_sealed else unsealed, reverse=True)
        self.packed = pack_list([name for name, _ in listed])
        self.is_full = len(listed) == LISTED_MAX
        self._bounds = pack_counts([bound for _, bound in listed])

    def held_bytes(self) -> int:
        return len(self._bounds)

    def count(self, tally: Tally, lacking: bytes, holders: int) -> tuple[bytes, int]:
        """Decide which listed pages have sealed. Return a packed 1 or 0 for each page, and how many have not.

        Each page is tested against its own bound, without the voters that lack it (rule L5).
        """
        bounds, voters = parse_counts(self._bounds), tally.voters()
        needed = {
            bound: tally.needed(_blind_max_in(bound), spare_for_zeros(holders) * (bound % 2))
            for bound in sorted(set(bounds))
        }
        sealed = [
            int(bound > 0 and voters - lack >= needed[bound])
            for bound, lack in zip(bounds, parse_counts(lacking))
        ]
        return pack_counts(sealed), len(bounds) - bounds.count(0) - sum(sealed)
