"""What the loggers and revisions that records name show to be amiss in the site file, in words."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from frostline.sites.raw import Raw
from frostline.sites.series import Flag, Series, reach_of
from frostline.sites.stations import UNNAMED, Station


def doubts_of_origins(station: Station, raw: Raw, flags: NDArray[np.int8], series: Series) -> Iterator[str]:
    """A line for each doubt, with the edit that settles it."""
    withdraw = f"`discard` and `up_to_revision = {station.revision}`"
    if newer := int((raw.revisions > station.revision).sum()):
        yield (
            f"{station.name}: {newer:,} records went in with a site file that has one more correction than"
            " this one, so rows that it withdraws still count here; use that file"
        )
    is_named, is_astray = raw.revisions != UNNAMED, (flags == Flag.not_deployed).any(axis=1)
    for one in station.deployments:
        rows = is_named & is_astray & (raw.motes == one.mote) & one.covers(raw.times_s)
        rows &= ~np.isnan(raw.values[:, list(map(list(station.fields).index, one.channels))]).all(axis=1)
        if one.logger and rows.any():
            yield (
                f"{station.name}: {rows.sum():,} records from the time of logger {one.logger!r} went in as"
                " another logger's, and are left out. That is right if they are from a logger out of the"
                f" ground. If they are from {one.logger!r}, its rows from out of the ground may be in the"
                f" series; add a correction with {withdraw}, and submit both files --again"
            )
    for correction in station.corrections:
        if correction.taken_until_s < np.inf:
            rows = is_named & reach_of(correction, raw).is_open
            if correction.discard:
                rows &= raw.taken_s >= correction.taken_until_s  # the others are surely meant
            if rows.any():
                yield (
                    f"{station.name}: {rows.sum():,} records went in with a site file that lacked"
                    f" {correction.name!r}, and are withdrawn, since `taken_until` no longer goes by a mote's"
                    f" clock. Put `up_to_revision = {correction.up_to_revision}` in its place if it is meant"
                    " for them, or else submit them --again"
                )
        if correction.keep:
            columns = [one in correction.changes for one in series.channels]
            are_open = (series.flags[:, columns] == Flag.conflict).any(axis=1)
            if count := int((are_open & correction.covers(series.times_s)).sum()):
                yield (
                    f"{station.name}: nothing shows which of the rival values at {count:,} times went in"
                    f" first, so {correction.name!r} keeps none; add a correction with {withdraw}, and"
                    " submit the right file --again"
                )
