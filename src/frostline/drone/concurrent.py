"""Many visits at once, for a testbed whose motes are processes or lie on other machines."""

from collections.abc import Callable, Iterator, Sequence
from typing import Generic, Protocol, TypeVar

from frostline.drone.visit_client import Dialogue
from frostline.formats import visit
from frostline.formats.survey import FRAME_BYTES

_MOTES_AT_ONCE = 512  # whose answers are in memory together

_Result = TypeVar("_Result")


class MeshLink(Protocol):
    """A testbed's way to its motes."""

    def now_s(self) -> float:
        """True survey time."""

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        """Send each mote `request_for(mote)`, made just before sending, and yield the replies that come."""


def visit_all(
    link: MeshLink, motes: Sequence[int], dialogue_with: Callable[[int], Dialogue[_Result | None]]
) -> Iterator[_Result]:
    """Hold a dialogue with each mote, many in step, and yield what they come to."""
    for at in range(0, len(motes), _MOTES_AT_ONCE):
        dialogues = {mote: dialogue_with(mote) for mote in motes[at : at + _MOTES_AT_ONCE]}
        yield from _Lockstep(dialogues).run(link)


class _Lockstep(Generic[_Result]):
    """Some dialogues, each of which sends one frame in every exchange."""

    def __init__(self, dialogues: dict[int, Dialogue[_Result | None]]) -> None:
        self._dialogues = dialogues
        self._requests: dict[int, bytes] = {}

    def run(self, link: MeshLink) -> Iterator[_Result]:
        while called := list(self._dialogues):
            silent = dict.fromkeys(called)
            for mote, reply in link.exchange(called, self._request_for):
                del silent[mote]
                yield from self._advance(mote, visit.in_pieces(reply, FRAME_BYTES))
            for mote in silent:
                self._request_for(mote)
                yield from self._advance(mote, [])

    def _request_for(self, mote: int) -> bytes:
        """A dialogue begins only as its first frame leaves, or the time that it tells would be loose."""
        if mote not in self._requests:
            self._requests[mote] = next(self._dialogues[mote])
        return self._requests[mote]

    def _advance(self, mote: int, frames: list[bytes]) -> Iterator[_Result]:
        try:
            self._requests[mote] = self._dialogues[mote].send(frames)
        except StopIteration as end:
            del self._dialogues[mote]
            if end.value is not None:
                yield end.value
