"""A logger's description: what the user says of its files, and the questions that a file still leaves open.

The options of `--csv` and the keys of a deployment in the site file say the same things. Every open question
goes into one message, together with a description that the user can correct and paste into the site file.

The *site file* is where the user describes the survey's boreholes and other sensors.
"""

import json
import re
import shlex
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from datetime import tzinfo
from pathlib import Path
from typing import Literal, NamedTuple

from frostline.errors import UserError
from frostline.inputs.loggers.times import ShownOrder

OPEN = "?"  # in a proposed description, which the site file refuses until it is corrected
_NAMED_MAX = 200  # columns, in one message

Decimals = int | Literal["any"]


class Told(NamedTuple):
    """A logger's description. Whatever it leaves out must be stated by the file."""

    zone: tzinfo | None = None
    dates: str | None = None  # the order of day, month and year, such as dmy
    depths: Sequence[float | None] | None = None  # of the columns in turn; None leaves a column out
    unit: str | None = None  # C, F or K
    by_heading: Mapping[str, float | str] | None = None  # the depth or field of each column that is taken
    ignored: Sequence[str] | None = None  # the headings of the columns that are left out
    time_columns: Sequence[str] = ()  # the headings of the date, the time of day and AM or PM, as needed
    decimals: Decimals | None = None  # that the logger gives every number at the end of a line
    in_site_file: bool = False  # whether messages are to name the site file's keys
    depths_m: Sequence[float] = ()  # the only depths that a file may have, if there are any
    of_others: Collection[str] = ()  # the headings that other deployments take from the same file
    field_units: Mapping[str, str] | None = None  # the unit of each field, for a sensor that is no borehole
    trust_units: bool = False  # whether the columns are in those units, where the file leaves a doubt
    codes: Mapping[float | str, Collection[float]] | None = None  # the error codes of each depth or field
    shown: ShownOrder | None = None  # the order of dates in the earlier files of a logger that is followed
    with_events: bool = False  # whether a row with no value is kept, for a caller that needs its time
    is_taken: Callable[[bytes], object] | None = None  # whether the mote has taken a payload

    def ignores(self, heading: str) -> bool:
        return bare(heading) in map(bare, self.ignored or ())

    def option(self, name: str) -> str:
        """How a message names an option, together with the key that says the same in a site file."""
        return f"--{name} (`{name.replace('-', '_')}` in the site file)" if self.in_site_file else f"--{name}"


UNTOLD = Told()


class Undescribed(UserError):
    """The error for a file that leaves questions open. The message asks them all.

    `proposal` is the lines of a description, and `fault` names the first row that cannot be read, if any.
    `has_rows` says whether some other row can be.
    """

    def __init__(
        self, path: Path, questions: Iterable[str], keys: Mapping[str, object], fault: str, has_rows: bool
    ) -> None:
        super().__init__(f"{path}: {'. Also, '.join(dict.fromkeys(questions))}")
        self.proposal = [f"{key} = {_as_toml(value)}" for key, value in keys.items() if value is not None]
        self.fault, self.has_rows = fault, has_rows


def bare(heading: str) -> str:
    """A heading as it is compared: without case, spaces or a degree sign, which Windows writes otherwise."""
    return re.sub(r"[\s°º˚\ufffd]", "", heading).casefold()


def named(headings: Sequence[str]) -> str:
    return ", ".join(f"`{heading:.200}`" for heading in headings[:_NAMED_MAX])


def quoted(option: str, words: Iterable[str]) -> str:
    """The option once for each word, as a shell needs it."""
    return " ".join(f"--{option} {shlex.quote(one)}" for one in list(words)[:_NAMED_MAX])


def _as_toml(value: object) -> str:
    """A value as inline TOML, whose strings and lists are JSON's.

    `tomli_w` would give a table its own header.
    """
    if isinstance(value, dict):
        return f"{{ {', '.join(f'{_as_toml(key)} = {_as_toml(its)}' for key, its in value.items())} }}"
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
