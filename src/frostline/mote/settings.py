"""Whether motes can keep the promises under a survey's `quorum`, `holders` and `window_hours`.

A seal is safe under any settings, since each root works out the bound for its own round. What a poor setting
costs is that nothing seals, or that the flash fills. So it is refused beforehand, with one that would do.
docs/settings.md has the limits. They are those of the default protocol.
"""

from bisect import bisect_left
from collections.abc import Callable
from dataclasses import replace

from frostline.errors import UserError
from frostline.formats.survey import DEFAULT_HOLDERS, Survey
from frostline.mote.disseminate.guided import Guided, has_room_for_silent
from frostline.mote.seal_bound import fewest_holders, most_silent


def check_settings(survey: Survey, where: str = "") -> None:
    """Raise `UserError` if it must be refused. `where` begins the message.

    The default quorum and holders are never refused, though a basin may be too small for them to seal.
    """
    if refusal := _quorum_refusal(survey) or _holders_refusal(survey) or _window_refusal(survey):
        raise UserError(where + refusal)


def _quorum_refusal(survey: Survey) -> str | None:
    motes = survey.deployed
    quorum = survey.quorum
    largest = _last(1, motes, lambda other: 2 * most_silent(other) < motes)
    if survey.chosen_quorum is None:
        if survey.holders == DEFAULT_HOLDERS or quorum <= motes:
            return None
        return f"the default quorum is {quorum:,}, of only {motes:,} motes; set `quorum` to {largest} or less"
    if quorum > largest:
        return (
            f"`quorum` is {quorum}, but two thirds of a quorum may be silent, and a seal takes"
            f" most of the {motes:,} motes; make it {largest} or less"
        )
    if _has_room(survey):
        return None
    k = survey.readings_per_hour
    smallest = 1 + _last(quorum, largest, lambda other: not _has_room(replace(survey, chosen_quorum=other)))
    most_readings = _last(1, k, lambda other: _has_room(replace(survey, readings_per_hour=other)))
    higher = f"make it {smallest} or more, or " if smallest <= largest else ""
    return (
        f"`quorum` is {quorum}, which is too few to be sure of decoding {k:,} readings an hour;"
        f" {higher}make `readings_per_hour` {most_readings} or less"
    )


def _has_room(survey: Survey) -> bool:
    config = survey.config_of(0)
    return has_room_for_silent(config.stripe_motes, config.quorum, Guided.shape(config))


def _holders_refusal(survey: Survey) -> str | None:
    config = survey.config_of(0)
    shape = Guided.shape(config)
    motes = survey.deployed // survey.stripes

    def can_be_found(holders: int) -> bool:
        """The checker excuses a part too small for promise 1, but knows nothing of spare holders."""
        spare = shape.spare_holders(holders)
        heard = motes - most_silent(config.quorum) if spare else motes
        return fewest_holders(config.stripe_motes, 0, holders, spare) <= heard

    if survey.holders == DEFAULT_HOLDERS or can_be_found(survey.holders):
        return None
    most = _last(1, survey.holders, can_be_found)
    mend = f"make it {most} or less" if most else "add motes"
    return f"`holders` is {survey.holders}, but {survey.deployed:,} motes are too few for that; {mend}"


def _window_refusal(survey: Survey) -> str | None:
    config = survey.config_of(0)
    longest = Guided.shape(config).longest_window_hours(config.stripe_readings_per_hour)
    if survey.window_hours <= longest:
        return None
    return (
        f"`window_hours` is {survey.window_hours}, but at {survey.readings_per_hour:,} readings an hour"
        f" a mote has room for {longest}; make it {longest} or less"
    )


def _last(first: int, last: int, holds: Callable[[int], bool]) -> int:
    """By bisection, a value from `first` to `last` that holds while the next does not, or `first` - 1."""
    return first - 1 + bisect_left(range(first, last + 1), True, key=lambda value: not holds(value))
