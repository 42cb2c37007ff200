"""Finishes a page where a relay runs out of frames: its child fetches the rest from another mote that has it.

Only the few relays near the leader are ever short of frames, and the motes around them are nearly idle. So
a relay that cannot pay for all its children finishes the largest first (`put_off`), and tells any that it
cannot serve. That child searches for a *holder*: a mote that has the whole page, and the frames to send what
the child lacks. The first to answer becomes its parent, and the idle motes between the two carry the
messages. journal/finishing-a-page.md has the measurements.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.hops import FRAGMENT_BYTES
from frostline.formats.marks import PLACES_MAX
from frostline.formats.waves import Seek
from frostline.mote.pages.child import Child
from frostline.mote.pages.courier import Courier, Transfer
from frostline.mote.pages.page import Page

_SOON_S: Final = 60  # for frames that come back within it, it is quicker to wait than to search
_SEARCHING_S: Final = 400  # since the only holder may still be waiting for the page itself
_WITH_CALLS_PERCENT: Final = 125  # of a page's fragments
_SHARER_PARTS: Final = 3  # a child that shares trains costs one in so many of their frames, in repairs
LOOK_S: Final = 10  # between looks, while a mote is short of frames or searches


def frames_at_hand(courier: Courier) -> int:
    return courier.radio.budget.bulk_left() + courier.radio.budget.freed_within(_SOON_S)


def frames_to_finish(page: Page, batches: int, motes: int, percent: int) -> int:
    """The frames that it takes to serve so many `motes`, which have `batches` already, over a link that
    delivers this `percent`.
    """
    rest = sum(page.sizes_from(batches))
    size = rest if batches else min(rest, motes * page.piece_bytes)
    return _WITH_CALLS_PERCENT * size // (FRAGMENT_BYTES * max(percent, 1))


def put_off(children: list[Child], page: Page, courier: Courier) -> tuple[list[Child], list[Child]]:
    """The children whose own trains must wait, since the frames may be needed to finish the largest child,
    and those of them that may not even share its trains.

    Two children that each lack one batch bring no votes. One that has the page can serve the other.
    """
    unserved = [one for one in children if one.is_ready and one.lacks_some_of(page)]
    if len(unserved) < 2:
        return [], []
    unserved.sort(key=lambda one: (-one.motes(), one.id))  # the same order under MicroPython's sort
    spare = frames_at_hand(courier) - _frames_for(unserved[0], page, courier)
    later, last = [], []
    for child in unserved[1:]:
        frames = _frames_for(child, page, courier)
        if frames > spare:
            later.append(child)
        if frames > _SHARER_PARTS * spare:
            last.append(child)
        elif child.takes_batches:
            spare -= frames // _SHARER_PARTS
    return later, last


def _frames_for(child: Child, page: Page, courier: Courier) -> int:
    motes = PLACES_MAX if child.takes_batches else len(child.wants)
    return frames_to_finish(page, max(child.batches_had(), 0), motes, courier.ways.percent(child.id))


class HolderSearch:
    """One mote's side of the searches for a holder of one page. `pack_wave` packs the mote's flood.

    A search is a `Seek` whose target is no mote's id. It counts the batches that its origin has, and the
    motes that wait there. Both the search and its answer carry their sender's flood.
    """

    def __init__(self, courier: Courier, pack_wave: Callable[[bool], bytes]) -> None:
        self.until_s = 0  # while the mote searches
        self.target = -1  # of its last search
        self._courier = courier
        self._pack_wave = pack_wave

    def start(self) -> None:
        self.until_s = int(self._courier.timers.now_s) + _SEARCHING_S

    def go_on(self, batches: int, motes: int) -> None:
        """Begin the next search if it is due, for so many `motes`, which have `batches` already."""
        self.target = (1 + batches) * PLACES_MAX + min(motes, PLACES_MAX - 1)
        self._courier.seek(self.target)

    def answer(self, sender: int, seek: Seek, page: Page, owed_frames: int) -> bool:
        """Answer `seek` if it is for a holder, and this mote can be that one. Return whether it can."""
        courier, own = self._courier, self._courier.radio.mote
        if seek.target < PLACES_MAX or not page.is_whole:
            return False
        batches, motes = seek.target // PLACES_MAX - 1, seek.target % PLACES_MAX
        frames = frames_to_finish(page, batches, motes, courier.ways.percent(sender))
        if frames + owed_frames > frames_at_hand(courier):
            return False
        seek.target = own
        if courier.search.take(sender, seek) and courier.may_answer(seek.origin, Seek):
            answer = Seek(own, own)
            answer.wave = self._pack_wave(False)
            courier.scouts.note_way(seek.origin, sender)
            Transfer(courier, seek.origin, Seek, answer.pack())
        return True
