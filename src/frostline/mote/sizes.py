"""The shape of a survey's batches, and the room that their shares take on a mote's flash.

A *batch* is a group of a page's readings that are coded together. Its *shape* is its number of symbols and
their size.
"""

from frostline.formats.batch import trimmed_bytes
from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES
from frostline.formats.share import SUMS_MAX
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.round_table import round_of
from frostline.mote.shape_search import search_shape
from frostline.mote.store.room import Room


def shape_of(config: MoteConfig) -> BatchShape:
    """The shape of the survey's batches.

    Unless the settings have it, this is a search, which provisioning makes for a real mote.
    """
    if config.shape:
        return BatchShape(*config.shape)
    return search_shape(config.stripe_motes, config.quorum, config.stripe_readings_per_hour)


def usual_bytes(config: MoteConfig, absent: int = 0) -> int:
    """The bytes of flash that a mote's share of a full batch takes, with so many motes `absent`."""
    return thin_bound.batch_bytes(config.stripe_motes, absent, shape_of(config), config.quorum)


def room_of(config: MoteConfig, protocol: str = "") -> Room:
    """How a mote's flash is divided between readings and shares, under `protocol` or the default."""
    k, shape = config.stripe_readings_per_hour, shape_of(config)
    pages = -(-10 * HOUR_S // (round_of(protocol).period_s(config, shape) * config.stripes))
    full_bytes = filled_bytes = usual_bytes(config)
    if config.record_bytes < PAYLOAD_BYTES:  # a batch then has more readings, or else shorter symbols
        readings = shape.readings_of(config.record_bytes)
        symbol_bytes = -(-trimmed_bytes(readings, config.record_bytes) // shape.generation_size)
        rounded_bytes = min(full_bytes * symbol_bytes // shape.symbol_bytes + SUMS_MAX, full_bytes)
        filled_bytes = -(-rounded_bytes * shape.readings // readings)
    return Room(config.flash_bytes, config.window_s, k, shape.readings, full_bytes, pages, filled_bytes)
