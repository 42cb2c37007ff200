"""Whether motes can keep the promises under a survey's k, `quorum`, `holders` and `window_hours`.

A seal is safe under any settings, since each root works out the bound for its own round. What a poor setting
costs is that nothing seals, or seals late, or that the flash fills. So it is refused beforehand, with one
that would do. docs/settings.md has the limits. They are those of the default protocol.
"""

from bisect import bisect_left
from collections.abc import Callable
from dataclasses import astuple, replace

from frostline.errors import UserError
from frostline.formats.limits import FLASH_BYTES, FLASH_BYTES_MAX
from frostline.formats.stripes import STRIPE_MOTES_MIN
from frostline.formats.survey import DEFAULT_HOLDERS, Survey
from frostline.mote.disseminate.guided import Guided, has_room_for_silent
from frostline.mote.protocols import RING, THIN, longest_window_hours
from frostline.mote.seal_bound import fewest_holders, most_silent

_SEARCHED_QUORUM_MAX = 2_000  # of a stripe. A million motes need 580, and higher ones are slow to work out

# Readings an hour that sealed in time on rough ground. `python -m benchmarks.capacity` measures them, and
# journal/capacity.md has its rows. They belong to the round, so measure again when that changes.
_CARRIED = 2_100
_CARRIED_BY_A_STRIPE = 1_000
_SMALL_MOTES = 1_000  # so few carried all that one stripe can hold
# Larger surveys have been measured only on open ground, by `make scale`, with k in proportion.
_CARRIED_BY_THE_LARGEST, _LARGEST_MOTES = 5_333, 20_000


def check_settings(survey: Survey, where: str = "") -> None:
    """Raise `UserError` if it must be refused. `where` begins the message.

    The default quorum and holders are not checked, though a basin may be too small to seal with them.
    """
    survey = replace(survey, shape=None)  # as other settings would have another
    is_default = survey.chosen_quorum is None and survey.holders == DEFAULT_HOLDERS
    checks = [] if is_default else [_quorum_too_high, _stripes_too_small, _quorum_too_low, _too_many_holders]
    for check in (_flash_unfit, *checks, _too_many_readings, _window_too_long):
        if refusal := check(survey):
            raise UserError(where + refusal)


def most_in_service(deployed: int) -> int:
    """How far a basin may grow. Its batches keep one shape for all its life."""
    return deployed + -(-deployed // 2)


def shaped_to_grow(survey: Survey) -> Survey:
    """With batches that still seal, through the deaths of promise 7, in a basin that has grown so far.

    A larger basin has larger blind sets. The usual shape stays if it will do, or if no other holds a window.
    """
    survey, grown = replace(survey, shape=None), most_in_service(survey.deployed)
    if survey.protocol != RING or _has_room(survey, grown):
        return survey
    shape = Guided.choose_shape(replace(survey.config_of(0), deployed=grown))
    narrower = (replace(shape, generation_size=size) for size in range(shape.generation_size, 0, -1))
    others = (replace(survey, shape=astuple(one)) for one in narrower)
    other = next((one for one in others if _has_room(one, grown)), survey)
    return other if survey.window_hours <= _longest_window_hours(other) else survey


def most_suited(survey: Survey) -> int:
    """The most motes in service that this survey's batches suit."""
    grown = most_in_service(survey.deployed)
    if survey.protocol != RING or not _has_room(survey):
        return grown
    return _last(survey.deployed, grown, lambda motes: _has_room(survey, motes))


def _highest_quorum(survey: Survey) -> int:
    """A seal takes a majority, which must be left when as many are silent as promise 7 allows."""
    return _last(1, survey.deployed, lambda quorum: 2 * most_silent(quorum) < survey.deployed)


def _quorum_too_high(survey: Survey) -> str | None:
    highest = _highest_quorum(survey)
    if survey.quorum <= (highest if survey.chosen_quorum else survey.deployed):
        return None
    return (
        f"the quorum is {survey.quorum:,}, but a seal takes most of the {survey.deployed:,} motes, and two"
        f" thirds of a quorum may be silent; make `quorum` {highest} or less"
    )


def _stripes_too_small(survey: Survey) -> str | None:
    """The default quorum is large enough to rule them out."""

    def fits(k: int) -> bool:
        stripes = replace(survey, readings_per_hour=k).stripes
        return stripes == 1 or survey.deployed >= stripes * STRIPE_MOTES_MIN

    k = survey.readings_per_hour
    if survey.chosen_quorum is None or fits(k):
        return None
    return (
        f"{k:,} readings an hour take {survey.stripes} stripes, and each needs {STRIPE_MOTES_MIN} motes to be"
        f" surely spread over the basin; add motes, or make `readings_per_hour` {_last(1, k, fits)} or less"
    )


def _quorum_too_low(survey: Survey) -> str | None:
    if survey.chosen_quorum is None or _has_room(survey):
        return None
    k = survey.readings_per_hour
    highest = min(_highest_quorum(survey), _SEARCHED_QUORUM_MAX * survey.stripes)
    lowest = 1 + _last(survey.quorum, highest, lambda one: not _has_room(replace(survey, chosen_quorum=one)))
    most_readings = _last(1, k, lambda one: _has_room(replace(survey, readings_per_hour=one)))
    higher = f"make it {lowest} or more, or " if lowest <= highest else ""
    return (
        f"`quorum` is {survey.quorum}, which is too few to be sure of decoding {k:,} readings an hour;"
        f" {higher}make `readings_per_hour` {most_readings} or less"
    )


def _has_room(survey: Survey, motes: int = 0) -> bool:
    """With so many in service, or those deployed."""
    config = survey.config_of(0)
    stripe_motes = replace(config, deployed=motes or survey.deployed).stripe_motes
    return has_room_for_silent(stripe_motes, config.quorum, Guided.shape(config))


def _too_many_holders(survey: Survey) -> str | None:
    config = survey.config_of(0)
    shape = Guided.shape(config)
    motes = survey.deployed // survey.stripes
    in_service = config.spread_against(survey.deployed)

    def can_be_found(holders: int) -> bool:
        """Too few motes for promise 1 excuse a wait, but too few for the spare holders do not."""
        spare = shape.spare_holders(holders)
        heard = motes - most_silent(config.quorum) if spare else motes
        return fewest_holders(in_service, 0, holders, spare) <= heard

    if can_be_found(survey.holders):
        return None
    most = _last(1, survey.holders, can_be_found)
    mend = f"make `holders` {most} or less" if most else "add motes"
    return f"a seal takes {survey.holders:,} holders, too many for a basin of {survey.deployed:,}; {mend}"


def _flash_unfit(survey: Survey) -> str | None:
    size = survey.flash_bytes
    if size != FLASH_BYTES and survey.protocol != THIN:
        return f"`flash_bytes` is {size:,}, but only --protocol {THIN} uses more than {FLASH_BYTES:,}"
    if size % FLASH_BYTES or not 0 < size <= FLASH_BYTES_MAX:
        fitting = min(max(size - size % FLASH_BYTES, FLASH_BYTES), FLASH_BYTES_MAX)
        return (
            f"`flash_bytes` is {size:,}, but must be a multiple of {FLASH_BYTES:,} up to {FLASH_BYTES_MAX:,};"
            f" make it {fitting}"
        )
    return None


def _is_carried(survey: Survey) -> bool:
    k, motes = survey.readings_per_hour, survey.deployed
    in_proportion = -(-_CARRIED_BY_THE_LARGEST * min(motes, _LARGEST_MOTES) // _LARGEST_MOTES)
    fits_its_stripes = motes <= _SMALL_MOTES or k <= _CARRIED_BY_A_STRIPE * survey.stripes
    return k <= max(_CARRIED, in_proportion) and fits_its_stripes


def _too_many_readings(survey: Survey) -> str | None:
    if _is_carried(survey):
        return None
    k = survey.readings_per_hour
    lower = range(min(k, _CARRIED_BY_THE_LARGEST), 0, -1)  # no bisection, since more stripes carry more
    most = next(one for one in lower if _is_carried(replace(survey, readings_per_hour=one)))
    higher = (one for one in range(k, _CARRIED + 1) if _is_carried(replace(survey, readings_per_hour=one)))
    striped = next(higher, None)
    return (
        f"on rough ground the radios of {survey.deployed:,} motes cannot seal {k:,} readings an hour in time;"
        f" make `readings_per_hour` {most} or less"
        + (f", or {striped}, which takes one more stripe" if striped else "")
    )


def _window_too_long(survey: Survey) -> str | None:
    hours = survey.window_hours
    k = survey.readings_per_hour
    longest = _longest_window_hours(survey)
    if hours <= longest:
        return None
    fewer = _last(1, k, lambda one: hours <= _longest_window_hours(replace(survey, readings_per_hour=one)))
    sizes = range(survey.flash_bytes, FLASH_BYTES_MAX + 1, FLASH_BYTES) if survey.protocol == THIN else ()
    larger = next(
        (one for one in sizes if hours <= _longest_window_hours(replace(survey, flash_bytes=one))), 0
    )
    return (
        f"`window_hours` is {hours}, but at {k:,} readings an hour a mote has room for {longest};"
        f" make it {longest} or less"
        + (f", or make `readings_per_hour` {fewer}" if fewer else "")
        + (f", or make `flash_bytes` {larger}" if larger else "")
    )


def _longest_window_hours(survey: Survey) -> int:
    return longest_window_hours(survey.config_of(0), THIN if survey.protocol == THIN else RING)


def _last(first: int, last: int, holds: Callable[[int], bool]) -> int:
    """By bisection, a value from `first` to `last` that holds while the next does not, or `first` - 1."""
    return first - 1 + bisect_left(range(first, last + 1), True, key=lambda value: not holds(value))
