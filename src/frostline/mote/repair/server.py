"""The peer's side of anti-entropy: a mote lists its sealed rounds for a neighbour, and sends it copies."""

from collections.abc import Iterator
from itertools import islice
from zlib import crc32

from frostline.formats.frames import (
    BATCHES_MAX,
    Copy,
    CopyRequest,
    PeerState,
    RoundName,
    Summary,
    SummaryEntry,
    SummaryRequest,
    batches_in,
)
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.repair.proxy import RepairProxy
from frostline.mote.storage.store import Store

COPIES_PER_REQUEST = 10
_ENTRIES_PER_PAGE = 4
_RESERVE_FRAMES = 100
_UNDECIDED_S = 30 * 60  # a round with no decision is listed only once it must be over


def has_frames_to_spare(radio: Transceiver) -> bool:
    """Rounds have the first claim on the transmit budget."""
    return radio.budget.bulk_left() > radio.budget.backbone_frames / 2 + _RESERVE_FRAMES


class RepairServer:
    """Answers a neighbour's requests from the store, or hands them to the proxy if of another stripe."""

    def __init__(self, config: MoteConfig, radio: Transceiver, store: Store, proxy: RepairProxy) -> None:
        self.owes_news = False  # it has told a neighbour that it is incomplete, and must say when that ends
        self._config = config
        self._radio = radio
        self._store = store
        self._proxy = proxy

    def send_summary(self, sender: int, request: SummaryRequest, is_complete: bool) -> None:
        after = RoundName(request.after_tick, request.after_nonce)
        is_valid = after.is_valid() and request.stripe < self._config.stripes
        if not is_valid or not self._accepts(sender, request.to, request.stripe):
            return
        if request.stripe != self._config.stripe:
            self._proxy.forward_summary_request(sender, request)
            return
        self.owes_news |= not is_complete
        state = PeerState.COMPLETE if is_complete else PeerState.INCOMPLETE
        page = tuple(field for entry in islice(self._entries(after), _ENTRIES_PER_PAGE) for field in entry)
        self._radio.send(Summary(sender, request.stripe, request.after_tick, state, page))

    def _entries(self, after: RoundName) -> Iterator[SummaryEntry]:
        for name, index in sorted(self._store.rounds.items()):
            age_s = max(self._store.clock.age_s(index.created), 0)
            may_be_sealed = age_s > _UNDECIDED_S if index.sealed is None else index.sealed != 0
            if name > after and may_be_sealed and age_s < self._config.window_s + HOUR_S:
                sealed = (index.sealed or 0) % (1 << BATCHES_MAX)  # a false one must not overfill a frame
                yield SummaryEntry(*name, index.max_age_hours, int(age_s // TICK_S), sealed, index.held)

    def send_copies(self, sender: int, request: CopyRequest) -> None:
        stripe = request.nonce % self._config.stripes
        if not self._accepts(sender, request.to, stripe):
            return
        if stripe != self._config.stripe:
            self._proxy.forward_copy_request(sender, request)
        if not (index := self._store.rounds.get(RoundName(request.start_tick, request.nonce))):
            return
        for number in batches_in(request.batches & index.held)[:COPIES_PER_REQUEST]:
            if row := self._store.row_of(index, number):
                middle = len(row) // 2
                for half, data in enumerate((row[:middle], row[middle:])):
                    self._radio.send(Copy(request.nonce, number, crc32(row), half, data))

    def _accepts(self, sender: int, to: int, stripe: int) -> bool:
        """Whether to serve a request. A mote that is short of frames answers that it is busy."""
        if to != self._config.mote:
            return False
        if has_frames_to_spare(self._radio):
            return True
        self._radio.send(Summary(sender, stripe, 0, PeerState.BUSY, ()))
        return False
