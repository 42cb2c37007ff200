"""A mote votes for pages only in the order in which they were closed, though waves overlap.

A verdict rests on that (docs/design.md), and on this: the second page that a mote stores after the drone's
visit was closed after that visit. Neither trusts a clock. model/order.pml checks both.
"""


class VoteOrder:
    """One for each boot. Votes and visits are counted from then."""

    def __init__(self) -> None:
        self.votes = 0
        self.last = b""  # the page of the last vote
        self._visits_before_vote = 0  # before that
        self._visits_before_close = 0  # and those that surely came before its page was closed

    def take_turn(self, page: bytes, before: list[bytes], early: tuple[int, int] | None, visits: int) -> bool:
        """Whether the mote may store its share of that page, which it then does.

        Its offer names pages that were closed `before`. If the offer shows that the mote had joined by the
        close, `early` is the mote's votes and visits as it joined.
        """
        votes_then, visits_then = early or (-1, 0)
        visits_then = max(visits_then, self._visits_before_close)
        if not (votes_then == self.votes or self.last in before) or visits_then < self._visits_before_vote:
            return False
        self.votes += 1
        self.last, self._visits_before_vote, self._visits_before_close = page, visits, visits_then
        return True
