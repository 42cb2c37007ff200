"""Carrying sheets over the kept trees, and collecting the mote's own pieces.

A sheet goes out from its maker along every link of its tree. It goes whole towards the root and to a large
subtree, and a small subtree is sent only its pieces. Pieces that a link fails to carry go on over the page's
own tree, which is the newest. If a whole sheet is stopped, its maker spreads it again over that tree.

A *sheet* is a few batches of a page, and a *piece* is one mote's share of them.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.hops import CAR_BYTES
from frostline.formats.waves import Offer
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import AWAKE_S, Courier, Transfer
from frostline.rivals.forest.messages import Spread
from frostline.rivals.forest.sheet import Sheet
from frostline.rivals.forest.trees import SHARED_PERCENT, Tree, Trees

_DATA_BYTES_MAX: Final = 4_200  # in a message
_CALL_TRIES: Final = 4  # of a link, before a helper is tried
_STALLED_S: Final = 75  # after which pieces take another way. A whole sheet waits twice as long
_LAGGING_S: Final = 10  # after which a link holds up none of those that share its trains
_WAITED_S: Final = 180  # at most, for the frames that a sheet needs
_SHARER_PERCENT: Final = 25  # of a shared train, that each sharer is sent again
_LIFE_S: Final = 10 * 60  # of a passage, whatever it waits for
_LOOK_EVERY_S: Final = 10
_IDLE_LOOK_S: Final = 3  # while a link waits for its turn
_PASSAGES_MAX: Final = 12
_PACKED_BYTES: Final = 40  # of a passage or a link, but for its data
_SEEN_MAX: Final = 96  # messages, so that a repeat or a recording is not passed on
_PAGES_KEPT: Final = 2
_FRAMES_MIN: Final = 44  # with fewer, a mote waits for its budget before it sends a batch


class _Link:
    """A link that a sheet has yet to cross, and the motes whose pieces go over it. With none, the whole sheet
    goes.
    """

    def __init__(self, to: int, wants: list[int]) -> None:
        self.to = to
        self.takes_batches = not wants
        self.wants = wants
        self.shares = False  # each train with other links
        self.has_failed = False
        self.batches = 0  # that it has been sent
        self.transfer: Transfer | None = None
        self.sent_s = 0
        self.pieces = b""  # of that transfer


class _Passage:
    """A sheet, or some pieces of it, that is passing through this mote. `sender` is -1 if it begins here."""

    def __init__(self, head: Spread, sheet: Sheet, sender: int, now_s: int) -> None:
        self.head = head
        self.sheet = sheet
        self.sender = sender
        self.is_whole = bool(head.batch)  # or it is pieces
        self.links: list[_Link] = []
        self.is_routed = False
        self.is_shared = bool(head.batch and head.has_more)  # so the mote must stay free to hear all of it
        self.began_s = self.heard_s = now_s

    def is_for(self, spread: Spread, sender: int) -> bool:
        head = self.head
        is_same = (head.page, head.number, self.sender) == (spread.page, spread.number, sender)
        return is_same and self.is_whole == bool(spread.batch) and (self.is_whole or not self.is_routed)

    def held_bytes(self) -> int:
        return self.sheet.held_bytes + sum([_PACKED_BYTES + 2 * len(one.wants) for one in self.links])


class Spreading:
    """Relays sheets over the kept trees, and collects this mote's own pieces of them.

    `on_change` is called when the mote has another piece of its own, or has nothing left to pass on.

    `ask_again` is given the page and the number of a sheet that cannot go on over its tree.
    """

    def __init__(
        self,
        mote: Context,
        courier: Courier,
        trees: Trees,
        is_source: Callable[[bytes], bool],
        on_change: Callable[[bytes], None],
        ask_again: Callable[[bytes, int], None],
    ) -> None:
        self._mote = mote
        self._courier = courier
        self._trees = trees
        self._is_source = is_source
        self._on_change = on_change
        self._ask_again = ask_again
        self._made: list[tuple[Spread, Sheet]] = []  # in case it is asked for again
        self._passages: list[_Passage] = []
        self._seen: list[int] = []
        self._own: list[tuple[bytes, dict[int, tuple[bytes, list[bytes]]]]] = []  # by page, then by sheet

    def is_busy(self) -> bool:
        return bool(self._passages)

    def held_bytes(self) -> int:
        held = 4 * len(self._seen) + sum([_PACKED_BYTES + one.held_bytes() for one in self._passages])
        for _, sheet in self._made:
            held += sheet.held_bytes * all(one.sheet is not sheet for one in self._passages)
        for _, parts in self._own:
            held += sum([len(sums) + sum(map(len, receipts)) for sums, receipts in parts.values()])
        return held

    def own_parts(self, page: bytes) -> dict[int, tuple[bytes, list[bytes]]]:
        """The mote's sums and receipts of that page, by the number of each sheet that has come."""
        for name, parts in self._own:
            if name == page:
                return parts
        self._own = self._own[1 - _PAGES_KEPT :] + [(page, {})]
        return self._own[-1][1]

    def release_made(self, page: bytes = b"") -> None:
        """Forget the sheets that this mote has made for `page`, or for any page if none is given."""
        self._made = [one for one in self._made if page and one[0].page != page]

    def release(self) -> bool:
        """Drop the oldest sheet that is passing through, to free RAM. Return whether there was one."""
        if not self._passages:
            return False
        self._end(self._passages[0])
        return True

    def forget(self) -> None:
        while self.release():
            pass
        self._own, self._made = [], []

    def begin(self, head: Spread, sheet: Sheet, strays: list[int]) -> None:
        """Spread a sheet that this mote has made. The motes in `strays` are not in its tree, and get theirs
        by a detour.
        """
        self._detour(head, sheet, b"", strays)
        head.batch = 1
        self._open(head, sheet, -1)
        if head.age:
            self._made.append((head, sheet))
        self._step()

    def begin_again(self, page: bytes, number: int) -> None:
        """Spread that sheet over the newest tree, if the mote has made it and still has it."""
        for head, sheet in list(self._made):
            if (head.page, head.number) == (page, number):
                self._made.remove((head, sheet))
                self.begin(Spread(page, head.turn, number, 0, head.terms), sheet, [])

    def take(self, sender: int, spread: Spread) -> None:
        mote = self._mote
        if self._has_seen(spread):
            return
        known = [one for one in self._passages if one.is_for(spread, sender)]
        if known:
            passage = known[0]
        elif len(self._passages) < _PASSAGES_MAX:
            sheet = Sheet(mote.config, mote.shape, spread.page, spread.terms)
            passage = self._open(spread, sheet, sender)
            if passage.is_whole and spread.age and not self._can_pass_on(passage):
                passage.links = []
                self._ask_again(spread.page, spread.number)
        else:
            return
        data, spread.data, passage.heard_s = spread.data, b"", mote.now_s()
        if spread.batch:
            passage.sheet.add_batches(spread.batch - 1, data)
        else:
            passage.sheet.add_pieces(data)
            if not spread.has_more:
                self._route_pieces(passage)
        self._step()

    def _can_pass_on(self, passage: _Passage) -> bool:
        """Whether this mote can relay the sheet. It must have the frames, and still know the sheet's tree.

        If it has forgotten that tree, the tree is marked as unusable.
        """
        head, sheet, budget = passage.head, passage.sheet, self._mote.radio.budget
        if not self._trees.of_turn(head.turn - head.age):
            self._trees.give_up(head.turn, 1 << head.age)
            return False
        cars = sum(sheet.sizes_from(0)) // CAR_BYTES
        percents = [_SHARER_PERCENT if one.shares else 100 for one in passage.links if one.takes_batches]
        whole = sum(percents) + 100 * (_SHARER_PERCENT in percents)
        return not whole or budget.bulk_left() + budget.freed_within(_WAITED_S) > cars * whole // 90

    def _has_seen(self, spread: Spread) -> bool:
        key = crc32(
            spread.page + bytes((spread.number, spread.age, spread.batch)) + spread.data * (not spread.batch)
        )
        if key in self._seen:
            return True
        self._seen = self._seen[1 - _SEEN_MAX :] + [key]
        return False

    # Routes

    def _open(self, head: Spread, sheet: Sheet, sender: int) -> _Passage:
        passage = _Passage(head, sheet, sender, self._mote.now_s())
        self._passages.append(passage)
        if passage.is_whole:
            passage.is_routed = True
            tree = self._trees.of_turn(head.turn - head.age) or Tree(-1)
            if tree.parent not in (-1, sender):
                passage.links.append(_Link(tree.parent, []))
            for child, subtree in tree.children.items():
                if child != sender and subtree.size:
                    wants = subtree.motes() if subtree.size <= sheet.pieces_max else []
                    passage.links.append(_Link(child, wants))
            least = sheet.pieces_max * SHARED_PERCENT // 100
            large = [one for one in passage.links if one.takes_batches or len(one.wants) > least]
            for link in large if len(large) > 1 and self._courier.shares() else []:
                link.wants, link.takes_batches, link.shares = [], True, True
        return passage

    def _route_pieces(self, passage: _Passage) -> None:
        """Choose the link for each piece that has arrived. One whose mote is not below this one may go up the
        newest tree.
        """
        head, sender = passage.head, passage.sender
        tree = self._trees.of_turn(head.turn - head.age) or Tree(-1)
        upward = -1 if passage.head.age else tree.parent
        wants: dict[int, list[int]] = {}
        for mote in passage.sheet.addressees():
            if mote != self._mote.config.mote:
                child = tree.child_towards(mote)
                wants.setdefault(upward if child < 0 else child, []).append(mote)
        passage.links = [_Link(to, motes) for to, motes in sorted(wants.items()) if to not in (-1, sender)]
        passage.is_routed = True
        if passage.head.age:
            self._detour(passage.head, passage.sheet, b"", wants.get(-1, []))

    def _detour(self, head: Spread, source: Sheet, pieces: bytes, motes: list[int], but: int = -1) -> None:
        """Send `pieces`, and those that `source` has for `motes`, on over the newest tree, as far as RAM
        allows.
        """
        if pieces or motes:
            sheet = Sheet(self._mote.config, self._mote.shape, head.page, head.terms)
            room = self._courier.free_bytes(0) // 2
            sheet.add_pieces(pieces + b"".join(source.pieces_within(motes, room) if motes else []))
            sheet.discard([but])
            self._route_pieces(
                self._open(Spread(head.page, head.turn, head.number, 0, head.terms), sheet, -1)
            )

    def _fail(self, passage: _Passage, link: _Link) -> None:
        """Handle a link that has failed: ask for the sheet again, or send its pieces over the newest tree.

        A message that is on its way goes on, since the link may only be slow.
        """
        head, tree = passage.head, self._trees.of_turn(passage.head.turn - passage.head.age)
        if link.has_failed or not (tree and head.age):
            return
        link.has_failed = True
        tree.failures += tree.depends_on(link.to)
        if link.takes_batches:
            self._ask_again(head.page, head.number)
        else:
            self._detour(head, passage.sheet, link.pieces, link.wants, link.to)
            link.wants = [one for one in link.wants if one == link.to]

    # Sending

    def _step(self) -> None:
        now_s = self._mote.now_s()
        for passage in list(self._passages):
            if not passage.is_routed and now_s >= passage.heard_s + _STALLED_S:
                self._route_pieces(passage)
            self._keep_own(passage)
            is_spent = self._mote.radio.budget.bulk_left() < _FRAMES_MIN
            is_held = (passage.is_shared and not passage.sheet.is_whole) or (is_spent and passage.is_whole)
            is_held = is_held or self._share(passage, now_s)
            for link in list(passage.links):
                if not link.transfer:
                    if not (is_held or link.shares):
                        self._send(passage, link)
                elif is_spent or not passage.head.age:
                    link.sent_s = now_s
                elif now_s >= link.sent_s + _STALLED_S * (1 + link.takes_batches):
                    self._fail(passage, link)
            self._tidy(passage, now_s)
        if self._passages:
            is_idle = any(not link.transfer for one in self._passages for link in one.links)
            self._mote.timers.within(_IDLE_LOOK_S if is_idle else _LOOK_EVERY_S, self._step)

    def _share(self, passage: _Passage, now_s: int) -> bool:
        """Broadcast the sheet's next batch once, for all the links that need it. Return whether any still
        does.

        A neighbour that is sending or receiving anything else would miss some of it. So a mote with several
        such links waits until it has the whole sheet, and its other links wait for these.
        """
        sheet, courier = passage.sheet, self._courier
        for link in passage.links:
            link.shares &= not (link.transfer and now_s >= link.sent_s + _LAGGING_S)
        sharers = [one for one in passage.links if one.shares]
        if len(sharers) == 1:
            sharers.pop().shares = False
        is_free = courier.radio.layer.overhears or courier.radio.layer.can_share()
        if sharers and sheet.is_whole and is_free and not any(one.transfer for one in sharers):
            courier.share(sheet.batches[sharers[0].batches], [one.to for one in sharers])
            for link in sharers:
                self._send(passage, link)
        return bool(sharers)

    def _keep_own(self, passage: _Passage) -> None:
        own, head, sheet = self._mote.config.mote, passage.head, passage.sheet
        if sheet.has_piece(own) and head.number not in (parts := self.own_parts(head.page)):
            parts[head.number] = sheet.sums_and_receipts(sheet.take_piece(own, self._is_source(head.page)))
            self._on_change(head.page)

    def _tidy(self, passage: _Passage, now_s: int) -> None:
        sheet = passage.sheet
        is_all_in = passage.is_routed and (sheet.is_whole or passage.sender < 0 or not passage.is_whole)
        if (is_all_in and not passage.links) or now_s >= passage.began_s + _LIFE_S:
            self._end(passage)
        elif sheet.is_whole and not any(one.takes_batches or one.wants for one in passage.links):
            # Its last pieces are on their way. Another passage may have the same sheet.
            passage.sheet = Sheet(self._mote.config, self._mote.shape, sheet.name, sheet.terms)
            passage.is_whole = passage.is_shared = False

    def _end(self, passage: _Passage) -> None:
        for link in passage.links:
            if link.transfer:
                link.transfer.stop()
        self._passages.remove(passage)
        if not self._passages:
            self._on_change(passage.head.page)

    def _send(self, passage: _Passage, link: _Link) -> None:
        head, sheet = passage.head, passage.sheet
        if link.takes_batches and link.batches < len(sheet.batches):
            data = sheet.batches[link.batches]
            link.batches += 1
            head.batch, head.has_more = link.batches, int(link.shares)
        elif (
            link.wants and (sheet.is_whole or not passage.is_whole) and (room := self._room_for(link, sheet))
        ):
            pieces = sheet.pieces_within(link.wants, room)
            sheet.discard(link.wants[: len(pieces)])
            link.wants = link.wants[len(pieces) :]
            link.pieces = data = b"".join(pieces)
            head.batch, head.has_more = 0, int(bool(link.wants))
        else:
            return
        # It is awake until it has this sheet, which on the newest tree it may have had already.
        is_awake = bool(head.age) and not link.shares
        link.sent_s = self._mote.now_s()
        link.transfer = Transfer(
            self._courier,
            link.to,
            Offer,
            head.pack_head(),
            partial(self._on_sent, passage, link),
            bulk=data,
            period_s=AWAKE_S * is_awake,
            tries=_CALL_TRIES * is_awake,
            is_last=not (link.takes_batches or link.wants),
            is_of_the_page=link.takes_batches,
        )

    def _room_for(self, link: _Link, sheet: Sheet) -> int:
        """The bytes that the next pieces over `link` may take, or 0 if it is better to wait for RAM to be
        freed.
        """
        wanted = min(len(link.wants) * sheet.piece_bytes, _DATA_BYTES_MAX)
        free = self._courier.free_bytes(wanted) if sheet.is_whole else _DATA_BYTES_MAX
        if free < wanted and any(one.transfer for passage in self._passages for one in passage.links):
            return 0
        return min(max(free, 1), _DATA_BYTES_MAX)

    def _on_sent(self, passage: _Passage, link: _Link, has_arrived: bool) -> None:
        link.transfer = None
        if not has_arrived:
            self._fail(passage, link)
            passage.links.remove(link)
        elif link.batches == passage.sheet.terms.batches or not (link.takes_batches or link.wants):
            passage.links.remove(link)
        link.pieces = b""
        self._step()
