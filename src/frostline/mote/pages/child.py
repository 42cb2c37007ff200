"""A parent's record of one child in a round's tree: what the child's subtree needs, and sending that.

The child sends *reports* up. The parent sends *offers* down, with the page's *batches* of readings or with
single motes' shares (*pieces*). The leader *closes* a page by fixing its readings and its coding, which are
its *terms*.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.cargo import body_in, first_within, weight_of
from frostline.formats.census import GROUP_BYTES
from frostline.formats.late import highest_counts
from frostline.formats.marks import HOLDS, PLACES_MAX, ids_in, parse_parts
from frostline.formats.waves import EARNING, MOTES, SUMS, Offer, Outcome, Report, Terms
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import SEEK_FOR_MOTES, SHARER_MS, Courier, Transfer
from frostline.mote.pages.lifted import KEY_BYTES, abridged, kept_max, key_of
from frostline.mote.pages.page import Page
from frostline.mote.pages.timetable import HEIRS

REPORT_EVERY_S: Final = 60  # while a mote is waited for, to show that it lives
_RECALL_S: Final = REPORT_EVERY_S + 25  # after which it is called to the wave again
SILENCE_S: Final = REPORT_EVERY_S + 120  # after which it is not waited for. Most flickers end by then
RELAYED_MIN: Final = 10  # motes, for a relay to wait long for the outcome
# After which a batch holds up no sibling. A child that falls out of step needs trains of its own.
_STALLED_S: Final = 25
_CROWD_TRIES: Final = 10
WANTS_MAX: Final = 520  # ids. A branch that wants so many takes the whole page, so the rest need no names
_ECHOES_MAX: Final = 48  # reports of the parent's. A later one echoes what that one did
_OVERTAKEN_MAX: Final = 8
_PACKED_BYTES: Final = 100  # of all its fields but the wants
_FULL_PERCENT: Final = 80
_DATA_BYTES_MAX: Final = 4_200  # in an offer


class Child:
    """One child, as its parent sees it. `on_sent` is called after each message to it.

    A child is identified by its id and a random number that it draws. So two devices with one id, or two
    boots of one device, count as two children.
    """

    def __init__(
        self, mote: Context, courier: Courier, child: int, nonce: bytes, on_sent: Callable[[], None]
    ) -> None:
        self.id = child
        self.nonce = nonce
        self.reports = 0  # the number of its last
        self.sums = [0] * SUMS
        self.groups: list[tuple[int, int]] = []  # each with its members in the branch
        self.takes_batches = False  # in place of pieces. It can then have each as soon as its parent does
        self.shares = False  # their trains with a sibling
        self.batches = 0  # that it has been sent
        self.affords = 0
        self.has_source = False
        self.gateway = 0  # what a gateway in its branch wants
        self.missed = 0  # the earlier pages that all of those lack
        self.is_chosen = False  # the page is for a gateway in its branch. Under a heavy load, one child is
        self._heard = b""  # the last list of motes that it has been sent for that gateway
        self.candidates: list[int] = []
        self.claim = b""
        self.lacking = b""  # the highest counts that it has sent, kept for as long as its votes (X2, X4)
        self._has_terms = False  # or has been sent them, with the round's list if there is one
        self.wants: list[int] = []  # the motes of its branch that have yet to be sent their pieces
        self.kept: list[bytes] = []  # the keys of the readings that it has lifted, and still has
        self._keeps = kept_max(mote.page_weight)  # the weight of the further readings that it will keep
        self._kept_weight = 0  # the mean of the last that it kept
        self._mote = mote
        self._courier = courier
        self._on_sent = on_sent
        self._echoes = bytearray()  # its last report, as the parent began each of its own
        self._awaited_until_s = 0
        self._recall_s = 0  # or 0 once it has been
        self._stalls_s = 0  # when the offer that is on its way ceases to hold up its siblings
        self.is_ready = False  # it has said what it wants, and has not been given up since
        self._overtaken: list[int] = []  # the numbers of its reports that have yet to come
        self.is_sought = False  # since its last report
        self._has_more = True
        self._offers = 0
        self.more_is_coming = False  # to its parent, and so perhaps more of the pieces that it wants
        self._knows_outcome = False
        self.is_being_served = self._is_promised_more = False  # by the last offer that came, and that went
        self._transfer: Transfer | None = None
        self._referral: Transfer | None = None  # once it has been told to look for another parent
        self._await()

    def motes(self) -> int:
        return self.sums[MOTES]

    def held_bytes(self) -> int:
        held = _PACKED_BYTES + 2 * len(self.wants) + KEY_BYTES * len(self.kept)
        return held + GROUP_BYTES * len(self.groups) + len(self.claim) + len(self.lacking)

    def forget_keys(self, size: int) -> int:
        """Free about `size` bytes by forgetting which readings the child already has. Return the
        bytes freed.
        """
        count = min(-(-max(size, 0) // KEY_BYTES), len(self.kept))
        self.kept = self.kept[: len(self.kept) - count]
        return KEY_BYTES * count

    def lacks_percent(self, passed_weight: int) -> int:
        """An upper bound on the percentage of the page that must be sent to the child.

        The child need not be sent the readings that it sent up and still keeps. But they are in the page only
        if the parent passed them on, and `passed_weight` is the bytes that it did. A margin allows for
        readings that did not fit the page.
        """
        return 100 - 80 * min(len(self.kept) * self._kept_weight, passed_weight) // self._mote.page_weight

    def next_look_s(self, now_s: int) -> int:
        """When the parent should next check on this child, or 0 if it is not waiting for the child."""
        if now_s >= self._awaited_until_s:
            return 0
        if self.takes_batches and self._transfer and self.keeps_up(now_s):
            return self._stalls_s
        return self._recall_s or self._awaited_until_s

    def awaits_offer(self) -> bool:
        """Whether the child is listening for an offer: it has sent all its reports, or has had only some of
        its offers.
        """
        return not self._knows_outcome and (not self._has_more or self._offers > 1)

    def has_terms(self) -> bool:
        return self._has_terms

    def keeps_up(self, now_s: int) -> bool:
        return self.is_ready and not (self._transfer and now_s >= self._stalls_s)

    def note_crowd(self, children: int, now_s: int) -> None:
        """Give this child longer to answer, since it is one of so many `children` that share a broadcast.

        If it were left behind, it would need a broadcast of its own.
        """
        self._stalls_s = now_s + _STALLED_S + _CROWD_TRIES * SHARER_MS * children // 1_000

    def lacks_some_of(self, page: Page) -> bool:
        if self.takes_batches:
            return self.batches_had() < page.terms.batches
        return bool(self.wants)

    def waiting_frames(self) -> int:
        """The fragments of the message that is on its way to the child, if there is one."""
        return self._transfer.count if self._transfer else 0

    def refer(self, terms: Terms, echo: int, due_in_s: int) -> None:
        """Tell the child, once, that this mote lacks the frames to serve it (holders.py).

        That is an offer numbered 0. The child is still served if frames come back before it has left.
        """
        if not self._referral:
            offer = self._next_offer(terms, echo, due_in_s)
            offer.number, offer.omits_census = 0, int(bool(terms.census.counts))
            self._referral = Transfer(self._courier, self.id, Offer, offer.pack())
            self._await()

    def batches_had(self) -> int:
        return self.batches - bool(self._transfer)

    def take_recall(self, now_s: int) -> bool:
        """Whether to call the child again now, because it has been silent so long that it may have rebooted.

        This is true only once for each silence.
        """
        if not 0 < self._recall_s <= now_s < self._awaited_until_s:
            return False
        self._recall_s = 0
        return True

    def hasten_recall(self) -> None:
        self._recall_s = min(self._recall_s, self._mote.now_s())

    def note_unanswered(self) -> None:
        """Handle a call that the child did not answer. If its subtree is large, search for another route to
        it.

        The child may have died. Its own children then hear the search and attach themselves here, so this
        parent waits for them.
        """
        now_s = self._mote.now_s()
        if (
            self.motes() >= SEEK_FOR_MOTES
            and self.next_look_s(now_s)
            and not (self._recall_s or self.is_sought)
        ):
            self.is_sought, self._awaited_until_s = True, max(self._awaited_until_s, now_s + SILENCE_S)
            self._courier.seek(self.id)

    def note_rebooted(self) -> None:
        """Handle the news that the child has rebooted: call it again, if its subtree has more to
        send or get.
        """
        is_owed = not self._offers or self.wants or (self.has_source and not self._knows_outcome)
        if not (self.next_look_s(self._mote.now_s()) or (is_owed and self.is_ready and self.motes() > 1)):
            return
        self.stop()
        self._await()
        self.is_ready, self._recall_s = False, self._mote.now_s()

    def note_replaced(self) -> None:
        """Stop waiting for this child, because a mote with its id has joined the tree again, here or
        elsewhere.

        Unless the child had fallen silent, the newcomer may be a second device with the same id.
        """
        if not self._recall_s:
            self.stop()
            self._awaited_until_s, self.is_ready = 0, False
        if self.sums[MOTES] > 1 or not self._recall_s:  # its branch will be counted again
            self.sums = [self.sums[at] * (at == EARNING) for at in range(SUMS)]
            self.groups = []

    def disown(self) -> None:
        """Forget what the child wants, until it reports afresh. Its counts are kept, as are its votes."""
        self.stop()
        self.wants, self.kept, self.batches, self._awaited_until_s = [], [], 0, 0
        self.takes_batches = False

    def _await(self) -> None:
        now_s, slowness = self._mote.now_s(), self._courier.ways.slowness
        self._recall_s, self._awaited_until_s = now_s + slowness * _RECALL_S, now_s + slowness * SILENCE_S
        self._awaited_until_s += self._courier.slack_s()
        self._recall_s += (slowness - 1) * REPORT_EVERY_S

    def choose(self) -> None:
        """Pick this child to get the whole page, for a gateway below it.

        It will also be sent the leader's list of the motes that were heard, even if it has the page already.
        """
        self.is_chosen, self._heard = True, b""

    def lacks(self, number: int) -> bool:
        return number > self.reports or number in self._overtaken

    def take_report(self, report: Report) -> None:
        """Update this record from the child's report. The caller has checked with `lacks` that it is new."""
        self.is_sought, self.lacking = False, highest_counts(self.lacking, report.lacking)
        if report.number > self.reports:
            first = max(self.reports + 1, 2, report.first, report.number - _OVERTAKEN_MAX)
            self._overtaken = (self._overtaken + list(range(first, report.number)))[-_OVERTAKEN_MAX:]
            if report.first > self.reports:  # so it lacks what it has been sent
                self.batches, self.wants = min(report.batches, self.batches), []
                self._overtaken = [one for one in self._overtaken if one >= report.first]
                self.kept, self._heard = [] if self._offers else self.kept, b""
                self._has_terms = not report.sums  # it takes no terms without their list
            self.nonce, self.reports, self.has_source = report.nonce, report.number, bool(report.has_source)
            self._has_more, self.gateway = bool(report.has_more), report.gateway
            if report.sums:
                self.sums, self.groups, self.affords = report.sums, report.groups, report.affords
                self.candidates, self.claim = report.candidates[-HEIRS:], report.claim
                self.missed = report.missed
        else:
            self._overtaken.remove(report.number)
        if kept := first_within(report.cargo, self._keeps):
            self.kept += [key_of(body_in(one)) for one in kept]
            self._kept_weight = weight_of(kept) // len(kept)
        self._keeps = max(self._keeps - weight_of(report.cargo), 0)
        self.is_ready, self._awaited_until_s = self.reports > 1, 0
        if self._has_more or self._overtaken:
            self._await()
        if not (report.sums or self.motes()):  # it has come from another parent, which had its counts
            self.sums[MOTES] = sum([len(ids_in(chunk, one)) for _, chunk, one in parse_parts(report.parts)])
        for marks, chunk, places in [] if self.batches else parse_parts(report.parts):
            if not marks & HOLDS:
                self.wants += ids_in(chunk, places)[: WANTS_MAX - len(self.wants)]

    def note_echo(self, number: int) -> None:
        """Record how many of the child's reports had come when the parent began its own report `number`.

        From such records the child later learns whether its report reached the leader before the page was
        closed. For the leader, closing the page counts as its only report.
        """
        if number <= _ECHOES_MAX:
            self._echoes.extend(bytes(number - 1 - len(self._echoes)))
            self._echoes.append(min(self.reports, _ECHOES_MAX))

    def next_batches(self, page: Page) -> bytes:
        """The next batches of `page` to send to the child, as many as there is RAM for.

        A single batch is returned as the page's own bytes, and not as a copy.
        """
        size = len(page.batches[0])
        batches = page.batches[self.batches : self.batches + _DATA_BYTES_MAX // size]
        if len(batches) > 1:
            batches = batches[: max(self._room(size * len(batches)) // size, 1)]
        return batches[0] if len(batches) == 1 else b"".join(batches)

    def serve_list(self, terms: Terms, echo: int, listed: bytes, due_in_s: int) -> None:
        """Send the child the round's list of earlier pages to vote on, if it lacks that. It precedes the
        page.
        """
        if listed and self.is_ready and not (self._transfer or self._has_terms):
            offer = self._next_offer(terms, echo, due_in_s)
            offer.is_list, offer.data = 1, listed
            offer.has_more = int(self.takes_batches or bool(self.wants))
            self._send(offer, bool(offer.has_more))

    def serve_heir(self, terms: Terms, echo: int, due_in_s: int) -> None:
        """Send the page's terms at once, without data, if the next round's leader is in the
        child's subtree.
        """
        if self.is_ready and not (self._transfer or self._offers) and self.has_heir(terms):
            offer = self._next_offer(terms, echo, due_in_s)
            offer.has_more = int(self.takes_batches or bool(self.wants))
            self._send(offer, bool(offer.has_more))

    def _next_offer(self, terms: Terms, echo: int, due_in_s: int) -> Offer:
        echo = min(echo, _ECHOES_MAX)
        echoed = self._echoes[echo - 1] if 0 < echo <= len(self._echoes) else 0
        offer = Offer(self.nonce, self._offers + 1, echoed, terms)
        offer.due_in_s, offer.omits_census = due_in_s, int(self._has_terms and bool(terms.census.counts))
        offer.is_chosen = int(self.is_chosen)
        return offer

    def _send(self, offer: Offer, awaits_report: bool, is_batch: bool = False) -> None:
        if not self._offers and offer.echo < 2:  # a first report has no readings
            self._mote.pace.note_straggler(self.id)
        self._offers, self._has_terms, self._is_promised_more = self._offers + 1, True, bool(offer.has_more)
        if awaits_report:
            self._await()
            self._stalls_s = self._mote.now_s() + _STALLED_S
        data, offer.data = offer.data, b""
        self._transfer = Transfer(
            self._courier,
            self.id,
            Offer,
            offer.pack(),
            self._on_end,
            bulk=data,
            is_last=not offer.has_more and self.motes() < SEEK_FOR_MOTES,
            is_of_the_page=is_batch,
        )
        self._transfer.note_waiting(self.motes())

    def serve(
        self,
        terms: Terms | None,
        echo: int,
        page: Page | None,
        outcome: Outcome | None,
        due_in_s: int,
        heard: bytes,
        shared: bytes,
    ) -> None:
        """Send the child whatever it needs next: the page's terms, batches, shares or the leader's decision.

        `echo` says how many of this parent's reports reached the leader in time. `shared` is the batches, if
        any, that have just been broadcast to this child together with others.
        """
        if self._transfer or not self.is_ready:
            return
        if terms and (self._has_terms or not terms.has_list):
            offer = self._next_offer(terms, echo, due_in_s)
            if page and page.batches and self.takes_batches:
                self._fill_with_batches(offer, page, shared)
            elif page and self.wants:
                self._fill_with_pieces(offer, page)
            if self.gateway and not offer.data and self._heard != heard and len(heard) <= _DATA_BYTES_MAX:
                offer.is_heard, offer.data, self._heard = 1, heard, heard
            if offer.data or not self._offers:
                is_batch = page is not None and any(offer.data is one for one in page.batches)
                self._send(offer, bool(offer.data) and not offer.is_heard, is_batch)
                return
        if outcome and not self._knows_outcome and (self.has_source or self.has_heir(terms)):
            self._knows_outcome = True
            self._transfer = Transfer(self._courier, self.id, Outcome, outcome.pack(), self._on_end)

    def has_heir(self, terms: Terms | None) -> bool:
        """Whether the next round's leader is in the child's subtree."""
        return terms is not None and any(one % PLACES_MAX in terms.heirs[:1] for one in self.candidates)

    def _fill_with_batches(self, offer: Offer, page: Page, shared: bytes) -> None:
        is_sharer = bool(shared) and self.id in self._courier.sharers
        data = shared if is_sharer else self.next_batches(page)
        count = -(-len(data) // len(page.batches[0]))
        offer.batch, offer.data = self.batches + 1, data
        if self.kept and data and not is_sharer:
            batches = page.batches[self.batches : self.batches + count]
            shorter = abridged(self._mote.config.mesh_key, batches, self.kept)
            if len(shorter) < len(data) and len(shorter) <= self._courier.free_bytes(len(shorter)):
                offer.data, offer.is_abridged = shorter, 1
        self.batches += count
        self.wants = []
        offer.has_more = (1 + self.shares) * (self.batches < page.terms.batches)

    def _fill_with_pieces(self, offer: Offer, page: Page) -> None:
        ready = [mote for mote in self.wants if page.has_piece(mote)]
        sent = ready[: len(ready) - self.more_is_coming]  # so that another offer is sure to follow
        if pieces := page.pieces_within(sent, self._room(len(sent) * page.piece_bytes)):
            served = ready[: len(pieces)]
            self.wants, self.kept = [mote for mote in self.wants if mote not in served], []
            offer.data, offer.has_more = b"".join(pieces), int(len(pieces) < len(ready))

    def has_a_full_offer(self, page: Page) -> bool:
        """Whether enough of the shares that the child wants are ready to fill a message, so that they can go
        now.
        """
        least = _DATA_BYTES_MAX * _FULL_PERCENT // (100 * page.piece_bytes) + 1
        if self._transfer or len(self.wants) < least or page.pieces_held() < least:
            return False
        return len([mote for mote in self.wants if page.has_piece(mote)]) >= least

    def _room(self, wanted: int) -> int:
        """The bytes of RAM that the next offer's data may take.

        A third of the free RAM is left over, in case this child is silent and the offer has to be kept.
        """
        free_bytes = self._courier.free_bytes(3 * min(wanted, _DATA_BYTES_MAX) // 2 + 1)
        return min(2 * free_bytes // 3, _DATA_BYTES_MAX)

    def holds_ram(self) -> bool:
        """Whether a message on its way to this child takes RAM, which will be free once it has arrived."""
        return self._transfer is not None and self._transfer.count > 0 and not self._transfer.is_of_the_page

    def _on_end(self, has_arrived: bool) -> None:
        self._transfer = None
        self.is_ready, self.is_being_served = has_arrived, has_arrived and self._is_promised_more
        self._on_sent()

    def stop(self) -> None:
        if self._referral:
            self._referral.stop()
        if self._transfer:
            self._transfer.stop()
            self._transfer = None
