"""The stored form of the survey state: one flat object, with the fields of all its subjects.

`flattened` and `unflattened` are msgspec's hooks, for any message or event that contains a state.
"""

from typing import Any

import msgspec

from frostline.drone.state.clocks import Clocks
from frostline.drone.state.deadline import Deadline
from frostline.drone.state.devices import Devices
from frostline.drone.state.facts import Facts
from frostline.drone.state.keys import Keys
from frostline.drone.state.members import Members
from frostline.drone.state.staleness import Staleness
from frostline.drone.state.survey_state import SurveyState


def flattened(state: object) -> dict[str, Any]:
    """The state's fields by their stored names. Sets are sorted, so that equal states give equal bytes."""
    if not isinstance(state, SurveyState):
        raise NotImplementedError(f"cannot encode a {type(state).__name__}")
    return {
        name: sorted(value) if isinstance(value, set) else value
        for subject in state.subjects
        for name, value in zip(
            subject.__struct_encode_fields__, msgspec.structs.astuple(subject), strict=True
        )
        if value is not msgspec.UNSET
    }


def unflattened(_: type, fields: object) -> SurveyState:
    """The state that decoded JSON or MessagePack stands for. Raises `msgspec.ValidationError`."""
    kinds = tuple[Members, Keys, Clocks, Devices, Staleness, Deadline, Facts]
    return SurveyState(*msgspec.convert([fields] * len(SurveyState.__slots__), kinds, str_keys=True))


def to_json(state: SurveyState) -> bytes:
    return msgspec.json.encode(flattened(state))


def from_json(text: str | bytes) -> SurveyState:
    """Raises `msgspec.DecodeError`."""
    return unflattened(SurveyState, msgspec.json.decode(text))
