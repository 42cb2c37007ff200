"""Checks that motes can keep the promises under a survey's k, `quorum`, `holders` and `window_hours`.

A seal is safe under any settings, since each root works out the bound for its own round. What a poor setting
costs is that nothing seals, or seals late, or that the flash fills. So it is refused beforehand, with one
that would do. docs/planning.md has the limits.

A *batch* is a group of a page's readings that are coded together. A *stripe* is one of the groups into which
a very large survey's motes are divided.
"""

from bisect import bisect_left
from collections.abc import Callable
from dataclasses import astuple, replace
from functools import lru_cache

from frostline.errors import UserError
from frostline.formats.limits import DIRECT, FLASH_BYTES, FLASH_BYTES_MAX, PAYLOAD_BYTES, ids_max
from frostline.formats.marks import PLACES_MAX
from frostline.formats.stripes import STRIPE_MOTES_MIN
from frostline.formats.survey import DEFAULT_HOLDERS, Survey
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.round_table import DEFAULT_PROTOCOL, round_of
from frostline.mote.seal_bound import backed_needed, fewest_holders, most_silent, spare_for_zeros
from frostline.mote.sizes import room_of, shape_of

_SEARCHED_QUORUM_MAX = 2_000  # of a stripe. A million motes need 580, and higher ones are slow to work out

# Readings an hour that sealed in time on rough ground. `benchmarks.weathers` measures them, and
# journal/capacity.md has its rows. They belong to the round, so measure again when that changes.
_CARRIED = 2_100  # of full length, which is an eighth under the most that did
_ONE_STRIPE_MOTES = 3_000  # up to which shorter records have been measured to carry as many bytes
# A survey of *full size* has nearly so many motes, the usual quorum for them or more, and the radio that
# sleeps. `benchmarks.rate` measures what it carries, and journal/filling-the-round.md has its rows.
_FULL_SIZE_MOTES, _FULL_SIZE_QUORUM = 2_800, 920
_CARRIED_AT_FULL_SIZE = 3_700  # of full length
_SHORT_BYTES, _SHORT_CARRIED_AT_FULL_SIZE = 28, 6_600  # and of this length. Shorter records carry no more
_CARRIED_BY_THE_SMALL, _SMALL_MOTES = 1_199, 1_000  # at any quorum
_USUAL_BATCHES = 28  # an hour, which the usual shapes may come to. Narrower ones need a small site
_WIDE_BATCH_READINGS = 50  # as in the surveys that carried the most, so such batches limit no rate
# A *small site* has few motes, or some more and a quorum of two fifths of them. It carries bytes rather than
# readings, and more of them with a higher quorum, since shares are then thinner. `benchmarks.paces` measures
# these, and journal/small-sites-at-speed.md has its rows.
_FEW_MOTES, _SMALL_SITE_MOTES = 40, 300
_SITE_BYTES, _SITE_BYTES_A_QUORUM, _SITE_BYTES_MAX = 46_000, 1_500, 120_000  # an hour
_ALWAYS_ON_BYTES_MAX = 80_000  # where the radio has one channel, shorter fragments and no acknowledgements
# That radio carries less on the worst links that promise 7 counts, which lose half of all frames.
# A reading counts for its true length here. journal/bugs/s86-rates-that-cannot-seal.md has the rows.
_LOSSY_BYTES, _LOSSY_BYTES_A_QUORUM, _LOSSY_BYTES_MAX = 22_000, 750, 46_000
_HEAD_BYTES, _READING_BYTES_MIN = 12, 32  # that a reading counts for besides its record, and in all
_PERIOD_MIN_S = 6 * 60  # between pages, which bounds k where batches are narrow
# A lower quorum asks more rank of every link. Beyond small basins, it takes this one to carry so many.
_LOWEST_QUORUM, _CARRIED_AT_THE_LOWEST = 154, 800
_CARRIED_AT_ANY_QUORUM = 487
# Larger surveys have been measured only on open ground, by `make scale`, with k in proportion.
# More motes carry no more, since the relays' budgets bind.
_CARRIED_BY_THE_LARGEST, _LARGEST_MOTES = 3_200, 12_000


def check_settings(survey: Survey, where: str = "", is_trial: bool = False) -> None:
    """Raise `UserError` if the survey's settings cannot work. `where` begins the message.

    The default quorum and holders are not checked, though a site may be too small to seal with them. A
    scenario `is_trial`: it has links of its own, so it may try a rate that only good links carry.
    """
    survey = replace(survey, shape=None)  # as other settings would have another
    checks = [_quorum_too_high, _stripes_too_small, _quorum_too_low, _too_many_holders] * _is_chosen(survey)
    lossy = [] if is_trial else [_too_many_for_lossy_links]
    for check in (_flash_unfit, _too_many_ids, *lossy, *checks, _too_many_readings, _window_too_long):
        if refusal := check(survey):
            raise UserError(where + refusal)


def is_accepted(survey: Survey) -> bool:
    try:
        check_settings(survey)
    except UserError:
        return False
    return True


def needs_differing_channels(survey: Survey) -> bool:
    """Whether the survey's rate is more than a radio can carry if all its channels are alike.

    Such a rate needs each link to take its best channel. Real channels differ, as the simulated board's do,
    but the simulated cc2420's are all alike.
    """
    return bool(_carried_at_full_size(survey)) and survey.readings_per_hour > _carried_on_one_channel(survey)


def check_on_alike_channels(survey: Survey, where: str = "") -> None:
    """Raise `UserError` if the cc2420 cannot carry the survey's rate. `where` begins the message."""
    if needs_differing_channels(survey):
        raise UserError(
            f"{where}on the cc2420, whose channels are all alike, {survey.deployed:,} motes cannot seal"
            f" {survey.readings_per_hour:,} readings an hour in time; make `readings_per_hour`"
            f" {_carried_on_one_channel(survey)} or less" + ", or use the board" * _is_carried(survey)
        )


def most_readings_per_hour(survey: Survey, keeps_its_rate: bool = True) -> int:
    """The highest k that the survey could seal and store, if all its other settings stay as they are.

    A survey that `keeps_its_rate` is taken to seal its own k, since it was accepted with that. It does not if
    its records have been made longer since.
    """
    fixed = replace(survey, shape=astuple(shape_of(survey.config_of(0))), chosen_quorum=survey.quorum)
    has_wide_batches = shape_of(fixed.config_of(0)).readings >= _WIDE_BATCH_READINGS

    def can_take(k: int) -> bool:
        other = replace(fixed, readings_per_hour=k)
        if other.stripes != survey.stripes:
            return other.stripes < survey.stripes
        is_carried = _is_carried(other) and _is_carried_at_its_quorum(other)
        is_carried &= _is_carried_on_lossy_links(other)
        is_carried &= has_wide_batches or _has_few_batches(other)
        is_carried |= keeps_its_rate and k <= survey.readings_per_hour
        return is_carried and other.window_hours <= longest_window_hours(other)

    most = max(_CARRIED_BY_THE_LARGEST, _most_carried(survey), survey.readings_per_hour)
    return last_that(1, most, can_take)


def most_in_service(deployed: int) -> int:
    """The most motes that may ever be in service in a survey that began with `deployed`: half as many again.

    There is a limit because the size of its batches is fixed at the start, and must suit the number of motes.
    """
    return deployed + -(-deployed // 2)


def shaped(survey: Survey) -> Survey:
    """The survey, with smaller batches if it needs them to go on sealing with as many motes dead as promise 7
    allows.

    That applies only if the user has chosen its quorum or holders.
    """
    survey = replace(survey, shape=None)
    return (_is_chosen(survey) and _narrowed(survey, survey.deployed)) or survey


def shaped_to_grow(survey: Survey) -> Survey:
    """The survey, with batches small enough to keep sealing after it has grown to its largest number of
    motes.

    If the rounds or the flash could not take such batches, it is shaped only for its present size.
    """
    grown = _narrowed(replace(survey, shape=None), most_in_service(survey.deployed))
    is_sound = grown and _has_room(grown) and survey.window_hours <= longest_window_hours(grown)
    return grown if grown and is_sound else shaped(survey)


def most_suited(survey: Survey) -> int:
    """The most motes in service that this survey's batches suit."""
    grown = most_in_service(survey.deployed)
    if not _has_room(survey):
        return grown
    return last_that(survey.deployed, grown, lambda motes: _has_room(survey, motes))


def is_enough(survey: Survey, roster: int, joined: int) -> bool:
    """Whether `joined` connected members can seal, while the rest of a `roster` of that size is silent."""
    if roster < survey.quorum:  # no roll call makes such a roster
        return False
    config = survey.config_of(0)
    members, voters = roster // survey.stripes, joined // survey.stripes
    in_service = config.spread_against(survey.deployed)
    has_spares = voters >= fewest_holders(in_service, 0, survey.holders, spare_for_zeros(survey.holders))
    if not (plan := _plan(voters, members - voters, shape_of(config), config.quorum, has_spares)):
        return False
    spare = thin_bound.spare_holders(survey.holders, plan.coding)
    return voters >= backed_needed(
        in_service, members, config.quorum, plan.blind_max(), survey.holders, spare
    )


def longest_window_hours(survey: Survey) -> int:
    return room_of(survey.config_of(0)).timely_window_hours()


def _is_chosen(survey: Survey) -> bool:
    return survey.chosen_quorum is not None or survey.holders != DEFAULT_HOLDERS


@lru_cache(maxsize=1024)
def _plan(
    heard: int, silent: int, shape: BatchShape, quorum: int, has_spares: bool = True
) -> thin_bound.Plan | None:
    """The code that a leader with ample flash would choose, with so many motes `heard` and so many `silent`,
    or None.
    """
    return thin_bound.choose_with_slack(
        max(heard, 1), silent, shape, quorum, thin_bound.PART_BYTES_MAX, has_spares
    )


def _narrowed(survey: Survey, motes: int) -> Survey | None:
    """The survey with the largest batches that let so many `motes` seal, or None if rounds could not carry
    those.
    """
    if _has_room(survey, motes):
        return survey
    config = survey.config_of(0)
    widest = shape_of(replace(config, deployed=motes))
    for size in range(widest.generation_size, 0, -1):
        narrower = replace(survey, shape=astuple(replace(widest, generation_size=size)))
        if not _has_few_batches(narrower):
            break
        if _has_room(narrower, motes):
            return narrower
    return None


def _has_few_batches(survey: Survey) -> bool:
    config = survey.config_of(0)
    if survey.readings_per_hour <= _carried_as_a_small_site(survey):
        return round_of(DEFAULT_PROTOCOL).period_s(config, shape_of(config)) >= _PERIOD_MIN_S
    return config.stripe_readings_per_hour <= _USUAL_BATCHES * shape_of(config).readings


def _has_room(survey: Survey, motes: int = 0) -> bool:
    """Whether the survey can seal with as many motes silent as promise 7 allows.

    It assumes so many `motes` in service, or else those deployed. With many silent, large batches need a code
    that takes a few extra votes, which a small site may not have.
    """
    config, motes = survey.config_of(0), motes or survey.deployed
    shape, quorum, members = shape_of(config), config.quorum, -(-motes // survey.stripes)
    holders, in_service = min(survey.holders, DEFAULT_HOLDERS), config.spread_against(motes)
    silent = most_silent(quorum)
    if not _plan(members - silent, silent, shape, quorum):
        return False
    silent = min(silent, members - fewest_holders(in_service, 0, holders))  # more excuse a wait
    plan = _plan(members - silent, silent, shape, quorum) if silent >= 0 else None
    spare = thin_bound.spare_holders(holders, plan.coding) if plan else 0
    return not spare or fewest_holders(in_service, 0, holders, spare) <= members - silent


def _highest_quorum(survey: Survey) -> int:
    """The highest quorum with which most of the motes are left, even when as many are silent as promise 7
    allows.
    """
    return last_that(1, survey.deployed, lambda quorum: 2 * most_silent(quorum) < survey.deployed)


def _quorum_too_high(survey: Survey) -> str | None:
    highest = _highest_quorum(survey)
    if survey.quorum <= (highest if survey.chosen_quorum else survey.deployed):
        return None
    return (
        f"the quorum is {survey.quorum:,}, but a seal takes most of the {survey.deployed:,} motes, and two"
        f" thirds of a quorum may be silent; make `quorum` {highest} or less"
    )


def _stripes_too_small(survey: Survey) -> str | None:
    """Why the survey's stripes have too few motes, or None. The default quorum rules that out."""

    def fits(k: int) -> bool:
        stripes = replace(survey, readings_per_hour=k).stripes
        return stripes == 1 or survey.deployed >= stripes * STRIPE_MOTES_MIN

    k = survey.readings_per_hour
    if survey.chosen_quorum is None or fits(k):
        return None
    most = last_that(1, k, fits)
    return (
        f"{k:,} readings an hour take {survey.stripes} stripes, and each needs {STRIPE_MOTES_MIN} motes to be"
        f" surely spread over the basin; add motes, or make `readings_per_hour` {most} or less"
    )


def _quorum_too_low(survey: Survey) -> str | None:
    def has_room(quorum: int, k: int) -> bool:
        other = replace(survey, chosen_quorum=quorum, readings_per_hour=k)
        return _is_carried_at_its_quorum(other) and bool(_narrowed(other, other.deployed))

    k = survey.readings_per_hour
    if survey.chosen_quorum is None or has_room(survey.quorum, k) or _carried_at_full_size(survey):
        return None
    highest = min(_highest_quorum(survey), _SEARCHED_QUORUM_MAX * survey.stripes)
    lowest = 1 + last_that(survey.quorum, highest, lambda one: not has_room(one, k))
    most_readings = last_that(1, k, lambda one: has_room(survey.quorum, one))
    higher = f"make it {lowest} or more, or " if lowest <= highest else ""
    return (
        f"`quorum` is {survey.quorum}, which is too few for {k:,} readings an hour;"
        f" {higher}make `readings_per_hour` {most_readings} or less"
    )


def _too_many_holders(survey: Survey) -> str | None:
    config = survey.config_of(0)
    motes, silent = survey.deployed // survey.stripes, most_silent(config.quorum)
    in_service = config.spread_against(survey.deployed)

    def can_be_found(holders: int) -> bool:
        """Whether the survey has enough motes to seal, if it asks for so many `holders`.

        If the code needs a few votes beyond that number, they must be there even with the allowed number of
        motes silent.
        """
        shape = shape_of(shaped(replace(survey, holders=holders)).config_of(0))
        plan = _plan(motes - silent, silent, shape, config.quorum)
        spare = thin_bound.spare_holders(holders, plan.coding) if plan else 0
        heard = motes - silent if spare else motes
        return fewest_holders(in_service, 0, holders, spare) <= heard

    if can_be_found(survey.holders):
        return None
    most = last_that(1, survey.holders, can_be_found)
    mend = f"make `holders` {most} or less" if most else "add motes"
    return f"a seal takes {survey.holders:,} holders, too many for a basin of {survey.deployed:,}; {mend}"


def _too_many_ids(survey: Survey) -> str | None:
    if ids_max(survey.deployed) <= PLACES_MAX:
        return None
    return f"a survey takes {PLACES_MAX - ids_max(0):,} motes at most; divide the basin among several"


def _flash_unfit(survey: Survey) -> str | None:
    size = survey.flash_bytes
    if size % FLASH_BYTES or not 0 < size <= FLASH_BYTES_MAX:
        fitting = min(max(size - size % FLASH_BYTES, FLASH_BYTES), FLASH_BYTES_MAX)
        return (
            f"`flash_bytes` is {size:,}, but must be a multiple of {FLASH_BYTES:,} up to {FLASH_BYTES_MAX:,};"
            f" make it {fitting}"
        )
    return None


def _carried_as_a_small_site(survey: Survey) -> int:
    """The highest k that the survey may have under the limits for small sites, or 0 if it is not a small
    site.
    """
    motes, quorum = survey.deployed, survey.quorum
    if quorum > motes or (motes > _FEW_MOTES and (motes > _SMALL_SITE_MOTES or 5 * quorum < 2 * motes)):
        return 0
    most_bytes = _ALWAYS_ON_BYTES_MAX if survey.link_layer == DIRECT else _SITE_BYTES_MAX
    return min(_SITE_BYTES + _SITE_BYTES_A_QUORUM * quorum, most_bytes) // _reading_bytes(survey)


def _carried_at_full_size(survey: Survey) -> int:
    """The highest k that the survey may have under the limits for about 3,000 motes, or 0 if those do not
    apply.

    The limit was measured for two lengths of record, and is interpolated between them.
    """
    has_the_motes = _FULL_SIZE_MOTES <= survey.deployed <= _ONE_STRIPE_MOTES and survey.stripes == 1
    if not has_the_motes or survey.quorum < _FULL_SIZE_QUORUM or survey.link_layer != DEFAULT_SLEEPING:
        return 0
    longer = max(survey.record_bytes - _SHORT_BYTES, 0)
    span, full, short = PAYLOAD_BYTES - _SHORT_BYTES, _CARRIED_AT_FULL_SIZE, _SHORT_CARRIED_AT_FULL_SIZE
    return span * full * short // (full * (span - longer) + short * longer)


def _reading_bytes(survey: Survey) -> int:
    return max(_HEAD_BYTES + survey.record_bytes, _READING_BYTES_MIN)


def _most_carried(survey: Survey) -> int:
    return max(_carried_on_one_channel(survey), _carried_at_full_size(survey))


def _carried_on_one_channel(survey: Survey) -> int:
    by_the_largest = -(-_CARRIED_BY_THE_LARGEST * min(survey.deployed, _LARGEST_MOTES) // _LARGEST_MOTES)
    if small_site := _carried_as_a_small_site(survey):
        return max(_CARRIED, small_site)
    by_bytes = _CARRIED * (_HEAD_BYTES + PAYLOAD_BYTES) // _reading_bytes(survey)
    by_bytes *= survey.deployed <= _ONE_STRIPE_MOTES
    return max(_CARRIED, by_the_largest, by_bytes)


def _is_carried(survey: Survey) -> bool:
    return survey.readings_per_hour <= _most_carried(survey)


def _is_carried_at_its_quorum(survey: Survey) -> bool:
    most = max(_CARRIED_AT_THE_LOWEST * survey.stripe_quorum // _LOWEST_QUORUM, _CARRIED_AT_ANY_QUORUM)
    by_the_small = _CARRIED_BY_THE_SMALL * (survey.deployed <= _SMALL_MOTES)
    return survey.readings_per_hour <= max(
        most * survey.stripes, by_the_small, _carried_as_a_small_site(survey), _carried_at_full_size(survey)
    )


def _is_carried_on_lossy_links(survey: Survey) -> bool:
    """Whether the rate is within the further limit of a small site whose radio is always on."""
    if survey.link_layer != DIRECT or not _carried_as_a_small_site(survey):
        return True
    most_bytes = _LOSSY_BYTES + _LOSSY_BYTES_A_QUORUM * survey.quorum
    if 3 * survey.quorum >= 2 * survey.deployed:  # so few subtrees are large enough to need a whole page
        most_bytes += most_bytes // 4
    return survey.readings_per_hour * (_HEAD_BYTES + survey.record_bytes) <= min(most_bytes, _LOSSY_BYTES_MAX)


def _too_many_for_lossy_links(survey: Survey) -> str | None:
    if _is_carried_on_lossy_links(survey):
        return None

    def is_carried(k: int) -> bool:
        other = replace(survey, readings_per_hour=k, chosen_quorum=survey.quorum)
        return _is_carried_on_lossy_links(other) and not _quorum_too_low(other)

    k = survey.readings_per_hour
    return (
        f"on lossy links {survey.deployed:,} motes whose radios are always on cannot seal {k:,} readings an"
        f" hour in time; make `readings_per_hour` {last_that(1, k, is_carried)} or less"
    )


def _too_many_readings(survey: Survey) -> str | None:
    if _is_carried(survey):
        return None
    k = survey.readings_per_hour
    return (
        f"on rough ground the radios of {survey.deployed:,} motes cannot seal {k:,} readings an hour in time;"
        f" make `readings_per_hour` {_most_carried(survey)} or less"
    )


def _window_too_long(survey: Survey) -> str | None:
    def fits(other: Survey) -> bool:
        return hours <= longest_window_hours(shaped(other))

    hours, k = survey.window_hours, survey.readings_per_hour
    if fits(survey):
        return None
    longest = longest_window_hours(shaped(survey))
    fewer = last_that(1, k, lambda one: fits(replace(survey, readings_per_hour=one)))
    sizes = range(survey.flash_bytes, FLASH_BYTES_MAX + 1, FLASH_BYTES)
    larger = next((one for one in sizes if fits(replace(survey, flash_bytes=one))), 0)
    return (
        f"`window_hours` is {hours}, but at {k:,} readings an hour a mote has room for {longest};"
        f" make it {longest} or less"
        + (f", or make `readings_per_hour` {fewer}" if fewer else "")
        + (f", or make `flash_bytes` {larger}" if larger else "")
    )


def last_that(first: int, last: int, holds: Callable[[int], bool]) -> int:
    """Find by bisection the last value from `first` to `last` for which `holds` is true, or `first` - 1."""
    return first - 1 + bisect_left(range(first, last + 1), True, key=lambda value: not holds(value))
