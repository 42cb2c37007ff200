"""The peer's side of anti-entropy: a mote lists its sealed rounds for a neighbour, and sends it copies."""

from collections.abc import Iterator
from zlib import crc32

from frostline.formats.frames import (
    BATCHES_MAX,
    Copy,
    CopyRequest,
    RoundName,
    Summary,
    SummaryEntry,
    SummaryRequest,
    batches_in,
)
from frostline.formats.packing import pack_integers
from frostline.formats.reading import LAST_TICK, TICK_S
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.repair.proxy import RepairProxy
from frostline.mote.storage.store import Store

COPIES_PER_REQUEST = 10
_PAGE_BYTES = 92  # what a frame has left when a summary's other fields are at their longest
_RESERVE_FRAMES = 100
_CALLS_RESERVE = 800  # frames, for a turn on the backbone where links are lossy
_ASKING_RESERVE = 500  # for the mote that asks, since no other can stand in for it, as one can for a peer
_UNDECIDED_S = 30 * 60  # a round with no decision is listed only once it must be over


def has_frames_to_spare(radio: Transceiver, is_asking: bool = False) -> bool:
    """Rounds have the first claim on the transmit budget. Calls make even a small one take many frames."""
    for_calls = (_ASKING_RESERVE if is_asking else _CALLS_RESERVE) if radio.is_addressed else 0
    reserve = max(radio.budget.backbone_frames / 2 + _RESERVE_FRAMES, for_calls)
    return radio.budget.bulk_left() > reserve


class RepairServer:
    """Answers a neighbour's requests from the store, or hands them to the proxy if of another stripe."""

    def __init__(self, config: MoteConfig, radio: Transceiver, store: Store, proxy: RepairProxy) -> None:
        self._config = config
        self._radio = radio
        self._store = store
        self._proxy = proxy

    def send_summary(self, sender: int, request: SummaryRequest) -> None:
        before = RoundName(request.before_tick, request.before_nonce)
        is_valid = before.is_valid() and request.stripe < self._config.stripes
        if not is_valid or not self._accepts(sender, request.to, request.stripe):
            return
        if request.stripe != self._config.stripe:
            self._proxy.forward_summary_request(sender, request)
            return
        outdated = 0, 0, 0
        if before.start_tick == LAST_TICK:
            outdated = *(self._store.last_outdated() or RoundName(0, 0)), self._store.outdated_s()
        page: tuple[int, ...] = ()
        for listed in self._entries(before):
            name = RoundName(listed.start_tick, listed.nonce)
            entry = listed._replace(serial=self._store.serial_of(self._store.rounds[name]))
            if len(pack_integers(outdated + page + entry)) > _PAGE_BYTES:
                break
            page += entry
            before = name
        summary = Summary(
            sender, request.stripe, 0, request.before_tick, self.digest(before), *outdated, page
        )
        self._radio.send(summary, (sender,))

    def digest(self, before: RoundName) -> int:
        """A checksum of which codewords the summary lists for the older rounds, or 0 if it lists none."""
        total = 0
        for entry in self._entries(before):
            offered = entry.held & (entry.sealed or entry.held)
            total = crc32(pack_integers((entry.start_tick, entry.nonce, offered)), total)
        return total

    def _entries(self, before: RoundName) -> Iterator[SummaryEntry]:
        for name, index in sorted(self._store.rounds.items(), reverse=True):
            age_s = max(self._store.clock.age_s(index.created), 0)
            may_be_sealed = age_s > _UNDECIDED_S if index.sealed is None else index.sealed != 0
            is_offered = may_be_sealed and index.created > self._store.doubted_until
            if name < before and is_offered and age_s < self._config.window_s + HOUR_S:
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
                    if (request.seconds if half else request.firsts) >> number & 1:
                        self._radio.send(Copy(request.nonce, number, crc32(row), half, data), (sender,))

    def _accepts(self, sender: int, to: int, stripe: int) -> bool:
        """Whether to serve a request. A mote that is short of frames answers that it is busy."""
        if to != self._config.mote:
            return False
        if has_frames_to_spare(self._radio):
            return True
        self._radio.send(Summary(sender, stripe, is_busy=1), (sender,))
        return False
