"""The loss that a survey's quorum and holders survive, and settings that fit a small survey."""

from dataclasses import replace
from itertools import chain
from math import inf

from frostline.formats.survey import DEFAULT_HOLDERS, MoteConfig, Survey, quorum_of
from frostline.mote.seal_bound import fewest_holders, most_silent, usual_slack
from frostline.mote.settings import is_accepted, is_enough, most_in_service, most_suited, shaped_to_grow
from frostline.mote.sizes import room_of, usual_bytes

LOST_PERCENT = 40  # promise 2


def survivors_of(motes: int) -> int:
    """After no more than the promised loss. So they are more than half, as a roll call needs."""
    return motes - motes * LOST_PERCENT // 100


def fewest_motes(survey: Survey, at_least: int = 1) -> int:
    """That leave a quorum and the holders after the loss, with a few to spare."""
    spare = usual_slack(survey.quorum)
    motes = at_least
    while True:
        survivors = survivors_of(motes)
        # The holders are a quarter of the basin and half their number (promise 1), or all their number.
        if survivors - spare >= max(survey.quorum, survey.holders + 1, motes // 4 + survey.holders // 2 + 2):
            return motes
        motes += 1


def settled(survey: Survey, quorum: int | None, holders: int | None) -> Survey:
    """With these settings. One that is None takes its default, unless nothing could then ever seal."""
    usual = _with(survey, quorum or quorum_of(survey.readings_per_hour), holders or DEFAULT_HOLDERS)
    if _may_seal(usual):
        return usual
    fitted = _candidates(survey, quorum, holders)
    usable = chain(filter(_fits, fitted), filter(is_accepted, fitted))
    return next(usable, fitted[0])  # the check of that one says what else must change


def sturdiest(survey: Survey, quorum: int | None, holders: int | None) -> Survey:
    """A setting that is None gives way, if sealing could then resume after the promised loss."""
    return next(filter(_fits, [survey, *_candidates(survey, quorum, holders)]), survey)


def _candidates(survey: Survey, quorum: int | None, holders: int | None) -> list[Survey]:
    """The best first. With half for a quorum, half may be destroyed, and sealing needs only two thirds.

    A seal then has over half of the motes behind it anyway, so a third as holders ask for no more.
    """
    motes = survey.deployed
    quorums = [quorum] if quorum else sorted({-(-motes // 2), survivors_of(motes)})
    holders = holders or min(max(motes // 3, 1), DEFAULT_HOLDERS)
    return [_with(survey, one, holders) for one in quorums]


def _with(survey: Survey, quorum: int, holders: int) -> Survey:
    is_default = quorum == quorum_of(survey.readings_per_hour)
    return replace(survey, chosen_quorum=None if is_default else quorum, holders=holders)


def _may_seal(survey: Survey) -> bool:
    return max(survey.quorum, fewest_holders(survey.deployed, 0, survey.holders)) <= survey.deployed


def _fits(survey: Survey) -> bool:
    return is_accepted(survey) and _outlasts_the_loss(shaped_to_grow(survey))


def _outlasts_the_loss(survey: Survey) -> bool:
    survivors = survivors_of(survey.deployed)
    return is_enough(survey, survivors, survivors)


def _as_options(survey: Survey) -> str:
    return f"--quorum {survey.quorum} --holders {survey.holders}"


def better_settings(survey: Survey) -> str | None:
    """The options with which sealing could resume after the promised loss, if it cannot as the survey is."""
    if _outlasts_the_loss(survey):
        return None
    return next(map(_as_options, filter(_fits, _candidates(survey, None, None))), None)


def _hours_of_room(survey: Survey, silent: int) -> float:
    """For which the flash can spare what shares must take while so many motes are silent."""
    config = survey.config_of(0)
    excess_bytes = hourly_excess_bytes(config, silent // survey.stripes)
    return room_of(config).spare_bytes / excess_bytes if excess_bytes > 0 else inf


def hourly_excess_bytes(config: MoteConfig, absent: int) -> float:
    """By which shares are thicker than in fair weather."""
    room = room_of(config)
    return room.hour_bytes * (usual_bytes(config, absent) / room.batch_bytes - 1)


def describe_settings(survey: Survey, quorum: int | None, holders: int | None) -> list[str]:
    """For a person. `survey` is what `settled` made of this quorum and these holders."""
    motes, usual_quorum = survey.deployed, quorum_of(survey.readings_per_hour)
    lines = []
    usual = _with(survey, quorum or usual_quorum, holders or DEFAULT_HOLDERS)
    if (survey.quorum, survey.holders) != (usual.quorum, usual.holders):
        fault = (
            f"would not seal after a loss of {LOST_PERCENT}%" if _may_seal(usual) else "could seal nothing"
        )
        lines.append(
            f"With a quorum of {usual.quorum:,} and {usual.holders} holders, {motes:,} motes {fault}."
            f" So this survey has {_as_options(survey)}."
        )
    silent = next(
        (n for n in range(most_silent(survey.quorum), -1, -1) if is_enough(survey, motes, motes - n)), None
    )
    if silent is None:
        return [*lines, "With these settings, no reading can be counted on to seal."]
    least = max(motes // 2 + 1, survey.quorum)  # that a roll call must hear
    alive = next((n for n in range(least, motes + 1) if is_enough(survey, n, n)), motes)
    lines.append(
        f"Any {survey.quorum:,} of the {motes:,} motes give back every sealed reading of the last"
        f" {survey.window_hours:,} hours, so {motes - survey.quorum:,} may be destroyed."
        f" New readings go on sealing with {f'up to {silent:,}' if silent else 'none'} dead or cut off."
    )
    if alive < motes - silent:
        lines[-1] += f" With more, they may wait for the drone's roll call, which needs {alive:,} alive."
    if (hours := _hours_of_room(survey, silent)) < survey.window_hours:
        lines.append(
            f"With {silent:,} dead a seal takes more flash, so after about {int(hours):,} hours"
            " readings wait for a roll call. A larger flash puts that off."
        )
    if (most := most_suited(survey)) < most_in_service(motes):
        lines.append(f"With this quorum and window, that holds for up to {most:,} motes in service.")
    if better := better_settings(survey):
        lines.append(f"Sealing would stop after a loss of {LOST_PERCENT}%. With {better} it could resume.")
    return lines
