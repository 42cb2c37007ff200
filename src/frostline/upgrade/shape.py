"""The *shape* (number and size of symbols) of the batches of readings in a survey that is being upgraded.

A *former* survey is one that an earlier release made. Its motes change to a new shape as they are upgraded.
"""

from dataclasses import replace
from functools import lru_cache

from frostline.coding.outer import rows_in
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import MoteConfig, Survey
from frostline.mote.batch_shape import BatchShape
from frostline.mote.protocols import DEFAULT_PROTOCOL, with_shape
from frostline.mote.seal_bound import most_silent, usual_slack
from frostline.mote.settings import shaped_to_grow
from frostline.mote.shape_search import best_shape, blind_at_full_rank, most_motes_per_row
from frostline.mote.sizes import shape_of

# Of the ring log.
_CODEWORDS_BYTES = 220_120
_CODEWORD_HEAD_BYTES = 20
_INDEXED_S = 187 * HOUR_S
_MARGIN_S = HOUR_S + 480


def config_in(survey: Survey, mote: int) -> MoteConfig:
    """The settings to provision this mote with. In a former survey they have the shape that upgraded motes
    use.

    They have the survey's first window, since a mote must prepare its flash for a longer one
    (mote/store/ages.py).
    """
    config = replace(survey.config_of(mote), window_s=int(survey.windows.first_s))
    return reshaped(config) if survey.is_former else config


def reshaped(config: MoteConfig) -> MoteConfig:
    """The mote's settings with today's shape of batch, since its shares might never seal in the old one.

    Each mote works out the same new shape by itself.
    """
    return replace(config, shape=_todays_shape(replace(config, mote=0, stripe=0, own_key=b"", shape=None)))


@lru_cache(maxsize=4)
def _todays_shape(config: MoteConfig) -> tuple[int, int, int] | None:
    if config.stripes == 1:
        survey = Survey("", config.deployed, config.readings_per_hour, DEFAULT_PROTOCOL, b"")
        quorum = None if config.has_default_quorum else config.quorum
        survey = replace(survey, window_hours=config.window_s // HOUR_S, chosen_quorum=quorum)
        config = shaped_to_grow(replace(survey, holders=config.holders)).config_of(0)
    return with_shape(config).shape


def former_shape(survey: Survey) -> BatchShape:
    """The shape of batch that the survey used before the upgrade. Its file has it only if it is unusual."""
    return BatchShape(*survey.shape) if survey.shape else _usual_shape(survey.config_of(0))


def readings_in(batches: int, config: MoteConfig) -> int:
    """A low estimate of the readings in so many `batches` of a round from before the upgrade.

    The upgraded settings no longer have the old shape, so this assumes the smaller of two likely ones.
    """
    each = min(_usual_shape(config).readings, shape_of(config).readings)
    return batches and (batches - 1) * each + 1


@lru_cache(maxsize=4)
def _usual_shape(config: MoteConfig) -> BatchShape:
    motes, quorum, k = config.stripe_motes, config.quorum, config.stripe_readings_per_hour
    plain, larger = (best_shape(motes, quorum, k, degree) for degree in (1, 2))
    few, silent = quorum // 6, most_silent(quorum)
    served = rows_in(1) * most_motes_per_row(motes - few, plain, quorum - 1 - usual_slack(quorum) - few)
    goes_round = motes <= rows_in(1) or served >= motes - few
    has_room = silent + blind_at_full_rank(max(motes - silent, 0), plain.generation_size) < quorum
    longest_s = min(HOUR_S * _CODEWORDS_BYTES / _hour_bytes(plain, k), _INDEXED_S) - _MARGIN_S
    stays = config.has_default_quorum and config.window_s <= longest_s // HOUR_S * HOUR_S
    is_lean = _hour_bytes(plain, k) <= _hour_bytes(larger, k)
    return plain if goes_round and has_room and (is_lean or stays) else larger


def _hour_bytes(shape: BatchShape, readings_per_hour: int) -> float:
    return (readings_per_hour / shape.readings + 1) * (_CODEWORD_HEAD_BYTES + shape.row_bytes)
