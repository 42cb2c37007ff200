"""From a template to one HTML file with its style, script and data inside."""

import math
from pathlib import Path

import jinja2

from frostline.assessment.wording import counted
from frostline.atomic_write import atomic_writes, require_replaceable
from frostline.errors import writing
from frostline.formats.dates import minute_of

_UNITS = ("years", 365.25 * 24), ("days", 24), ("hours", 1), ("min", 1 / 60)

_OPENING = rb"""<!doctype html>.*content="default-src 'none'; style-src 'unsafe-inline'"""  # of base.html


def unit_for(hours: float) -> tuple[str, float]:
    """The largest unit of time in which this is 2 or more, and its length in hours."""
    return next((unit for unit in _UNITS if hours >= 2 * unit[1]), _UNITS[-1])


def span(hours: float) -> str:
    name, length = unit_for(hours)
    return f"{number(hours / length, 0 if name == 'min' else 1)} {name}" if math.isfinite(hours) else "–"


def number(value: float, decimals: int = 0) -> str:
    return f"{value:,.{decimals}f}" if math.isfinite(value) else "–"


def template_environment(*packages: str) -> jinja2.Environment:
    """A Jinja environment that finds the report's templates, and those of the given packages."""
    environment = jinja2.Environment(
        loader=jinja2.ChoiceLoader([jinja2.PackageLoader(name) for name in (*packages, __package__)]),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(span=span, number=number, counted=counted, date=minute_of)
    return environment


def write_page(path: Path, template: str, **context: object) -> None:
    """Render `template` into the file `path`. A failed write leaves any earlier page as it was."""
    text = template_environment().get_template(template).render(context)
    require_replaceable(path, _OPENING)
    with writing(path), atomic_writes() as draft:
        draft(path).write_text(text, encoding="utf-8")
