"""The shape of a survey's batches, and the room that their shares take on a mote's flash."""

from functools import lru_cache

from frostline.coding import outer
from frostline.formats.batch import trimmed_bytes
from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES
from frostline.formats.share import SUMS_MAX
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.pages.context import period_s
from frostline.mote.seal_bound import blind_with_rows, most_silent, row_layout, usual_slack, widest_batch
from frostline.mote.store.room import Room
from frostline.mote.thin_bound import PART_BYTES_MAX

_ROW_BYTES = 109  # what a frame has for a symbol and the number of its row
_GENERATION_SIZE_MAX = 38  # wider batches cost edge relays less, but the drone more motes and relays more RAM


def shape_of(config: MoteConfig) -> BatchShape:
    """Unless the settings have it, this is a search, which provisioning makes for a real mote."""
    if config.shape:
        return BatchShape(*config.shape)
    return _shape(config.stripe_motes, config.quorum, config.stripe_readings_per_hour)


def usual_bytes(config: MoteConfig, absent: int = 0) -> int:
    """What a full batch costs a mote's flash, in fair weather or with so many absent."""
    return thin_bound.batch_bytes(config.stripe_motes, absent, shape_of(config), config.quorum)


def room_of(config: MoteConfig) -> Room:
    k, shape = config.stripe_readings_per_hour, shape_of(config)
    pages = -(-10 * HOUR_S // (period_s(config, shape) * config.stripes))
    full_bytes = filled_bytes = usual_bytes(config)
    if config.record_bytes < PAYLOAD_BYTES:  # each sum is rounded up to a byte
        symbol_bytes = -(-trimmed_bytes(shape.readings, config.record_bytes) // shape.generation_size)
        filled_bytes = min(full_bytes * symbol_bytes // shape.symbol_bytes + SUMS_MAX, full_bytes)
    return Room(config.flash_bytes, config.window_s, k, shape.readings, full_bytes, pages, filled_bytes)


@lru_cache(maxsize=4)  # simulated motes share a process, and so the work
def _shape(motes: int, quorum: int, readings_per_hour: int) -> BatchShape:
    """GF(256), if one row each will do with a sixth of a quorum silent, and anything with two thirds."""
    plain = best_shape(motes, quorum, readings_per_hour, 1)
    few, many = (
        thin_bound.choose_with_slack(max(motes - silent, 1), silent, plain, quorum, PART_BYTES_MAX)
        for silent in (quorum // 6, most_silent(quorum))
    )
    will_do = motes <= outer.rows_in(1) or (few and many and few.coding.rows_each == 1)
    return plain if will_do else best_shape(motes, quorum, readings_per_hour, 2)


def best_shape(deployed: int, quorum: int, readings_per_hour: int, degree: int) -> BatchShape:
    """Flow falls as generation size times motes per row grows, and a smaller generation may give more."""
    widest = widest_batch(deployed, quorum, readings_per_hour, _GENERATION_SIZE_MAX, degree)
    allowed = quorum - 1 - usual_slack(quorum)
    symbol_bytes = (_ROW_BYTES - degree) // degree * degree
    shapes = [
        BatchShape(generation_size, symbol_bytes, degree)
        for generation_size in range(widest, widest - 1 - widest // 10, -1)
    ]
    return max(shapes, key=lambda shape: shape.generation_size * most_motes_per_row(deployed, shape, allowed))


def most_motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
    """The most that keep blind sets this small if each stores a whole codeword, or else 0."""
    size, degree = shape.generation_size, shape.degree
    for motes_per_row in range(min(blind_allowed // max(size - 1, 1), motes), 0, -1):
        group, rows_each = row_layout(motes, motes_per_row, size, degree)
        if blind_with_rows(motes, size, group, rows_each, degree) <= blind_allowed:
            return motes_per_row
    return 0
