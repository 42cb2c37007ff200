"""A site file as written: its tables, its keys, and what each may hold.

The *site file* is where the user describes the survey's boreholes and other sensors. A *deployment* is one
logger's time on one mote.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field

from frostline.formats.survey import SOURCES_MAX

CHANNELS_MAX = 200
REVISIONS_MAX = 100
_ONE_LINE = r"\A[^\x00-\x1f\x7f-\x9f\u2028\u2029]*\Z"

_Number = Annotated[float, Meta(gt=-1e15, lt=1e15)]
_Depth = Annotated[float, Meta(gt=-10_000, lt=10_000)]
Name = Annotated[
    str,
    Meta(pattern=_ONE_LINE, min_length=1, max_length=50, description="a line of 1 to 50 letters, in quotes"),
]
Names = Annotated[list[Name], Meta(max_length=10, description="a list of up to 10 names")]
Line = Annotated[
    str, Meta(pattern=_ONE_LINE, max_length=200, description="a line of up to 200 letters, in quotes")
]
Text = Annotated[str, Meta(max_length=5_000, description="up to 5,000 letters, in quotes")]
FieldName = Annotated[
    str, Meta(pattern=r"\A[^\W\d]\w{0,49}\Z", description='one word of up to 50 letters, such as "width_mm"')
]
Longitude = Annotated[float, Meta(ge=-180, le=180, description="degrees east, from -180 to 180")]
Latitude = Annotated[float, Meta(ge=-90, le=90, description="degrees north, from -90 to 90")]
Elevation = Annotated[float, Meta(ge=-1_000, le=9_000, description="metres above the sea")]
Mote = Annotated[int, Meta(ge=0, lt=SOURCES_MAX, description="a mote's id, such as 3")]
Interval = Annotated[
    str,
    Meta(
        pattern=r"\A[1-9][0-9]{0,4} ?(s|min|h|d)\Z", description='a time such as "30s", "10min", "6h" or "1d"'
    ),
]
Time = Annotated[Any, Meta(description="a date")]  # TOML has three kinds, which site_file.py tells apart
Range = Annotated[tuple[_Number, _Number], Meta(description="the least and the most, such as [-40, 30]")]
Codes = Annotated[
    list[Annotated[float, Meta(ge=-1e308, le=1e308)]],
    Meta(max_length=50, description="a list of up to 50 numbers, such as [7999]"),
]
Depths = Annotated[
    list[_Depth],
    Meta(
        min_length=1,
        max_length=CHANNELS_MAX,
        description=f"up to {CHANNELS_MAX} depths in metres, such as [0, 0.2]",
    ),
]
Numbers = Annotated[_Number | list[_Number], Meta(description="a number, or a list with one for each")]
Labels = Annotated[list[Line], Meta(max_length=10, description="a list of up to 10 labels")]
Revision = Annotated[
    int, Meta(ge=0, le=REVISIONS_MAX, description="the revision that `frostline site` shows, such as 1")
]
Switch = Annotated[bool, Meta(description="true or false")]
Decimals = Annotated[
    Annotated[int, Meta(ge=0, le=99)] | Literal["any"], Meta(description='a count such as 2, or "any"')
]
DepthColumns = Annotated[
    list[_Depth | Literal["-"]] | dict[str, _Depth],
    Meta(
        description='metres for each column in turn, as [0, "-", 0.5], or by heading, as { T1 = 0, T3 = 0.5 }'
    ),
]
FieldColumns = Annotated[
    dict[str, str], Meta(description='fields by heading, such as { Crack_Avg = "width" }')
]


class DeploymentTable(Struct, kw_only=True):
    """What the deployments of boreholes and of other sensors share."""

    mote: Mote
    start: Time | None = field(default=None, name="from")
    until: Time | None = None
    every: Interval | None = None
    logger: Line = ""
    formerly: Labels = []
    serial: Name | None = None
    zone: Line | None = None
    dates: Annotated[Literal["ymd", "dmy", "mdy"], Meta(description='"ymd", "dmy" or "mdy"')] | None = None
    time_column: Annotated[str | list[str], Meta(description='headings, such as ["Date", "Time"]')] | None = (
        None
    )
    ignore: Annotated[list[str], Meta(description='headings, such as ["Air"]')] | None = None
    decimals: Decimals | None = None


class StringTable(DeploymentTable, kw_only=True):
    """A [[borehole.deployment]] table: one thermistor string's time on a mote."""

    depths_m: Depths | None = None
    columns: DepthColumns | None = None
    unit: Annotated[Literal["C", "F", "K"], Meta(description='"C", "F" or "K"')] | None = None
    unnamed_rows: Switch = False


class InstrumentTable(DeploymentTable, kw_only=True):
    """A [[sensor.deployment]] table: one instrument's time on a mote."""

    columns: FieldColumns | None = None
    trust_units: Switch = False


class CorrectionTable(Struct, kw_only=True):
    """What the corrections of boreholes and of other sensors share."""

    name: Name
    start: Time | None = field(default=None, name="from")
    until: Time | None = None
    up_to_revision: Revision | None = None
    taken_until: Time | None = None  # this and `written` are in files of 0.5.0 and before (earlier.py)
    written: Time | None = None
    gain: Numbers = 1.0
    offset: Numbers = 0.0
    discard: Switch = False
    keep: Annotated[Literal["first", "last"], Meta(description='"first" or "last"')] | None = None
    trust_times: Switch = False


class DepthCorrectionTable(CorrectionTable, kw_only=True):
    """A [[borehole.correction]] table of the site file."""

    depths_m: Depths | None = None
    true_depths_m: Depths | None = None


class FieldCorrectionTable(CorrectionTable, kw_only=True):
    """A [[sensor.correction]] table of the site file."""

    fields: Annotated[list[str], Meta(min_length=1, description='a list such as ["width"]')] | None = None


class FieldTable(Struct):
    """A [[sensor.field]] table of the site file: one quantity that a sensor measures."""

    name: FieldName
    unit: Name
    range: Range | None = None
    error_codes: Codes = []


class StationTable(Struct, kw_only=True):
    """What boreholes and other sensors share."""

    name: Name
    every: Interval
    formerly: Names = []
    longitude: Longitude | None = None
    latitude: Latitude | None = None
    elevation_m: Elevation | None = None


class BoreholeTable(StationTable, kw_only=True):
    """A [[borehole]] table of the site file."""

    range_c: Range | None = None
    error_codes: Codes = []
    deployment: list[StringTable]
    correction: list[DepthCorrectionTable] = []


class SensorTable(StationTable, kw_only=True):
    """A [[sensor]] table of the site file, for any instrument that is no borehole."""

    field: list[FieldTable]
    deployment: list[InstrumentTable]
    correction: list[FieldCorrectionTable] = []


class SiteTable(Struct):
    """The top level of the site file."""

    name: Line = ""
    summary: Text = ""
    institution: Line = ""
    contact: Line = ""
    email: Line = ""
    url: Line = ""
    licence: Line = ""
    acknowledgement: Text = ""
    contributors: Text = ""
    program: Line = ""
    references: Text = ""
    borehole: list[BoreholeTable] = []
    sensor: list[SensorTable] = []
