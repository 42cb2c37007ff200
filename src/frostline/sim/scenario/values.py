"""What a scenario's keys may hold. Each description is the mend that an error message offers."""

from typing import Annotated

from msgspec import Meta

from frostline.formats.survey import MOTES_MAX

VAST = 1e9  # an upper bound is what keeps out TOML's inf and nan

Text = Annotated[str, Meta(min_length=1, description="text in quotes")]
Seed = Annotated[int, Meta(description="a whole number")]
Count = Annotated[int, Meta(ge=1, le=MOTES_MAX, description=f"a whole number from 1 to {MOTES_MAX}")]
Hour = Annotated[float, Meta(ge=0, le=VAST, description="a number of hours, 0 or more")]
Minutes = Annotated[float, Meta(ge=0.01, le=VAST, description="a number of minutes, 0.01 or more")]
Positive = Annotated[float, Meta(gt=0, le=VAST, description="a number above 0")]
Degree = Annotated[float, Meta(ge=1, le=VAST, description="a number, 1 or more")]
Signed = Annotated[float, Meta(ge=-VAST, le=VAST, description="a number")]
Share = Annotated[float, Meta(ge=0, le=1, description="a number from 0 to 1")]
Ids = Annotated[list[int], Meta(description="a list of mote ids, such as [3, 17]")]
