"""Finding and reading the whole shares of a mote's newest pages: its own, and its copies of other motes'."""

from collections.abc import Iterator

from frostline.formats import page_log
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.page_log import CANNOT_SEAL, CLOSES_SHARE, COPY, KIND_BITS, OPENS_SHARE, SHARE
from frostline.mote.store import registers
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.store import NoRoom, Store
from frostline.mote.store.stream import Stream
from frostline.mote.store.watch import Watch


class Held:
    """One share of one page, as it lies on flash: so many `records`, from `position` on in the
    log `stream`.
    """

    def __init__(self, name: bytes, stream: Stream, position: int, tick: int) -> None:
        self.name = name
        self.tick = tick  # its name's, or that of any own share before it, since an owner's clock may be slow
        self.stream = stream
        self.position = position
        self.records = 0


class Holdings:
    """Lists, reads and adds to the shares that a mote has. A block that cannot be read counts as lost."""

    def __init__(self, store: Store, mote: int) -> None:
        self.watch = Watch(store.copies)
        self._store = store
        self._mote = mote

    def add_copy(self, copy: bytes, now_s: int) -> None:
        """Store a record that was copied from another mote's share. May raise `NoRoom` or `OSError`."""
        if len(copy) > RECORD_BYTES_MAX:
            raise NoRoom
        self._store.add_to_copies(page_log.copy_record(*page_log.parse_copy(copy)), now_s)
        self.watch.note_entry()

    def withhold(self) -> None:
        """Stop neighbours from copying the shares stored so far, since those came under a mesh key that was
        given up.
        """
        store = self._store
        store.registers.put(registers.LATE, pack_integers([store.pages.end, store.copies.end]))

    def since(self, since_s: int, is_for_others: bool = False) -> Iterator[Held]:
        """Yield the complete shares of recent pages that may have sealed, from about the time
        `since_s` on.
        """
        store = self._store
        withheld = unpack_integers(store.registers.get(registers.LATE) if is_for_others else b"") + (0, 0)
        yield from self._in(store.pages, max(store.pages.start_by(since_s), withheld[0]), SHARE)
        yield from self._in(store.copies, max(store.copies.start_by(since_s), withheld[1]), COPY)

    def _in(self, stream: Stream, start: int, kind: int) -> Iterator[Held]:
        held, tick = None, 0
        for one in stream.entries(start, skips_unread=True):
            record = one.record
            if one.before:
                held = None
            bits = KIND_BITS if one.is_flagged else KIND_BITS | CANNOT_SEAL  # a list may have sealed it
            if record and one.is_sure and record[0] & bits == kind:
                if record[0] & OPENS_SHARE:
                    tick = max(tick * (kind == SHARE), page_log.tick_in(page_log.name_in(record)))
                    held = Held(page_log.name_in(record), stream, one.position, tick)
                if held and held.name == page_log.name_in(record):
                    held.records += 1
                    if record[0] & CLOSES_SHARE:
                        yield held
                        held = None

    def items_of(self, held: Held) -> Iterator[bytes]:
        """Yield the records of the share `held`, each packed as a copy for a neighbour."""
        left = held.records
        for one in held.stream.entries(held.position, skips_unread=True):
            record = one.record
            follows = not one.before if left < held.records else one.position == held.position
            if not (left and record and one.is_sure and follows):
                return
            left -= 1
            copy = record if page_log.is_copy(record) else page_log.copy_record(self._mote, record)
            yield page_log.pack_item(copy, 0)
