"""The order in which a flight meets motes, when it is the pilot who chooses the route and not this program.

The drone calls, visits those that answered, and calls again. A mote whose visit broke off is visited afresh
when it next answers. One whose visit came to its end is left alone.
"""

from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from frostline.formats.call import EXCUSED_MAX

Visit = Callable[[int], bool]  # visits a mote, and returns whether the visit came to its end
Meet = Callable[[Sequence[int], Visit], Iterator[int]]  # visits these motes, and yields each after a visit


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
    wait_s: float  # since the last visit that came to its end, before the remaining motes are given up
    is_cut_short: Callable[[], bool] = lambda: False
    answered: set[int] = field(default_factory=set)  # a call, which anybody could have forged

    def meet(
        self, motes: Sequence[int], visit: Visit, is_guest: Callable[[int], bool] | None = None
    ) -> Iterator[int]:
        """Of those that are in reach together, the earlier in `motes` comes first.

        A *guest* is visited if it answers, and is not waited for. Anybody can answer a call under such an id,
        so each call is worth one failed visit to a guest, which does not keep the drone from the others.
        """
        places = {mote: place for place, mote in enumerate(motes)}
        waiting, ended, guests = set(motes), set[int](), set[int]()
        failures = Counter[int]()
        done = deque[int](maxlen=EXCUSED_MAX)
        deadline_s = self.now_s() + self.wait_s

        def is_anyone_left() -> bool:
            has_a_new_guest = any(not failures[guest] for guest in guests - ended)
            return bool(waiting) or has_a_new_guest or (is_guest is not None and not ended)

        while is_anyone_left() and self.now_s() < deadline_s and not self.is_cut_short():
            heard = self.call(done)
            self.answered.update(heard)
            guests = set(filter(is_guest, heard)) - waiting - ended if is_guest else set()
            wanted = guests | waiting.intersection(heard)
            # Those that are not wanted are excused too, since each answer comes out of a mote's budget.
            done.extend(mote for mote in sorted(heard) if mote not in wanted and mote not in done)
            has_a_guest_failed = False
            # A mote that answers calls but fails its visits must not keep the drone from the others.
            for mote in sorted(
                wanted, key=lambda mote: (failures[mote], places.get(mote, len(places) + mote))
            ):
                if has_a_guest_failed and mote in guests:
                    continue
                has_ended = visit(mote)
                yield mote
                if not has_ended:
                    failures[mote] += 1
                    if mote not in guests:
                        break  # the drone has probably moved on, so the other answers are stale too
                    has_a_guest_failed = True
                    continue
                waiting.discard(mote)
                ended.add(mote)
                done.append(mote)
                deadline_s = self.now_s() + self.wait_s
                if self.is_cut_short():
                    return
