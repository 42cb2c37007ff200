"""Checking and signing the new settings that `survey change` gives a running survey.

A *sizing* is the window, the rate of readings and the records' length. Each can only grow. The settings that
a seal rests on, such as the quorum and the coding, never change. The signature shows that a sizing was made
with the survey's own key.
"""

from dataclasses import astuple, replace
from functools import lru_cache
from hmac import compare_digest

from frostline.errors import UserError
from frostline.formats.packing import pack_integers
from frostline.formats.survey import Survey, mac, quorum_of
from frostline.formats.visit import Sizing
from frostline.mote.settings import longest_window_hours, most_readings_per_hour
from frostline.mote.sizes import room_of, shape_of

_SIGNATURE_BYTES = 8


def sizing_of(survey: Survey) -> Sizing:
    return Sizing(survey.window_hours, survey.readings_per_hour, survey.record_bytes)


def signed(survey: Survey, sizing: Sizing) -> Sizing:
    signature = mac(survey.master_key, b"sizing", pack_integers(sizing[:3]), _SIGNATURE_BYTES)
    return sizing._replace(signature=signature)


def is_signed(survey: Survey, sizing: Sizing) -> bool:
    return compare_digest(sizing.signature, signed(survey, sizing).signature)


def describe_sizing(sizing: Sizing) -> str:
    return (
        f"{sizing.readings_per_hour:,} readings an hour of {sizing.record_bytes} bytes, and a window of"
        f" {sizing.window_hours:,} hours"
    )


@lru_cache(maxsize=16)
def resized(survey: Survey, wanted: Sizing, is_made: bool = False) -> Survey:
    """The survey with at least that sizing. Raises `UserError` if its motes could not seal or hold it.

    A sizing that `is_made` already may be on motes, and may have been accepted by an earlier release. So it
    is checked only if it must be put together with another.
    """
    if sizing_of(survey).covers(wanted):
        return survey
    if survey.is_former:  # its motes work out their batches from k and the window
        raise UserError(
            "the rate and the window of a survey that an earlier release made cannot be raised; begin a new"
            " survey"
        )
    after = replace(
        survey,
        window_hours=max(survey.window_hours, wanted.window_hours),
        record_bytes=max(survey.record_bytes, wanted.record_bytes),
        shape=astuple(shape_of(survey.config_of(0))),
        chosen_quorum=survey.quorum,
        first_window_hours=survey.first_window_hours or survey.window_hours,
    )
    k = max(survey.readings_per_hour, wanted.readings_per_hour)
    # A mote tells a page's age by the bytes that an hour earns. With fewer, its pages would seem too old.
    while _hour_count(replace(after, readings_per_hour=k)) < _hour_count(survey):
        k += 1
    if not (is_made and wanted.covers(sizing_of(survey))):
        _require_room(survey, after, k)
    return replace(
        after, readings_per_hour=k, chosen_quorum=None if quorum_of(k) == after.quorum else after.quorum
    )


def _hour_count(survey: Survey) -> int:
    return room_of(survey.config_of(0)).hour_count


def _require_room(before: Survey, after: Survey, k: int) -> None:
    """Raise `UserError` unless the motes could seal and hold `k` readings an hour under the settings `after`.

    `after` has the new window and record length, and the old rate.
    """
    keeps_its_rate = after.record_bytes == before.record_bytes
    if k <= most_readings_per_hour(after, keeps_its_rate):
        return
    traffic = f"{k:,} readings an hour of {after.record_bytes} bytes"
    brief = replace(after, window_hours=before.window_hours)
    if k <= (most := most_readings_per_hour(brief, keeps_its_rate)):
        hours = longest_window_hours(replace(after, readings_per_hour=k))
        raise UserError(
            f"that makes a window of {after.window_hours:,} hours, and at {traffic} the motes' flash holds"
            f" only {hours:,}; make --window-hours {hours} or less"
        )
    fits = brief.window_hours <= longest_window_hours(replace(brief, readings_per_hour=most + 1))
    limit = f"seal only {most:,} in time" if fits else f"hold only {most:,} for {brief.window_hours:,} hours"
    raise UserError(f"that makes {traffic}, and these motes can {limit}; log less, or begin a new survey")
