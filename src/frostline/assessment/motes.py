"""Each mote as the page shows it, and whether the next trip should replace it."""

import math
from collections.abc import Iterator
from enum import Enum
from typing import TYPE_CHECKING, NamedTuple

from frostline.assessment.archive_view import ArchiveView
from frostline.formats.survey import HOUR_S

if TYPE_CHECKING:  # it needs the testbed, and a real survey has none
    from frostline.assessment.mesh_view import MeshView


class Thresholds(NamedTuple):
    """The limits at which a battery is to be replaced."""

    days: float  # that it must last, which is until the trip after the next
    low_mv: int | None  # it depends on the chemistry, so there is no default
    low_percent: int = 10  # for one whose rate of fall is unknown, or not to be trusted so near its end


USUAL = Thresholds(180, None)  # unless `watch` is told otherwise


class Defect(Enum):
    """Why a mote should be replaced, the most urgent first."""

    DESTROYED = "destroyed"
    DRAINED = "battery spent"
    SILENT = "did not answer"
    BATTERY = "battery low"
    FLASH = "flash failing"
    NO_LINK = "no good link"


class MoteFigures(NamedTuple):
    """What is shown of one mote. A figure that no source gives is None."""

    mote: int
    state: str | None  # in the testbed: a label of the report's map
    visit: str | None  # in the archive: a `MoteState`
    heard_at: float | None
    pending: int | None
    archived: int
    battery_percent: float | None
    battery_mv: int | None
    battery_hours: float | None  # left
    is_retired: bool
    defect: Defect | None = None
    is_newly_met: bool = False  # so it is `behind` for its first window, which asks nothing of anybody


def mote_figures(
    mesh: "MeshView | None", archive: ArchiveView | None, limits: Thresholds, hour: float
) -> list[MoteFigures]:
    """The figures of each mote at this hour, by id. The testbed's figure outranks the archive's older one."""
    count = mesh.record.survey.motes if mesh else len(archive.motes) if archive else 0
    motes = []
    for mote in range(count):
        figures = MoteFigures(mote, None, None, None, None, 0, None, None, None, False)
        if archive and mote < len(archive.motes):  # it may have been added since the last flight
            figures = _with_archive(figures, archive, hour)
        if mesh:
            figures = _with_mesh(figures, mesh)
        defects = set() if figures.is_retired else set(_defects(figures, mesh, archive, limits))
        motes.append(figures._replace(defect=next((one for one in Defect if one in defects), None)))
    return motes


def _with_archive(figures: MoteFigures, archive: ArchiveView, hour: float) -> MoteFigures:
    mote = figures.mote
    row, report = archive.motes[mote], archive.reports.get(mote)
    flat_at = archive.flat_at.get(mote)
    return figures._replace(
        visit=row.state,
        heard_at=None if row.heard_s is None else row.heard_s / HOUR_S,
        pending=row.health.pending if row.health else None,
        archived=archive.reading_counts.get(mote, 0),
        battery_percent=report.battery.battery_percent if report else None,
        battery_mv=report.battery.battery_mv if report else None,
        battery_hours=None if flat_at is None else max(flat_at - hour, 0),
        is_retired=row.state == "retired",
        is_newly_met=mote in archive.newly_met,
    )


def _with_mesh(figures: MoteFigures, mesh: "MeshView") -> MoteFigures:
    mote = figures.mote
    life_hours = float(mesh.life_hours[mote])
    left_hours = None if math.isnan(life_hours) else max(life_hours - mesh.record.hours, 0)
    return figures._replace(
        state=mesh.states[mote],
        pending=mesh.pending_by_mote[mote],
        battery_percent=left_hours and 100 * left_hours / life_hours,
        battery_hours=left_hours,
        is_retired=figures.is_retired or mote in mesh.retired,
    )


def _defects(
    figures: MoteFigures, mesh: "MeshView | None", archive: ArchiveView | None, limits: Thresholds
) -> Iterator[Defect]:
    mote = figures.mote
    if mesh:
        for death in mesh.deaths_of(mote):
            yield Defect.DRAINED if death.kind == "drained" else Defect.DESTROYED
    elif archive and figures.visit == "silent":  # the testbed knows whether such a mote is dead
        yield Defect.SILENT
    if archive and (report := archive.reports.get(mote)):
        if report.vitals.flash_errors or report.vitals.damage_found:
            yield Defect.FLASH
        if mote in archive.unlinked:
            yield Defect.NO_LINK
    lows = (
        (figures.battery_hours, 24 * limits.days),
        (figures.battery_percent, limits.low_percent),
        (figures.battery_mv, limits.low_mv),
    )
    if any(figure is not None and limit is not None and figure <= limit for figure, limit in lows):
        yield Defect.BATTERY
