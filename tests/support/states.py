"""Survey states that no flight has made, with any fields set by name."""

from copy import deepcopy

from frostline.drone.state import SurveyState
from frostline.drone.state.members import Members


def with_fields(state, **fields):
    state = deepcopy(state)
    for name, value in fields.items():
        (subject,) = (one for one in state.subjects if name in one.__struct_fields__)
        setattr(subject, name, value)
    return state


def state_of(roster, **fields):
    return with_fields(SurveyState(Members(roster)), **fields)
