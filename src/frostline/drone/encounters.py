"""The order in which a flight meets motes, when it is the pilot who chooses the route and not this program.

The drone calls, verifies the answers, visits the motes that gave them, and calls again. A mote whose visit
broke off is visited afresh when it next answers. One whose visit came to its end is left alone, unless
its id goes on answering calls that excuse it, as a second board does. An id that is known to have a board
left is excused too, but is still probed and waited for.

A radio that sleeps, and is short of credit, stays alert only for a moment after a call, and only if the next
frame is for it (docs/porting.md). So there one mote is verified and visited before any other is probed.
"""

from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from frostline.formats.call import EXCUSED_MAX

Visit = Callable[[int], bool]  # visits a mote, and returns whether the visit came to its end
Meet = Callable[[Sequence[int], Visit], Iterator[int]]  # visits these motes, and yields each after a visit
# Takes the motes that were heard and those that were not, and returns those that are proved to be in reach.
Verify = Callable[[Collection[int], Iterable[int]], Collection[int]]

_CALLS_MIN = 3  # in a wait, however long failed visits or a pause of the drone have taken
_OBJECTIONS_HEEDED = 2, 4  # the first may be a late frame, and anybody can forge more


def in_turn(motes: Sequence[int], visit: Visit) -> Iterator[int]:
    """The `Meet` of a testbed, where the drone can be at any mote at once."""
    for mote in motes:
        visit(mote)
        yield mote


@dataclass
class Encounters:
    """`meet` is the `Meet` of a real flight."""

    call: Callable[[Iterable[int]], Collection[int]]  # takes the motes to excuse, and returns those heard
    now_s: Callable[[], float]
    wait_s: float  # since the last new mote, or visit that came to its end, before the rest are given up
    is_cut_short: Callable[[], bool] = lambda: False
    verify: Verify = lambda heard, _unheard: heard
    radios_sleep: bool = False
    on_verified: Callable[[Collection[int]], None] = lambda _motes: None
    awaits_a_board: Callable[[], bool] = lambda: (
        False
    )  # a second one, so that it waits even with every id met
    lacks_a_board: Callable[[int], bool] = lambda _mote: False  # though a visit to that id has ended
    near: set[int] = field(default_factory=set)  # the neighbours of the mote that was met last
    answered: set[int] = field(default_factory=set)  # a call, which anybody could have forged
    verified: set[int] = field(default_factory=set)  # of those

    def meet(
        self,
        motes: Sequence[int],
        visit: Visit,
        is_guest: Callable[[int], bool] | None = None,
        visit_again: Visit = lambda _mote: True,
    ) -> Iterator[int]:
        """Of those that are in reach together, the earlier in `motes` comes first.

        A *guest* is visited if it answers, and is not waited for.
        """
        places = {mote: place for place, mote in enumerate(motes)}
        waiting, ended, present = set(motes), set[int](), set[int]()
        failures, passed_over, objections = Counter[int](), Counter[int](), Counter[int]()
        done = deque[int](maxlen=EXCUSED_MAX)
        waited_s = 0.0

        def is_wanted(mote: int) -> bool:
            return mote in waiting or (is_guest is not None and is_guest(mote) and mote not in ended)

        def is_anyone_left() -> bool:
            has_a_new_guest = any(not failures[mote] for mote in present - ended)
            return (
                bool(waiting)
                or has_a_new_guest
                or (is_guest is not None and (not ended or self.awaits_a_board()))
            )

        def place_of(mote: int) -> tuple[bool, int, int]:
            """A mote that answers calls but fails its visits must not keep the drone from the others."""
            return mote in ended, failures[mote], places.get(mote, len(places) + mote)

        def in_reach(wanted: set[int]) -> Iterator[int]:
            present.clear()
            for heard, unheard in self._turns(wanted, waiting, passed_over):
                found = set(filter(is_wanted, self.verify(heard, unheard)))
                for known in present, self.answered, self.verified:
                    known.update(found)
                self.on_verified(found)
                yield from sorted(found, key=place_of)

        while is_anyone_left() and waited_s < self.wait_s and not self.is_cut_short():
            called_s, has_news = self.now_s(), False
            heard = self.call(done)
            for mote in sorted(ended.intersection(heard, done) - waiting):
                objections[mote] += 1
                if objections[mote] in _OBJECTIONS_HEEDED and not visit_again(mote):
                    waiting.add(mote)
            wanted = set(filter(is_wanted, heard))
            # Those that are not wanted are excused too, since each answer comes out of a mote's budget.
            done.extend(mote for mote in sorted(heard) if mote not in wanted and mote not in done)
            self.answered.update(heard)
            for mote in in_reach(wanted):
                has_ended = visit(mote)
                yield mote
                has_news |= mote not in ended and (has_ended or not failures[mote])
                if not has_ended:
                    failures[mote] += 1
                    break  # the drone has probably moved on, so the other answers are stale too
                if is_guest is None or not self.lacks_a_board(mote):
                    waiting.discard(mote)
                ended.add(mote)
                done.extend(() if mote in done else [mote])
                if self.is_cut_short():
                    return
            waited_s = 0.0 if has_news else waited_s + min(self.now_s() - called_s, self.wait_s / _CALLS_MIN)

    def _turns(
        self, heard: set[int], waiting: set[int], passed_over: Counter[int]
    ) -> Iterator[tuple[set[int], set[int]]]:
        """The heard and the unheard motes that are to be verified together, with the visits in between."""
        if self.radios_sleep and heard:
            # By turns, since an answer may be false. Of equals a guest leads, as it is not waited for.
            passed_over.update(heard)
            first = min(heard, key=lambda mote: (-passed_over[mote], mote in waiting, mote))
            del passed_over[first]
            yield {first}, set()
            yield (heard - {first}), set()
            yield set(), waiting - heard
        else:
            yield heard, waiting - heard
        if not heard and (near := waiting & self.near):  # or among hundreds they would seldom have a turn
            yield set(), near
