"""What is on one mote's flash: pages put there by hand, damage, and what the drone makes of both."""

from collections.abc import Iterable

from frostline.coding.shares import Coding
from frostline.drone.runs import Coverage, MoteLog, Run
from frostline.formats import page_log
from frostline.formats.frames import CopyRequest, RoundName
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.formats.share import pack_shares
from frostline.mote.mote import Mote
from frostline.mote.state import OwnReading
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.mote.store.stream import Stream
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost

SUM = bytes(range(1, 100))
MANY_BATCHES = 42  # of such sums, which take a little more than a block
FOR_ALL_PAGES = CopyRequest(0, 0, 1, 0, 0, bytes(7) + b"\xff" * 7)


def store_page(mote: Mote, name: RoundName, batches: int = 1, can_seal: bool = True) -> list[int]:
    """As a round would, of which every batch seals if any can. Return the positions."""
    pages, now_s, every = mote.state.pages, mote.state.now_s, (1 << batches) - 1
    shares = pack_shares(Coding(1, 1, 1, 1), 0, 0, [SUM] * batches, SHARE_BYTES_MAX)
    positions = pages.add_share(name.pack(), shares, can_seal, now_s)
    if can_seal:
        pages.note_outcome(name.pack(), positions, every, every, now_s)
    return positions


def vote_in(host: MoteHost, nonce: int, batches: int = 1) -> list[int]:
    """Round n follows round n - 1. Forty batches fill a block."""
    host.wait(60)
    host.call("handle_timer")
    return store_page(host.mote, RoundName(0, nonce), batches)


def pages_on(mote: Mote, kinds: Iterable[int] = (page_log.SHARE, page_log.COPY)) -> set[RoundName]:
    store = mote.state.store
    entries = [one for stream in (store.pages, store.copies) for one in stream.entries(skips_unread=True)]
    records = [one.record for one in entries if one.record and one.is_sure]
    return {_name_in(record) for record in records if record[0] & page_log.KIND_BITS in kinds}


def sealed_pages(mote: Mote) -> set[RoundName]:
    return {_name_in(one.record) for one in mote.state.store.pages.entries() if one.is_flagged}


def _name_in(record: bytes) -> RoundName:
    name = page_log.name_in(record)
    return RoundName(page_log.tick_in(name), int.from_bytes(name[3:]))


def held(host: MoteHost) -> dict[str, bool]:
    """Whether each reading that the drone would get is sealed."""
    return {reading_id(own.raw): own.sealed for own in host.pull().readings}


def pending_on(mote: Mote) -> list[OwnReading]:
    return [OwnReading(0, one.position) for one in mote.state.store.readings.pending()]


def seal_all(host: MoteHost) -> None:
    host.mote.source.seal(pending_on(host.mote))
    host.call("handle_timer")


def horizon_among_sound_s(host: MoteHost, rounds: int) -> float:
    """The mote's, in a flight that also meets a quorum which has voted in rounds 1 to that."""
    answer, names = host.visit(), [RoundName(0, nonce).pack() for nonce in range(1, rounds + 1)]
    logs = dict.fromkeys((1, 2), MoteLog([Run(0, names)], [names]))
    logs[0] = MoteLog.of(answer.page_items, answer.visited_s)
    return Coverage(logs, dict.fromkeys(logs, 0), 2, answer.visited_s).horizons_s()[0]


# Blocks


def registers_of(host: MoteHost) -> Stream:
    return host.mote.state.store.registers._stream


def address_of(stream: Stream, position: int) -> int:
    return stream._address_of(position // BLOCK_BYTES) + position % BLOCK_BYTES


def blocks_of(stream: Stream) -> list[int]:
    """Oldest first, on the usual flash."""
    return [segment.place for segment in stream.segments]


def write_blocks(host: MoteHost, blocks: int) -> None:
    """With states, of which only the last counts."""
    state = host.mote.state
    until = state.store.blocks_written + blocks
    while state.store.blocks_written < until:
        state.save_state()


def lose(flash: MemoryFlash, blocks: Iterable[int], fill: bytes = b"") -> None:
    image = list(flash.snapshot())
    for block in blocks:
        image[block] = fill
    flash.restore(tuple(image))


def overwrite(flash: MemoryFlash, address: int, data: bytes) -> None:
    blocks = list(flash.snapshot())
    block, offset = divmod(address, BLOCK_BYTES)
    blocks[block] = blocks[block][:offset] + data + blocks[block][offset + len(data) :]
    flash.restore(tuple(blocks))


def rot(flash: MemoryFlash) -> None:
    """Beyond repair, in the first share that is still whole."""
    block = next(block for block, data in enumerate(flash.snapshot()) if SUM in data)
    overwrite(flash, block * BLOCK_BYTES + flash.snapshot()[block].index(SUM), bytes(8))
