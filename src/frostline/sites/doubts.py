"""Warnings of mistakes in the site file, as shown by the loggers and revisions that the records name.

A *station* is a borehole or another sensor, and a *record* is one row of its values. A station's *revision*
is a number that each record carries, by which a correction can apply only to the records that were submitted
before it.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from frostline.drone.numbered import RIGHT_TO_S
from frostline.sites.raw import Raw
from frostline.sites.series import Flag, Series, measured, reach_of, stand
from frostline.sites.stations import UNNAMED, Correction, Station
from frostline.sites.swaps import may_be_of_the_next_logger


def doubts_of_origins(station: Station, raw: Raw, flags: NDArray[np.int8], series: Series) -> Iterator[str]:
    """A line for each doubt about a station's records, with the edit of the site file that settles it."""
    withdraw = f"add a correction with `discard` and `up_to_revision = {station.revision}`"
    doubts = list(_of_loggers(station, raw, flags, withdraw))
    if newer := int((raw.revisions > station.revision).sum()):
        doubts.append(
            f"{newer:,} records went in with a site file that has one more correction than this one, so rows"
            " that it withdraws still count here; use that file"
        )
    for one in station.corrections:
        doubts += _of_taken_until(one, raw, withdraw) if one.taken_until_s < np.inf else ()
        doubts += _of_keep(one, series, withdraw) if one.keep else ()
    return (f"{station.name}: {words}" for words in doubts)


def _of_loggers(station: Station, raw: Raw, flags: NDArray[np.int8], withdraw: str) -> Iterator[str]:
    is_astray = (raw.revisions != UNNAMED) & (flags == Flag.not_deployed).any(axis=1)
    for one in station.deployments:
        rows = np.flatnonzero(is_astray & (raw.motes == one.mote) & one.covers(raw.times_s))
        values = raw.values[rows][:, [channel in one.channels for channel in station.fields]]
        if one.logger and (count := int((~np.isnan(values)).any(axis=1).sum())):
            yield (
                f"{count:,} records from the time of logger {one.logger!r} went in as another logger's, and"
                " are left out. That is right if they are from a logger out of the ground. If they are from"
                f" {one.logger!r}, its rows from out of the ground may be in the series; {withdraw}, and"
                " submit both files --again"
            )
    if count := int(may_be_of_the_next_logger(station, raw, stand(flags), measured(flags)).sum()):
        yield (
            f"{count:,} records may be from the logger that replaced the one that they name, from its time in"
            " camp, so they are conflicts. If you have yet to submit the new logger's file with --for, do so."
            f" If they stay conflicts, {withdraw}, and submit both files --again"
        )
    for one, later in pairwise(station.deployments):
        same = [
            (its.mote, its.channels, its.every_s, its.columns, its.zone, its.unit) for its in (one, later)
        ]
        if same[0] == same[1] and not (one.logger or later.logger):
            yield (
                f"two deployments on mote {one.mote} differ only in their times, so they count as one"
                " logger's. If the logger was replaced, give each a `logger` label of its own, and submit the"
                " new one's file with --for. If not, give both the same label"
            )


def _of_taken_until(one: Correction, raw: Raw, withdraw: str) -> Iterator[str]:
    """Yield warnings that a correction with `taken_until` may apply to other records than the user meant.

    They go by the motes' clocks, which may be wrong, so they change no value.
    """
    is_named, is_reached = (raw.revisions != UNNAMED) & one.covers(raw.times_s), reach_of(one, raw).is_open
    may_be_sound = raw.taken_s >= one.taken_until_s if one.discard else True
    if count := int((is_named & is_reached & may_be_sound).sum()):
        yield (
            f"{count:,} records went in with a site file that lacked {one.name!r}, and are withdrawn, since"
            f" `taken_until` no longer goes by a mote's clock. Put `up_to_revision = {one.up_to_revision}` in"
            " its place if it is meant for them, or else submit them --again"
        )
    if count := int((is_named & ~is_reached & (raw.taken_s < one.taken_until_s - RIGHT_TO_S)).sum()):
        yield (
            f"{count:,} records went in with a site file that already had {one.name!r}, so it does not reach"
            f" them, though their mote dates them before its `taken_until`. If they are wrong, {withdraw}"
        )


def _of_keep(one: Correction, series: Series, withdraw: str) -> Iterator[str]:
    columns = [channel in one.changes for channel in series.channels]
    are_open = (series.flags[:, columns] == Flag.conflict).any(axis=1)
    if count := int((are_open & one.covers(series.times_s)).sum()):
        yield (
            f"nothing shows which of the rival values at {count:,} times went in first, so {one.name!r} keeps"
            f" none; {withdraw}, and submit the right file --again"
        )
