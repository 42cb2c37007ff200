"""A parent's end of one link of a wave's tree: what that branch wants, and sending it."""

from collections.abc import Callable
from typing import Final

from frostline.formats.marks import HOLDS, ids_in, parse_parts
from frostline.formats.waves import MOTES, Offer, Outcome, Report, Terms
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import Courier, Transfer
from frostline.mote.pages.page import Page
from frostline.mote.pages.timetable import HEIRS

REPORT_EVERY_S: Final = 90  # while a mote is waited for, to show that it lives
SILENCE_S: Final = REPORT_EVERY_S + 150  # after which it is not. Most flickers end within the difference
_WANTS_MAX: Final = 700  # ids. So many pieces are longer than any page, so the rest need no names
_ECHOES_MAX: Final = 48  # reports of the parent's. A later one echoes what that one did
_DATA_BYTES_MAX: Final = 4_200  # in an offer


class Child:
    """A child is an id with a nonce, so twins, or two boots, are two. `on_sent` follows each message."""

    def __init__(
        self, mote: Context, courier: Courier, child: int, nonce: bytes, on_sent: Callable[[], None]
    ) -> None:
        self.id = child
        self.nonce = nonce
        self.reports = 0  # the number of its last
        self.motes = 0
        self.affords = 0
        self.has_source = False
        self.candidates: list[int] = []
        self.wants: list[int] = []  # the motes of its branch that have yet to be sent their pieces
        self._mote = mote
        self._courier = courier
        self._on_sent = on_sent
        self._echoes = bytearray()  # its last report, as the parent began each of its own
        self._awaited_until_s = 0
        self._is_ready = False  # it has said what it wants, and has not been given up since
        self._offers = 0
        self._batches = 0  # that it has been sent
        self._knows_outcome = False
        self._transfer: Transfer | None = None

    def is_awaited(self) -> bool:
        return self._mote.now_s() < self._awaited_until_s

    def take_report(self, report: Report) -> None:
        self.reports, self.affords = report.number, report.affords
        self.motes += report.sums[MOTES]
        self.has_source, self.candidates = bool(report.has_source), report.candidates[-HEIRS:]
        self._is_ready = report.number > 1
        self._awaited_until_s = self._mote.now_s() + SILENCE_S if report.has_more else 0
        for marks, chunk, places in parse_parts(report.parts):
            if not marks & HOLDS and not self._batches:
                self.wants += ids_in(chunk, places)[: _WANTS_MAX - len(self.wants)]

    def note_echo(self, number: int) -> None:
        """The parent begins its report of this number. An owner's only one is its closing of the page."""
        if number <= _ECHOES_MAX:
            self._echoes.extend(bytes(number - 1 - len(self._echoes)))
            self._echoes.append(min(self.reports, _ECHOES_MAX))

    def takes_batches(self, page: Page) -> bool:
        """In place of pieces. It can then have each as soon as its parent does."""
        return bool(page.batches) and (self._batches > 0 or len(self.wants) > max(page.pieces_max, 1))

    def serve(self, terms: Terms | None, echo: int, page: Page | None, outcome: Outcome | None) -> None:
        """Send what is next, if anything is. `echo` is what the parent's own offer had."""
        if self._transfer or not self._is_ready:
            return
        if terms:
            echo = min(echo, _ECHOES_MAX)
            echoed = self._echoes[echo - 1] if 0 < echo <= len(self._echoes) else 0
            offer = Offer(self.nonce, self._offers + 1, echoed, terms)
            if page and self.takes_batches(page):
                self._fill_with_batches(offer, page)
            elif page and self.wants:
                self._fill_with_pieces(offer, page)
            if offer.data or not self._offers:
                self._offers += 1
                if offer.data:
                    self._awaited_until_s = self._mote.now_s() + SILENCE_S
                self._transfer = Transfer(self._courier, self.id, Offer, offer.pack(), self._on_end)
                return
        if outcome and self.has_source and not self._knows_outcome:
            self._knows_outcome = True
            self._transfer = Transfer(self._courier, self.id, Outcome, outcome.pack(), self._on_end)

    def _fill_with_batches(self, offer: Offer, page: Page) -> None:
        batches = page.batches[self._batches : self._batches + _DATA_BYTES_MAX // len(page.batches[0])]
        offer.batch, offer.data = self._batches + 1, b"".join(batches)
        self._batches += len(batches)
        self.wants = []
        offer.has_more = int(self._batches < page.terms.batches)

    def _fill_with_pieces(self, offer: Offer, page: Page) -> None:
        pieces: list[bytes] = []
        room, left = _DATA_BYTES_MAX, []
        for mote in self.wants:
            if not page.has_piece(mote):
                left.append(mote)
            elif pieces and page.piece_bytes(mote) > room:
                left.append(mote)
                offer.has_more = 1
            else:
                pieces.append(page.take_piece(mote))
                room -= len(pieces[-1])
        offer.data, self.wants = b"".join(pieces), left

    def _on_end(self, has_arrived: bool) -> None:
        self._transfer = None
        self._is_ready = has_arrived
        self._on_sent()

    def stop(self) -> None:
        if self._transfer:
            self._transfer.stop()
