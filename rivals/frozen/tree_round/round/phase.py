"""What a mote does with a message depends on its state, so each state has an object that handles them."""

from frostline.formats.frames import (
    Coded,
    Fragment,
    FragmentRequest,
    Message,
    RankReport,
    SubtreeReport,
    Vote,
)

NOTHING_YET = RankReport(done=0, refused=0, missing=())


class RoundPhase:
    """The data and the behaviour of one state. By default a message is ignored.

    A phase never changes the state. It tells `Round` what it has found, and `Round` makes the transition.
    """

    def awaited(self) -> list[int]:
        """The peers whose long silence is worth a probe."""
        return []

    def lacks(self, number: int) -> bool:
        """Whether this mote wants more codewords of that batch."""
        return False

    def answer_to_probe(self, sender: int) -> Message:
        return NOTHING_YET

    def on_beacon(self, sender: int) -> None:
        pass

    def on_fragment(self, sender: int, fragment: Fragment) -> None:
        pass

    def on_fragment_request(self, sender: int, request: FragmentRequest) -> None:
        pass

    def on_report(self, sender: int, report: SubtreeReport) -> bool:
        """The sender is a living child. Return whether its report was new, and was taken."""
        return False

    def on_coded(self, sender: int, coded: Coded) -> None:
        pass

    def on_rank_report(self, sender: int, report: RankReport) -> None:
        pass

    def on_vote(self, sender: int, vote: Vote) -> bool:
        """The sender is a living peer. Return whether this is a child's vote, and was taken."""
        return False

    def on_child_lost(self, child: int) -> None:
        pass

    def stop(self) -> None:
        """Cease what this phase does of its own accord."""
