"""`status` and `report` of a survey of real devices, which has no record but its drone's archive."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from frostline.cli.options import print_result

if TYPE_CHECKING:
    from frostline.assessment.view import View

IN_TROUBLE = 1


def is_real(source: Path) -> bool:
    """Whether `source` belongs to a survey of real devices, and is not a simulated run.

    It may be the survey's folder or file, or a drone's folder or archive.
    """
    from frostline.drone.archive import ARCHIVE
    from frostline.drone.whereabouts import survey_file_at
    from frostline.formats.survey_file import read_survey
    from frostline.record.log import EVENTS

    if file := survey_file_at(source):
        return not file.with_name(EVENTS).exists() and read_survey(file).start_unix_s is not None
    return source.is_file() or (source / ARCHIVE).is_file()


def show_status(view: "View", as_json: bool) -> None:
    from frostline.watch.survey_status import status_facts, status_lines

    facts = status_facts(view)
    print_result(facts, status_lines(view), as_json)
    if facts["troubles"]:
        sys.exit(IN_TROUBLE)


def report_on(source: Path, view: "View", as_json: bool) -> None:
    from frostline.watch.survey_status import status_facts, status_lines, write_report

    path = (source if source.is_dir() else source.parent) / "report.html"
    write_report(view, path)
    print_result(
        {"report": str(path), **status_facts(view)}, [*status_lines(view), f"report: {path}"], as_json
    )


def view_of(
    source: Path, archive: Path | None, site: Path | None, depths_m: Sequence[float] | None
) -> "View":
    from frostline.assessment.watcher import Watcher, sources_at
    from frostline.exports.metadata import SurveyMetadata
    from frostline.formats.probe import probe_at

    sources = sources_at(source, archive)._replace(site=site)
    return Watcher(sources, SurveyMetadata(probe=probe_at(depths_m or ()))).view()
